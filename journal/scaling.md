# Scaling to 1,000 machines

**Result:** The target, 60,000 bookings a second on 1,000 machines, is missed. 45,000 bookings a second held for 15 s on 3,000 nodes, with a p99 of 505 ms. 60,000 held for 10 s and then collapsed.
After the coordinator crash no lock was seen from 3.9 s, but the benchmark confirmed that only at 5.9 s. [docs/scaling.md](../docs/operations/scaling.md) has the figures and the method.
The runs at 320 machines used `7868aa4`. Those at 1,000 used `851eedc`, and after the first collapse the longer relay timeouts. Each is a single run.

## What grew with the cluster

| what | how it showed | change | gain |
| --- | --- | --- | --- |
| Connections and frames | 120 one-core machines committed nothing at 1,200/s | [Relays](relaying.md) | 357 connections a node became 9 |
| Revocations in frames | The first relayed run committed nothing, and stayed congested for a minute after the load. Frames averaged 1.5 KB, because each repeated every unacknowledged revocation. | Sent once per link, and again after a loss. The limit on single revocations falls with the group count. | With the next row: 0 became 1,804/s on the same machines. Not measured apart. |
| Probes, inquiries, hellos | 95 million messages for 6 million calls in that run | `timer.Throttle`: 400 repeats a second of each kind, in turn | See above |
| One revocation for each coordinator's first term | By reading: about 5 KB on each of a million links | Not issued, because it covers nothing | Not measured |
| Two acknowledgements of one outcome | By reading | The first is omitted if it says nothing new | None seen at 120 machines: 112 messages a booking before and after |
| `status` | By reading: 3,000 TLS handshakes on one core | One node of each site asks the others | 0.2 s at 3,000 nodes. The flat version was not run there. |
| Clocks of idle nodes | By reading: with three nodes a shard, Raft joins only triples, and a fence clock starts at 1 | A frame every 500 ms to 4 neighbours in a de Bruijn graph | 3,000 fence clocks were within 0.14 s, the time of the gather included |
| Placement | With a third as many shards as nodes, two thirds of the nodes were empty | One slot for each node | |
| The generator | 0.3 to 0.5 ms of CPU a booking against many remote nodes | Processes that divide the booking indexes, and one merged check | 13 cores at 45,000/s |

Hundreds of processes on one machine gave the idle counts and little else. 360 nodes saturated 22 shared cores at 300 bookings a second, with or without relays,
because a node's batches cost nearly the same at any rate. The direct run there was stopped by a time limit without a verified state.

## Where scaling stops

**Latency.** The median is about 235 ms at every size, and 189 ms with default intervals at 120 machines. Three bundles each way and two log entries
are too much for a p99 of 250 ms. Shorter intervals need cheaper packets than these machines have.

**The first run at 60,000/s** began on a cold cluster, where a million links had yet to exchange hellos. Its final state was not checked. The logs of the 40 relay machines show:

| second | events |
| --- | --- |
| 1 to 2 | 146 loop iterations above 150 ms |
| 2 to 3 | 63 clock doubts and 22 rewinds |
| 6 to 7 | 2,265 failed dials, and 79 leaders without a quorum |
| later | At least 2,840 rewinds in all. Two thirds of all groups changed their term. One machine's network did not recover, and it was replaced. |

Two feedback loops fit that order:

1. A frame that waited in a queue looks like a peer whose clock is behind. Nearly all of a node's peers are behind one relay, so the median moves, and the node
   believes that it is ahead. It slows its clock, which is then really behind. If it leads nothing, it rewinds and restarts all its links.
2. Nodes took congested relays for failed ones and dialled the other sites.

Longer timeouts address the second. **The second run**, after lower rates, held 60,000/s for 10 s and then fell to about 2,000/s for the remaining 37 s. Its final state
was verified, and the cluster was healthy once the load had stopped. The relay machines used 2.2 of their 4 cores, against 1.7 at 45,000/s; a relay forwards on one thread. The
nodes' logs of this run were not collected, so its trigger is unknown. The crash at 30,000/s collapsed similarly, with 35 million discarded frames and few elections,
which points at the first loop: a node discards the frames of a peer that seems more than 1 s ahead.

Admission control does not end a collapse. Its limit never falls below 16 transactions a node, and clients retry.

**The cleanup time.** At both sizes the locks were gone at the deadline. At 320 machines, elections among overloaded nodes delayed the confirmation ([relaying](relaying.md#wrong-guesses)).
At 1,000, some shard again had no leader, and one poll of 3,000 nodes took up to 1.4 s.

Next, in this order: leave relayed frames out of the test for a clock that is ahead; let a relay discard frames that have waited too long; divide a site's
traffic among several active relays; shorten the trailer of about 55 bytes on each one-message frame. None is built, because none could be measured at this size any more.

## Wrong guesses

- **320 machines are a rehearsal for 1,000.** They degraded gently at 60,000/s, to 44,080/s, and every scenario there was verified. A relay carried the same messages in both, so
  the relays seemed proven. But at 1,000 there are ten times the links, and almost no two messages share a frame: 107 million messages took 100 million frames.
- **The last run can start at full rate.** It collapsed, and the replacement of a machine and a second deployment followed. The two runs whose checks
  did not finish were not repeated, and there is no run of 120 s at full size.
- **Every node answers a status request in 2 s.** Some did not, and one report gave 2,829 busy cores on 1,192. The CPU and traffic figures under load at 3,000 nodes are
  therefore not used, and the share of extensions there is approximate. The report now has `resources.complete`.

In the `faults` run at 1,000 machines, the faults came up to 20 s late, and their completion was not confirmed. Goodput did not recover from the site's cut within 10 s, where
320 machines took 1 s. The cause is unknown, as is the error of its final read. A run at 30,000/s held its rate, but a time limit stopped its check.
One run of 40 machines at 6,000/s is void: the script replaced its cluster while it ran.
