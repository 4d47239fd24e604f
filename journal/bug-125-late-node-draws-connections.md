# A late node drew a connection from every other

## Found

By model-labelled runs on 480 machines, where a late machine had 2,600 connections and never recovered, and a load of 20,000 bookings a second turned the cluster into a full mesh.
On 132 processes, a pause of 4 s left a node with 60 more connections, although [late paths](late-paths.md) had already limited each sender to eight.

## Causes

- The last path after three timeouts was a direct dial, and all senders reached it together. So was the path to a site whose relays were all silent or late.
- The probes for a detour made each third node dial the silent one.
- Each timeout repeated all unacknowledged frames on the next path.
- Nothing closed an unused connection, and a late node ran the TLS handshakes of dials that had timed out long before.

The limit of eight was the second patch of that mechanism, so the direct path is now gone.

## Fix

**The topology and the plan of relays decide who may dial whom.** One function of the router transmits, and refuses any other dial. The simulator checks each dial against a second copy of the rule, in every run.

- Each site has two *standbys*, which follow from the topology alone. Their paths come last, and are probed every 2 s, so a fault opens no connection at all.
  A site in which every node is a relay uses its relays, and two such sites use all their other pairs.
- A third node forwards a detour only to a peer that it may dial. A relay passes it to its partner at the peer's site, so a cut link between any two direct peers still has a detour.
- A timeout repeats only the last frame, and a change of path repeats each frame only once. The receiver asks for the rest.
- A connection outside the rule closes after 15 to 30 s without data.
- The acceptor closes a socket whose peer has hung up, and yields after each accept.

## Options

| option | result |
| --- | --- |
| No last path | An earlier prototype fell from 222 to 103 commits a second with one site's relays dead. |
| One standby, unprobed | Its connections would open during the overload, and one dead machine at another site would cut the two sites apart. |
| Each node pairs with one node of every other site | Not built. It spreads the load, but a dead site would make all nodes open connections within their own sites. |
| Standbys after 500 ms of silence | With all relays of the caller's site dead, 8 to 10% of 9 s of single attempts were refused. |
| **Standbys after 200 ms** | 1 to 3% were refused in three seeds, and no call aborted. |
| Longer backoff after a handshake's timeout | Not needed. A node now has about as many diallers as its site has nodes, plus one or two for each other site. |

## Measurements

132 processes on four cores of a busy machine, one run each.

| trigger | before | after |
| --- | --- | --- |
| One machine pauses for 4 s | 60 new connections at one node | within the bound of 23 |
| The relays of two sites pause for 4 s | not run | 1,350 connections in all, and 1,370 afterwards |
| One machine is dead for 8 s | not run | 33 nodes dial it; of 192 nodes 26, and 52 in a run in which its node had the connections of a relay too |
| 30,000 bookings a second for 10 s | not run | within that bound |
| 3,000 abandoned dials, on three nodes | 0.71 ms each, and a stall of 0.37 s | under 0.1 ms, and no stall |

## A wrong guess

The standbys' slower probes exposed a race in the planner. After its own isolation, a candidate could answer before a relay did, and replaced it. The probes had been in phase by accident. An isolated planner now restarts its survey.

## Cost

Each node has two more connections, and a standby as many as a relay. A cut last hop is repaired one round trip later. A site whose relays and standbys are all down is cut off until a planner names other relays.
A detour through two relays is not moved when the far one drains, so its calls then abort. A replaced relay still opens connections to its new partners, at most one change in 10 s for each site unless a relay is silent.

## The question for a run on many machines

Do 1,440 nodes start, and return to service after a pause of one machine and after an overload, with no node above the connections of a relay? Does an idle standby on one core stay below a tenth of it?

## Tests

`TestLateNodesDrawConnections` and `TestLossOfAllRelaysAbortsNoTransaction` in test/overload; `TestTimeoutsMultiplyFrames`, `TestReplacedRelayKeepsConnections` and `TestFailedRelaysIsolateSite` in internal/network/relay;
`TestPathChangesMultiplyFrames` in retransmit; `TestAbandonedDialCostsHandshake` in transport.
