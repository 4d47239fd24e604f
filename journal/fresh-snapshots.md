# Fresh snapshots

## Problem

A snapshot took its node's clock as its timestamp. A commit that another node had acknowledged could be above that reading: by a network delay on a healthy
cluster, and by the length of a pause after one. [Rule N1](../docs/internals/protocol.md#n1-fresh-snapshots) is the result.

## Options

No clock can show that a commit was not yet acknowledged, so a message must reach each relevant coordinator after the read has begun. The figures are p50 / p99
in ms from a model of message delays on the ring of 40 sites, with 10 ms batches and no queues. Only the last option was built.

| option | fresh under any clock | latency |
| --- | --- | --- |
| The node's clock | no | 106 / 118 |
| A fixed margin of 40 ms and a Raft round at the node | no | 146 / 158 |
| Ask all coordinators, then read | yes | 191 / 210 |
| Read, ask the writers' coordinators or wait for their outcomes, read again | yes | 289 / 320 |
| Ask and read in parallel, with a learned margin | yes | 145 / 157 |

| detail | choice | rejected |
| --- | --- | --- |
| A version above the timestamp | It names its coordinator, as a prepared writer does. That fits in two spare bytes of a version. | Raising the floor to its timestamp, as first planned. A dependent read of a hot record always finds a later version, so a validated repeat would never end, and an unvalidated one may read other records stale. |
| Read index | An entry of the group's log, which under load exists anyway. Reads alone therefore make a shard sync, at most once per proposal round. | A round of heartbeats needs no disk, but adds messages under load and a second quorum count. |
| The coordinator's answer | Its last commit | Its closed timestamp, which the queries' own entries advance |
| Validation | Once, when the root ends | After each read, which adds the wait for the answers to each dependent step |
| Margin | One for each procedure, from the answers of the coordinators that its reads named | One for the node, which would delay reads of cold records |

## Cost

Real engines in the simulator, with no CPU time: 40 sites at 10 to 80 ms, 12,000 writers of 5 to 30 hot counters and 12,000 snapshots of 2 to 8 each second, 7 s measured, one run.

| | snapshot p50 / p99 / p99.9 ms | writer p50 / p99 ms | messages a second | frames a second | repeated |
| --- | --- | --- | --- | --- | --- |
| Before | 136 / 165 / 179 | 126 / 141 | 679,000 | 78,100 | |
| A margin that decays towards one read of each round | 184 / 216 / 320 | 126 / 142 | 991,000 | 78,400 | 0.21% |
| A margin that decays towards the peak of 16 rounds | 185 / 217 / 236 | 126 / 141 | 991,000 | 78,500 | 0.06% |

The added messages have about 15 bytes each, and their rate is bounded whatever the load: 4,000 queries a second for each node, and their answers.

`fencetx bench --sites 6 --rate 6000 --duration 12s --records-per-site 5000` at commit bb1aaa7 and its parent, alternately, on a 32-core virtual machine whose other
load was 30 to 50. The difference in CPU is within that noise.

| | quote p50 ms | quote p99 ms | booking p50 ms | booking p99 ms | CPU ms per booking |
| --- | --- | --- | --- | --- | --- |
| Before | 107, 106, 104 | 138, 139, 133 | 135, 135, 132 | 176, 176, 171 | 0.551, 0.539, 0.508 |
| After | 146, 145, 148 | 187, 189, 190 | 136, 136, 138 | 178, 176, 181 | 0.515, 0.610, 0.531 |

A hot quote has three one-way delays: the margin, the closed timestamp's way to the shard, and the reply. With 1,000 coordinators that all write a record, a round
leaves every 250 ms, so the margin must grow by as much. That size has only a unit test. Queries that are merged for each pair of sites would remove the delay.

## Aligned clocks

On 40 real processes a quote took 60 ms longer than before, not the model's 40. Merges leave each clock behind the oldest one by their one-way delay, up to 40 ms, and the
model's clocks were equal. A quote's timestamp must cover the clock that leads most, and then waits for the one that lags most. Each clock now slews towards the median of its peers.

`mix` at 36,000 a second on 40 machines of 3 cores, 12 s, one run each:

| | quote p50 / p99 ms | mean wait at the shard, ms | booking p50 / p99 ms |
| --- | --- | --- | --- |
| Merges only | 226 / 308 | 126 | 172 / 251 |
| With the slew | 206 / 276 | 106 | 171 / 255 |

That build took half the difference of the two directions' offsets for the lead, and so slewed while a queue grew in one direction. The test of that case caught it.
The final estimate subtracts the shortest round trip and takes the lead nearest to 0.

`BenchmarkSimulatedLatency` (8,000 bookings a second, no CPU or disk time, deterministic) compared further options. None was kept, because frames cost CPU, which is scarcer.

| option | quote p50 / p99 ms | booking p50 / p99 ms | frames a booking |
| --- | --- | --- | --- |
| Unchanged | 151 / 191 | 115 / 140 | 10.9 |
| Queries leave at the node's own commits, with its frames | 151 / 190 | 115 / 140 | 10.8 |
| A near peer's interval is rounded down to whole proposal intervals | 143 / 181 | 109 / 138 | 12.7 |
| A near peer's interval gets a quarter of its slack, in place of half | 140 / 180 | 110 / 138 | 13.7 |
| 10 ms to every peer | 133 / 175 | 109 / 138 | 20.5 |

## Wrong guesses

- The simulator's random snapshots were expected to exercise the freshness check. They found none of four mutants in 60 seeds. Reading each commit back
  through a node whose clock is below it finds three of those.
- Likewise `verify` passed a `mix` and a `faults` history of the old engine. With a quote right after each commit it reports 18 stale values in a minute, and none for the new engine.
- One cut link between a node and a coordinator refused that node's hot quotes, until followers forwarded the query.
