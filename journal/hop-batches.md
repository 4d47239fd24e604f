# Hop batches

**Decision:** behind relays, outcomes, extension rounds and last-commit queries travel as elements of one message on each hop ([rule N14](../docs/internals/protocol.md#n14-hop-batches)).
A coordinator also sends every recent shard its closed timestamp after each entry.

## Problem

With [three coordinators a site](source-selected-paths.md), 1,000 machines still have 120,000 pairs of a coordinator and a shard, each with about ten calls a second. Nearly every message had
a frame of its own, with a trailer of 80 bytes, a retained copy and an acknowledgement. On 300 simulated machines, last-commit queries were 45 of 124 messages a booking, and outcomes 15.
A quote waited for the next commit of each sparse pair, or asked after 100 ms.

## Measurements

All are from `loadbench` in simulated time, one run each, with one node on each one-core machine and `-proposal-interval 20ms`. Counts are per booking.

| cluster and rate | routing | messages | elements | frames | KB | booking p50/p99, ms | quote p50/p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 sites of 25, 6,000/s | before | 124.5 | 0 | 76.8 | 31.6 | 161/329 | 270/392 |
| | **hop batches** | 86.1 | 161 | 64.6 | 39.0 | 162/322 | 201/271 |
| 40 sites of 25, 60,000/s | **hop batches** | 87.6 | 169 | 72.3 | 55.4 | 169/338 | 229/304 |

The rows with hop batches also have the [marks in the log](../docs/internals/replication.md#marks-in-the-log), which add 0.8 KB of Raft messages on 300 machines. The run on 1,000 machines without
hop batches was stopped after 2 s of load, because the two runs did not fit in memory together. It then had 33,600 requests in flight, against 26,500.

That run measured 0.5 s after only 2 s of load, where the design asks for 4.5 s. A longer one was stopped, because a simulated second took 5 to 20 minutes on the shared machine.

Calls and replies are 66 of its 88 messages. `mix` needs about 29 calls a booking: 17.5 voyages, an account, the ID, two berths, 5 for the quote and 2.8 for a tenth of a cancel. The other four are probably
quotes that repeat while their margins are learned. With 5.9 Raft messages and 6.5 batches, the floor is 71, so batching cannot reach the goal of 70. The design's prototype had 63, with only voyages and quotes.
Its threshold of 8 socket writes a booking contradicts its own budget for the machines, which adds up to 11. Its 40 links a node hold for all but the relays, which need one for each node of their site.
[A later count](nested-calls-through-relays.md#why-three-thresholds-cannot-be-met) found that the four calls read berth records, so the floor is 78.

## Choices

| question | options | result |
| --- | --- | --- |
| What fences an element | A trailer of the origin in each element, or each hop's own frame | The frame. A batch is an ordinary message of the link, so the merge of clocks and revocations needed no new code, and a rewind discards the queue with the link. |
| How the hop's frame leaves | In its own socket write, or inside the bundle | Inside. Its own write would double those of a relay. |
| Who repairs a lost element | Retransmission on each hop, or the protocol | The protocol, on the link between the two ends. A source does not notice a relay that forwards frames and drops batches, as one with a refused clock does. `TestLostRoundStaysInBatches` loses a hold without that rule. |
| The size of an `Outcomes` without commits | The ordinary 26 bytes, or about 6 with a template for each batch | The ordinary form. On the last hop each element has another origin, so a template saves nothing there. On the others it would save about 3 MB/s at a relay, which is 1.4% of a core in the model. |

## A bug that reordering exposed

A late full `Extend` removed a member that a later round had enrolled. If that member's call was still in flight, the shard forgot it, and the call then took its lock with a release time below
the acknowledged one. The design's guard compared round numbers. The model showed that this is not enough, because a new leader of the shard has no round number. That case needs no hop batch:
a round can wait on the link to a node that loses the leadership and regains it. A new leader now compares the round's release time with the logged one.

## Revocations after an outage

`loadbench -sites 12 -machines 8 -cores 1 -rate 2000 -workload uniform-keys -fault pause`, 2 s from the fault:

| limit on revocations of single transactions | peak bytes, times the steady ones | booking p99, ms | slowest booking, ms |
| --- | --- | --- | --- |
| 620 for the cluster, which each coordinator checks alone | 2.07 | 886 | 2,122 |
| One for each coordinator, as designed | 1.51 | 1,908 | 2,556 |
| **An equal share of the 620: 17** | 2.05 | 842 | 2,077 |

Goodput returned after 0.75 s in all three, which is why the design saw no cost. But an aborted booking whose lost call could run a procedure keeps its locks until its quiesce time, unless it is revoked.
So the limit is divided and not flat. On 1,000 machines the share is one, and such bookings will take up to 3 s: revoking them all would send each over 240,000 links.
A new leader that finds such a call's locks prepared could report the call as finished, which would need no revocation. That is neither modelled nor built.

## Route probes

On 1,000 machines, route probes and their answers were 5.3 messages a booking without any fault. **The first guess was wrong.** We blamed links that are silent for 250 ms, raised that delay to 400 ms,
and let a newly elected shard leader tell every coordinator. On 300 machines the probes stayed at 3.3 a booking. The change remains, because it costs nothing: in the outage above, all bookings
recovered after 0.75 s with and without it, and those that enter at the site after 0.65 s instead of 0.75 s.

The source was first contacts. A berth's fallback calls another shard, most such pairs have no link yet, and a caller probed all three replicas every 50 ms while its link connected.
It now waits 400 ms for a leader that it has never heard. That left 0.1 messages a booking on 300 machines, and 82.4 in all. The run on 1,000 machines was not repeated.

## Small transactions beside large results

Large results that saturate a relayed link of 20 Mbit/s raised the p99 of small transactions above 500 ms in 2 of 400 seeds. A trace of the latency showed a peak every 5 s, when a lane
lets its queue drain to measure the lowest round trip. Two things followed each drain:

- The whole window of 480 KB left at once, and small messages waited 190 ms behind it.
- The first fragment had 60 KB, and three hops each forward only whole fragments. So the lowest round trip rose from 132 to 179 ms, and the window to 595 KB.

A window's fragments are now spread over the lowest round trip, and the first one after a drain is small.

| code | seeds | lowest, median and highest p99, ms |
| --- | --- | --- |
| Before hop batches and pacing | 60 | 295, 333, 384 |
| With both | 260 | 235, 276, 355 |

So few seeds would not by themselves exclude a miss in 1 of 200, but only 1 of them exceeded the earlier median. Large results kept their goodput of 7 a second. The two changes were not measured apart.

## Real processes

42 processes on four cores, as 6 sites of 7 loopback hosts, ran `mix` at 40 bookings a second. One relay was killed, and another paused for 8 s. No booking was retried, each relay was
[replaced](relay-planning.md) after 2 s, and the final state was verified. The cores were saturated, so the run says nothing about latency. `fencetx bench` alone cannot show this: its nodes share one host, and so get no relays.

## Forty nodes

A cluster without relays sends no element. `loadbench -sites 40 -rate 8000 -warm-up 1s -duration 1s`, one run before and one after these changes, had 109.2 and 109.1 messages a booking, 1.96 ms of modelled CPU in both,
and a booking p99 of 195 and 190 ms. The model does not see the cost of the added branches, and real processes were not timed.

## The thresholds for 1,000 machines

These are from `loadbench -checks`, which runs real engines in simulated time. Its processors have a fixed cost for each write, byte and message, and no steal time,
so real machines are slower. Each figure is from one run of `mix` on 40 sites of 25 one-core machines, with one node each, at 60,000 bookings a second:

```sh
go run ./internal/simulation/cmd/loadbench -sites 40 -machines 25 -cores 1 -proposal-interval 20ms \
  -rate 60000 -warm-up 2s -duration 500ms -verify=false -checks steady   # about 30 minutes and 14 GB
```

| figure | value | threshold |
| --- | --- | --- |
| Failed bookings | 0 | 1% |
| Bookings' p50 and p99 | 169 and **338 ms** | p99 of 220 ms |
| Quotes' p50 and p99 | 229 and **304 ms** | p99 of 300 ms |
| Messages a booking | **88**: 66 calls and replies, 6.5 hop batches, 5.9 of Raft | 70 |
| Elements of hop batches a booking | 169 | |
| Frames and socket writes a booking | **72** and **16** | 62 and 8 |
| The busiest relay | 0.49 cores, 42 loaded peers, **3,282** writes a second | 45 peers and 3,200 writes |
| Links of a relay after the cold start | **67** | 40 |

Bold figures miss their thresholds. The messages include 5 route probes a booking, nearly all of which the current engine avoids on 300 machines. The faults ran on smaller clusters:

| fault | cluster | result |
| --- | --- | --- |
| A relay is killed, paused or cut off | 8 sites of 8 machines with 3 nodes each; 1,500 bookings a second and 500 holds | No attempt aborted, and no hold was lost. The bookings' p99 was 232 to 252 ms. |
| 10% of the relays run 50 ms in every 100 | The same | The bookings' p99 was 241 ms. |
| A site goes silent | 12 sites of 8 machines; 2,000 bookings a second with uniform keys | 90% of bookings were timely after 0.75 s. The bytes peaked at **2.05** times the steady ones, against 1.5. |
