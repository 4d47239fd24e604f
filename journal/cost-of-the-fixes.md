# What the fixes since b7c16c1d cost on one machine

**Question.** Do the fixes of the clients, the recovery, the log and the relays, together with the features that followed b7c16c1d, slow the main job?

**Method.** `fencetx bench --scenario mix --rate 46000 --duration 30s --seed 1` on one machine of 32 cores, with b7c16c1d and 112875af in turn. Every run verified its final state.

| Run | b7c16c1d: goodput, p99, CPU a booking | 112875af | Seconds that the processors waited for the host |
| --- | --- | --- | --- |
| 1 | 44,600/s, 215 ms, 0.467 ms | 44,576/s, 201 ms, 0.453 ms | 2.7 and 0.7 |
| 2 | 44,575/s, 198 ms, 0.443 ms | 44,581/s, 201 ms, 0.451 ms | 0.5 and 0.4 |
| 3 | 44,509/s, 268 ms, 0.463 ms | **41,168/s, 5,001 ms**, 0.533 ms, 5.9% failed | 69 and 122 |

**Result.** The quiet runs show no difference. In the third pair the host withheld time, and more of it from the new commit, which then fell behind its load. One such pair cannot tell whether the new commit tolerates that worse.
The earlier runs on machines of three cores had suggested so ([pauses and load](pauses-and-load.md)), so that question is open.
