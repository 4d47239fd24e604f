# A minimum for the snapshot window

Simulator seeds 1204200026, 1204300075 and 1204400311 timed out at bb82249d. The first guesses were slow-node avoidance, handovers and bulk lanes.
The cause was older. A chunk is 1/128 of `checkpoint-bytes`, so 4 KiB gave a window of 32 chunks of about one record each.
A transfer took 12 s or more. Meanwhile the log outgrew its retention, and the next, larger transfer started.

Each option was enabled in the middle of the failing run, so the preceding events were identical. All three seeds passed with each.

| option | first transfer to the learner in 1204400311 | transfers until it was current |
| --- | --- | --- |
| No change | 12.1 s | more than 3 |
| Chunks of 256 bytes | 4.9 s | 2 |
| A window of 256 chunks | 5.1 s | 2 |
| A window of at least 16 KiB, and store batches of at least 8 KiB (chosen) | 2.8 s | 1 |

Both ends count the bytes of the chunks, so their `checkpoint-bytes` may differ. With chunks of 512 bytes or more, as by default, nothing changes.
