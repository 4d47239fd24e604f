# Quotes from a copy at their node

## Problem

A booking site serves ten or more quotes for each booking. Even a quote that accepted a stale state called each of its 2 to 8 shards, so it took the round trip to the
farthest: a p50 of 88 ms and a p99 of 104 ms on the ring of 40 sites. [Rule N16](../docs/internals/protocol.md#n16-replicated-counters) is the result.

## Options

Only the last was built. The others lost by a model or by reasoning.

| option | why it lost |
| --- | --- |
| Keep only the keys that a node's quotes have asked for | A quote is local only if all its keys are. In a model of the standard workload, a cache on demand made 4% of the quotes local, and each site's hottest 10,000 voyages 52%. A p99 needs 99%. |
| Leaders push deltas to subscribers | It needs subscriber state, new messages, and its own rules for loss, failover, relays and leases. One lost delta is wrong for good. It would save about one round trip of age. |
| A change log at each leader, in commit order | Every commit pays for it, also without a quote, and deltas are installed out of timestamp order. The versions already have the same facts. |
| A pinned view for the first copy | It sweeps the leader's whole cache twice, for each of 40 nodes, just after a failover. |
| **Each node polls, with ordinary snapshot calls, for absolute values** | Routing, leases, relays, the restore gate and the wait for prepared writers are those of any snapshot. There is no new message, and no stored record. |

Four choices keep the rule small:

- **A miss is a read at the shard, at the same timestamp.** So a copy need not be complete, a memory limit only causes misses, no procedure runs twice, and one slow shard affects only its own reads.
- **The first copy is paged, with one page in each poll.** Each poll has the changes of all keys, so pages from different timestamps fit together.
- **Timestamps are multiples of 100 ms.** All shards' copies then share them, and a leader computes each publication once for all nodes. A reply has every interval since the last, because two shards that answer at alternate multiples would otherwise have none in common.
- **Any change of leader or range starts a new copy.** A handover could continue it, but one token comparison is easier to trust.

## Measurements

Simulated time, with real engines: `go run ./internal/simulation/cmd/loadbench -workload stale-quotes`. "Before" is the same build without freight's declaration.

| run | before: p50 / p99, ms | after |
| --- | --- | --- |
| `-sites 40 -rate 1500 -warm-up 3s -duration 3s -records-per-site 2000`, one run | 88 / 104 | 1 / 2 |
| `-sites 10 -rate 3000 -cores 0 -warm-up 2s -duration 6s`, three seeds | 89 / 108 to 110 | 1 / 5 to 6 |
| `-sites 6 -machines 3 -max-direct-machines 0 -rate 300`, with relays | | 1 / 2 |
| `-sites 6 -rate 300 -records-per-site 50000 -duration 6s -fault kill` | | 1 / 159 |

**The goal of a third of a fresh quote's CPU is not met in these runs.** The table has the process's CPU in the run with 10 sites, minus that of `plain`, for each quote. The machine was
shared and had about 30% steal time, so only the ratios mean anything.

| quote | whole process, three seeds, µs | the engines' functions in one profile, µs |
| --- | --- | --- |
| Fresh (`many-quotes`, which also has 0.1 cancels a booking) | 208 to 237 | 150 |
| Stale, before | 150 to 166 | 111 |
| Stale, after | 124 to 144 | 97 |

The rest is flat: the root, its task, freight's batch, and one pass of the node's loop for each arrival. Of the 97 µs, the lookups in the copies take 15, the polls at both ends 12,
and the leaders' key order, which lasts for 30 s after a page, 7. Going further needs a quote that starts no transaction.

Six real processes on four cores, `fencetx bench --scenario stale-quotes --sites 6 --rate 200 --duration 12s --warm-up 6s`: 3.0 / 25.4 ms in one run, beside other work. At 400 bookings a second
the cores were saturated, and the generator's lag voided all three pairs of runs. The p50 fell from 114 to 124 ms to 34 to 71, but the p99 rose from 210 to 259 ms to 244 to 359, and the bookings' p50 from 198 to 227 ms to 227 to 270.
A node has one poll in flight for each shard, so a copy is up to two poll latencies plus 100 ms old. Above about 170 ms a poll, quotes go to the shards while the polls continue. Pipelined polls would double that margin.

The copies save messages, and not bytes: 111 against 181 messages a booking on 40 sites, and 19 against 15 KB. A publication names each key in full, where the model of the design had an index of 2 bytes.
On [forty machines](release-runs-on-forty-machines.md#local-quotes) at 60,000 bookings a second, the quotes overload the nodes.

## Wrong guesses

- **The ordinary path would be a safe fallback after a pause.** It takes its timestamp from a clock that omits the pause, so it returned a state from before it. Such a quote now runs as a fresh one.
  A window of a second was not enough either, because an isolated node catches up only when its links return.
- **That fresh run needed no view.** With a long lease the node then did not begin to poll for that long. The run now registers its shards.
- **The age on the node's clocks would be enough.** A paused leader that polls itself has a valid lease by its own clock, so an answer needs a read index.
- **Polls could wait for credit like other calls.** Under overload that delays the one thing that removes load. Their read index also looked like queueing to flow control. Neither change was timed alone.

## Checks

Eighteen hazard tests each have a mutant, which they catch. Two seeds in five of the simulator have quotes: each view must fit its timestamp under all faults, and without clock faults
an answer from the copies must have every commit from 500 ms earlier. `bench --scenario faults` sends such quotes, and `verify` checks both properties.
