# Bulk data on slow links

**Decision:** large messages leave in acknowledged fragments, in lanes that other messages overtake (00cf478).

## Problem

A link passed up to 12 MiB to its transport, which is 5 s at 20 Mbit/s. Heartbeats queued behind that, and Raft repeated appends and snapshot chunks that were still on their way.

## Options

| option | verdict |
| --- | --- |
| A smaller bound on the transport's queue | Not built. The queue is as often in a socket, a proxy or a relay. |
| Priority classes by kind of message, with a tombstone for a quiesce that overtakes its call | Not built. Every message would pay for it, and [credit windows](flow-control.md) already bound the small calls. |
| **Only bulk messages are overtaken, and never by their own transaction** | Chosen. Such a call could as well have been sent later, so no orphan rule changes. |

In three seeds of five the simulator makes messages above 48 to 256 bytes bulk. 400 fresh seeds passed, and three mutants are caught.

Simulated, with each node at 20 Mbit/s:

| load | result | p99 of small transactions |
| --- | --- | --- |
| A catch-up of 34 MB | 14.1 s, which is 97% of the link; no election | 183 ms |
| Results of 256 KiB at twice the link's rate | 8 of a possible 9.5 a second; 6 over relays | 284 ms; 446 ms |

Over relays it was first 3 a second and 656 ms, because each hop stored whole bundles of 256 KiB. Bundles of 32 KiB and smaller fragments were changed together.

## How fast a returning site should catch up

Its neighbour leads the groups of both sites, which alone needs more than 1.3 times its usual traffic. `fencetx bench --scenario congestion --sites 8`, single runs on a shared machine:

| the preferred leader's catch-up may queue for | fault, and bookings a second | goodput meanwhile | time to 90% |
| --- | --- | --- | --- |
| 15 ms (57838b7) | Stall of 6.7 s, 2,500 | 77% | 10.4 s; leadership returned after 18 s |
| 100 ms | Stall of 10 s, 1,500 | 47% | Over 11 s |
| **220 ms** (535d12e) | Stall of 10 s, 1,500; 6,000 (void) | 20 to 45% | 6.25 s; 4.95 s |
| | Cut-off of 6 s beside `uneven` without exhausted records, 3,000 | 20 to 45% | 3.75 s |
| | The same with exhausted records, 5,000 (void) | 25% at first | 11.05 s |

The middle value was the worst, and is not in the history: it closed the credit windows without winning the link. The first guess was that a catch-up should always yield.
On the simulator's links of about 1 Mbit/s it should: yielding kept 87 to 97%, and 220 ms gives 60% for 10 to 12 s. Other replicas' catch-ups still yield.

Not built: different successors for a site's shard and its coordinator. That would halve both the extra load and the catch-up of each neighbour.
