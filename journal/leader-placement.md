# Placing leaders and transactions by measured lateness

## Problem

On 40 machines, one whose host withheld half of its processor time went on leading its shard, and the booking p99 was 882 ms. The [detector](slow-machines.md) waits for a gross fault:
four times the neighbours' delay for 700 ms. A machine that pauses for 5 to 80 ms at random never shows that. And when a fault was gross, the handover was itself an outage.

## Design

Each node reports one more number, its lateness over about 12 s. Package `placement` makes every decision to move a shard: for lateness, for a gross fault and for overload.
The detector stays as its fast input, because an average over seconds cannot leave a fault in one. [The manual](../docs/operations/slow-machines.md#late-machines) has the rules.

| Question | Option | Decision |
| --- | --- | --- |
| What is measured | Callers report each leader's latency | Not built. It says nothing about what a follower would give. |
| | Each node measures its own waits, also as a follower | Chosen. It costs one or two bytes in a report. |
| Who decides | Every replica computes the best leader | Not built. Two replicas with different reports would pass the shard back and forth. |
| | The current leader | Chosen |
| Flapping | Separate limits for leaving and returning | Chosen. It covers noise, but not lateness that the shard causes itself. |
| | A tenure that doubles with each takeover | Also chosen, for that case |

## Uneven machines in simulated time

`loadbench -workload uneven -no-exhausted-records -uneven-machines 1 -records-per-site 1000 -rate 500 -warm-up 12s -duration 12s`, with seeds 1, 2 and 3. The variants were temporary edits of a first version.

| Variant | Booking p50, ms | Booking p99, ms | Quote p99, ms |
| --- | --- | --- | --- |
| Before | 157, 151, 151 | 282, 270, 266 | 343, 338, 337 |
| Only shards move | 146, 146, 145 | 272, 269, 281 | 335, 334, 335 |
| Only transactions and clients move | 146, 153, 141 | 253, 282, 242 | 308, 331, 312 |
| Shards and transactions move, but clients stay | 156, 152, 146 | 280, 271, 278 | 313, 333, 317 |
| All move | 136, 143, 136 | 233, 268, 237 | 269, 308, 300 |
| **The final version** | 137, 134, 134 | 242, 241, 233 | 302, 291, 293 |

With `-sites 40 -records-per-site 500 -warm-up 14s -duration 6s` and seed 1, the booking p50 and p99 fell from 173 and 287 ms to 152 and 241 ms. Sixteen nodes were late, and eleven led no shard.
After a warm-up of 20 s, ten sites had no move in three minutes. Near saturation on even machines (one core, five times the default costs of messages and procedures, 1,700 and 2,100 bookings a second), no shard moved, and the p99 was 164 and 200 ms against 159 and 194 before.

Much of the gain needs clients that leave, and both benchmarks let a client reach another site with no delay. A real client pays that round trip unless its site has another node.
The gain is bounded, because the model gives good machines equally long pauses, only fewer.

## Real processes

`fencetx bench --workload uneven --no-exhausted-records --rate 25000 --records-per-site 10000 --seed 1` with 40 sites on one quiet machine of 32 cores, alternating with the parent. Every run verified its final state.
The candidate still had the faster decay of the offload ratio, which is described below.

| Run | Figure | Before | After |
| --- | --- | --- | --- |
| `--uneven-machines 1 --warm-up 10s --duration 12s` | Booking p50, ms | 249, 230, 224 | 200, 200, 199 |
| | Booking p99, ms | 1,063, 450, 402 | 372, 394, 389 |
| | Quote p99, ms | 618, 494, 488 | 445, 475, 444 |
| | Handovers | 8, 0, 0 | 11, 13, 13 |
| `--scenario slow-node --warm-up 3s --duration 12s` | Recovery of the site's bookings, s | 3.25, 2.95, 2.55 (void) | 2.55, 2.15, 2.25 |
| | Failed bookings | 13.1%, 8.1%, 4.5% (void) | 4.3%, 0.8%, 0.7% |

Neither run meets the service level of 250 ms. A booking waits for about 18 leaders, and the better of three machines still pauses. Only a path without a single leader would avoid that.

On even machines near the limit (42,000 a second for 18 s, final version), no shard moved and one node became late. The booking p99 was 256, 254 and 223 ms, against 2,152 (void), 354 (void) and 225 ms.

## A handover from a slow node

With 250 ms of delay on each link, a handover took three delays: its entry, the acknowledgement and the request to campaign. The entry also exceeded a link's initial window. A slow node now
copies a sixteenth of the versions. If its lease has lapsed, it also sends the request right behind the entry, and resigns. For the successor that equals a leader that fails after proposing the entry, so the rule for leases is unchanged.

`loadbench -workload uneven -no-exhausted-records -fault link-delay -records-per-site 1000 -rate 4000 -duration 4s`, with seeds 1, 2 and 3. The two parts were not measured separately.

| | Booking p99, ms | Quote p99, ms | 90% timely after, s |
| --- | --- | --- | --- |
| Before | 2,603, 2,685, 2,822 | 3,111, 3,262, 3,359 | Not within the 3 s of the run |
| After | 1,151, 1,157, 1,292 | 2,181, 2,175, 2,318 | 1.25, 1.15, 1.35 |

With `-fault slow-node` and seed 1, the booking p99 fell from 677 to 544 ms, and recovery from 1.35 to 1.15 s.

## Delay after a recovery

A window's drain could start after its refusals had ended, and now needs a recent refusal. An overload moves no shard onward for 5 s after a takeover. The simulated faults above are too mild to show a gain from either.

A short wait in a single window no longer starts offloading. Over 24 seeds of `TestLargeResultsAboveTheBandwidthDelayNoSmallTransaction` without relays, the p99 was 277 to 541 ms before all these changes, and 268 to 308 ms after them.

## What failed

- **Urgent appends to both followers when one is late** changed no figure. A node with several processors already sends them, so a commit waits only for the faster follower.
- **An offload ratio that decays in 1.5 s after a brief delay** made the tests of a stall and of a catch-up fail, and was removed.
- **A node with a saturated link looked like the best machine**, because the queue's delay is filtered out. It kept a neighbour's shard, and goodput stayed at 67%. The omitted delay now counts up to the neighbours' lateness.
- **Delaying an overloaded successor's return of a shard for 5 s** held goodput at 80% in one of eight seeds of a stall. Only moves to a further node wait.

## Not built

A replica does not move to a better machine. A leader whose lease lapses under overload still aborts its started calls.
