# One closed timestamp for each site

**Decision:** after each entry, a coordinator sends the shards of one site that have no new commit one `Outcomes`. The site's relay copies it ([rule N14](../docs/internals/protocol.md#n14-hop-batches)).

## Problem

Each recently used shard got its own message after each entry: 120 coordinators times 480 shards times 50 entries are 2.9 million elements a second, at any load. That was the open part of [bug 126](bug-126-relays-collapse-under-overload.md).

## Options

Only the last was built. The other rows are computed for 480 machines at 60,000 bookings a second, where a pair has about 22 writes a second that stay undecided for 150 ms.

| option | result |
| --- | --- |
| Only while the pair has an undecided write | That holds for 96% of the time. |
| A shard subscribes once a read has waited | Each pair has about one such read a second, so all stay subscribed. |
| A shard asks when a read waits | The quote takes a further one-way delay, about 50 ms. |
| **One message for each site** | At most 240,000 elements a second, and no delay. |

A segment of a stream says that it has all commits above `From`, so it stays true with a higher `From`. The shared message therefore takes the highest one of its shards, and a shard applies its usual rule.
The message lists its shards, because a node can lead several. A shard that was sent less than that `From` would report a loss, so it gets its own message.

A hop batch encodes consecutive elements with the same message and path as one element with several destinations, of 2 bytes each. So a relay still reads no message.

## Measurements

`loadbench` in simulated time, one run each. Counts are per booking.

| cluster | `Outcomes` elements before, after | bytes on all hops | quote p50/p99, ms |
| --- | --- | --- | --- |
| 5 sites of 4 machines, 200/s | 67, 32 | | |
| 5 sites of 8 machines, 200/s | 174, 34 | | |
| 6 sites of 12 machines, 1,500/s | 49, 12 | 22,465, 20,514 | 159/250, 161/247 |

The first version passed the message to all executors of a node, which raised the modelled CPU from 5.12 to 5.48 ms a booking. With only the executors that lead a shard it is 5.10 ms.

On 480 real machines, coordinators sent about twice the expected elements. Many shards were led at a neighbouring site, and the first version began a new message at each change of the site. It now keeps one open for each site.
That was not measured by itself.

## What remains

The last hop still has one copy for each pair, because each shard needs each coordinator's timestamp. A lost copy now causes an inquiry if any shard of the site had a commit in that entry.

## Tests

`TestClosedTimestampsDoNotGrowWithTheShards` in internal/simulation/loadbench failed before. `TestMulticastClosesNoMissingCommit` in test/model has both clauses, and `TestMulticastPassesNoCommit` in internal/engine/coordinator has two mutants.
