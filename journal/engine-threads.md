# Three threads for one node

## Problem

The engine was one state machine under one mutex. At 30,000 `mix` bookings a second it was 72% busy on the median machine, while two other cores had little to
do ([separate machines](separate-machines.md)). A second node on each machine multiplied the frames, and lost.

## Options

| option | verdict |
| --- | --- |
| TLS and sockets on a thread (eeefdc5) | Built earlier. It moves a tenth of the work. |
| Several whole nodes in a process, sharing connections | Not built. It needs no protocol change, but multiplies Raft rounds and syncs, and changes every deployment file. |
| Fork and join within each iteration | Not built. By the profile's shares, the serial phases and two wake-ups leave it no better than the first option. |
| One clock, shared through atomic operations | Not built. It could advance in the middle of a critical section, which the simulator cannot produce. |
| The loop locks both executors to collect their proposals | Not built. We estimated that it would wait for a tenth of its time or more. |
| A loop and two executors with mailboxes (db09937, chosen) | Below. |

An executor is treated as a peer: it has its own clock and revocations, and merges the loop's before it handles input. So the protocol's existing arguments cover
any delay between the threads. Three things needed more: a message names the incarnation that its executor knew, a proposal names its leadership, and a checkpoint
waits for queued entries. The simulator delays and stalls each executor at random.

## Gain

Single pairs of runs, with `parallel-utilization = 9.0` for one thread:

| offered | threads | p50, ms | p99, ms | node CPU per booking, ms |
| --- | --- | --- | --- | --- |
| 30,000, at db09937 | one | 162 | 222 | 0.94 |
| | three | 164 | 234 | 0.93 |
| 63,000, at ed39fae | one, for 20 s | 181 | 302 | 0.62 |
| | three, for 120 s | 165 | 235 | 0.67 |

We expected the threads to be the main gain. They are not: cheaper calls and shards alone let one thread commit 60,632 a second. The threads give the margin that
the service level needs, for 7% more CPU. Each crossing between threads waits for a tick, so a lightly loaded node uses one.

## Bounded steps

An executor that had fallen behind handled all its input in one step, and its committed entries waited behind that input. d29ba28 limits a step to 64 messages,
and lets commits overtake. In one pair of runs, the median node's longest step fell from 25 to 16 ms. The p99 did not improve: 271 ms before and 279 after, at one generator.
We kept it because it bounds how long output waits.
