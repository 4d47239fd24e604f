# Overloaded relays must be able to catch up

**Decision:** a node batches longer for a relay that answers late, and its timeouts and probes follow the measured delay. At most eight of its
destinations take a direct connection because of timeouts.

## Problem

200 real processes on 8 cores reached a goodput of 35 of 500 bookings a second, and 360 on 32 cores reached 0. Nodes had 43 to 52 connections at the median instead
of 10, and probes were 40 to 50% of the messages. Every rule for a failed path also fires for a late one, and each answers with more frames: repeats on the
other paths, direct connections, and a probe every 100 ms. The cost of a relay is its number of frames, so the overload sustained itself.

## Measurements

`loadbench -sites 6 -machines 25 -cores 1 -rate 500 -write-cost 200us -proposal-interval 20ms -timeout 3s -fault slow-node -target relay -target-ratio 1 -slow-run-time 10ms -fault-duration 3s`,
7 s measured. All relays run at a tenth of their speed for 3 s. Each row is one run of seed 1, and adds to the row above.

| variant | goodput/s | full rate after the fault | most connections | elections |
| --- | --- | --- | --- | --- |
| Before | 45 | not within 3.5 s | 149 | 57 |
| Longer intervals for a late hop | 277 | 2 s | 148 | 16 |
| Slower probes of a late peer, a longer silence for a late hop, eight direct routes | 281 | 1.5 s | 139 | 16 |
| Timeouts of frames follow the path's delay | 306 | 1.5 s | 50 | 19 |
| Lateness only from answered probes | 307 | 1.5 s | 50 | 13 |
| **The timeout counts the excess delay twice** | 308 | 1.5 s | 50 | 14 |

Without a fault, at 2,000 a second on uneven machines, booking p50/p99 was 205/428 ms before and 207/430 ms in the fourth row.

### Real processes

After the change, on one 32-core virtual machine: 8 sites from `init`, `mix` at 500 a second for 15 s, with the generator on the same cores. Each row is one run, and
the first four ran in pairs on separate cores. Probes are credit probes, route queries, their answers and inquiries. The restart is of all nodes, after SIGKILL, or in the last row SIGTERM.

| nodes | cores | `GOMAXPROCS` | goodput/s | probes | booking p50/p99, ms | healthy after a full restart |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | 8 | default | no result in 80 s | | | |
| 200 | 8 | 1 | about 70, unfinished | | | |
| 200 | 16 | default | 348 | 53% | 2,914/5,304 | 4.9 s |
| 200 | 16 | 1 | 482 | 22% | 1,021/2,976 | 8.2 s |
| 240, three a host | 32 | 1 | 483 | 3.8% | 318/660 | 3.7 s |

**The check of 200 processes on 8 cores is missed**: it needs 450 a second with under 20% probes. Idle nodes alone need more than those cores, so neither cluster became healthy.
The last three rows have a verified final state. In the last one, `status`, `transactions`, the dashboard, `backup` and `load` also worked with two hosts down.

## What failed

- **Lateness from the wait for a reply.** That wait includes the longer interval, so a path stayed slow after it had recovered.
- **Backing off from 40 ms of lateness** recovered no sooner, and cost 17 ms at the median and 31 ms at p99 on uneven machines.
- **Slower probes alone** did not let 200 nodes with 600 µs a write start. Their relays are beyond their capacity when idle.

## Open

- If all coordinators run at 4% of their speed for 3 s instead, goodput had not returned 3.5 s later in the fourth row. Route probes, inquiries and credit probes were half of the messages.
- An idle process used about 6% of a core in a cluster of 18. Two thirds of that was in the kernel, mostly for about 1,000 thread switches a second. The loop wakes every 10 ms and for each frame.
