# An independent check of the release

**Problem.** Relays, splits, replicated counters and backups had each been tested, but not together, and the regression scripts of earlier bugs had not run since `bootstrap` and generations.
A model-labelled tester who wrote none of the code ran them on real processes, on 4 oversubscribed cores. The samples are small, and the commits below precede the release's last one.
No run lost an acknowledged commit or gave a wrong answer. The programs are outside the repository, and use only the public library, the commands and the HTTP and gRPC services.

## What ran

| check | commit | result |
| --- | --- | --- |
| 133 regression scripts | a69ec0f1 | 120 passed. The other 13 had an outdated set-up or lacked a Python package, and passed at 4f5e3749 once that was corrected. |
| The first 16 of them again | fc7c4244 | 15 passed. `prune_large_outputs` exceeded its 45 s while the host withheld over half of the processors, and passed alone. The rest did not run. |
| 7 histories with splits and backups, 4 of them with relays; all three variants | a69ec0f1, 25d5fba5, 4f5e3749 | No violation |
| 4 histories with stale quotes too, one with relays | 81fae046 | No violation. In one, the faults were too dense for a split command to finish. |
| 2 histories with a continuous backup too, one with relays | A build of that feature before its commit | No violation. 9 points were restored, and one was refused. |
| 2 histories with relays and nodes that start on one processor, one of them with 42 nodes and the unchanged build | b788d920 | No violation. The 42 nodes got only 1,727 freight requests. |
| A history and an upgrade, each with stale quotes, splits and both kinds of backup | 3fc05ea0 | No violation |
| Random programs with contexts, futures and goroutines: the fixed cases, and 60 s each of single and overlapping faults | 25d5fba5 | No violation |
| 2 histories across an upgrade from 412e638, by SIGTERM and by SIGKILL. The old clients kept sending, and faults followed. | 25d5fba5 | No violation but a documented refusal. Backups from before the upgrade restored exactly. |
| The tutorial of 412e638 with the new library, an upgrade of its data, and its old client | 25d5fba5 | Every output was as printed. |
| A rolling restart with relays, under short holds | 4f5e3749 | No hold aborted. |

The first 13 histories had 155,359 freight requests, 62 finished splits and 38 restores.

A *history* is 60 s of every kind of request, through HTTP, gRPC and the Go client, with concurrent and late duplicates. Meanwhile nodes are killed, paused, drained and cut off, disks are emptied, rolled back and stalled,
and clocks step and drift. Later histories also damage files. Shards split, coordinators are added, and an incremental backup starts every few seconds.
The final change feed gives each commit's timestamp. The checker replays the commits on its own model, and compares each answer with it.

Most histories with relays had 8 to 12 nodes, and a build in which a cluster of any size selects relays. A history fails unless its metrics show the relayed elements, splits and answers from copies that it is meant to have.
That rule caught the first run, which had no relay because all nodes had one host.

## The promises

| promise | how the record was checked |
| --- | --- |
| An acknowledged commit survives. | Each answer has its change in the final feed, the export and the final read. |
| Commits are serializable, and follow earlier acknowledged ones. | Each read of a commit equals the replay at its timestamp. |
| Every activity has a consistent view. | Procedures record their views, also as orphans that ignore their context. |
| Activities stop and locks go within the bound. | Rivals probe abandoned holds. The random programs time their orphans. |
| An error but `outcome_unknown` means no effect, and a failed child leaves no write. | No change lacks a request that can have caused it. |
| IDs and keys take effect once, and rejections and recorded errors are final. | All duplicates of a request are compared. |
| One alternative of `CallFirst` commits. A range has no phantom. | The traces of programs are replayed. |
| Snapshots, quotes, listings, exports and backups are fresh. | Each has every commit that was acknowledged before its start. |
| A stale quote has one state, at most 500 ms old. | The same for its start minus 500 ms, except near the two faults that the manual excepts. |
| A restore gives the state of its backup or point. | A new cluster's bookings, inventory and records equal the replay at that timestamp, and exactly its pending timers fire. |
| Timers fire once and not early. Reservations are confirmed or expire. | Their times are compared with the real clock. |
| The feed has each event once, in order. | Four live consumers are compared with the final feed. |
| Bookings take their first free choices, rejections are true, and an aborted hold never commits. | The model has every window and counter. |
| After the faults, every node is ready and every lock goes. | Both have a minute. |

Six anomalies that were planted in restored states and backups were each reported. Only the regression scripts covered required operations, archives, full disks, forced recoveries and access control.
Nothing here cut the power of a disk, or used object storage or encryption.

## The holds that a split seemed to lose

An [earlier run](independent-check-of-splits-and-probes.md#the-aborted-holds) lost 4 of 20 holds when a split's source was killed at its cut. The guess was a failover that just exhausted the deadline.
This time 4 of 9 such kills on a busy machine lost 1 to 10 holds, although the site served again within 1.7 s. The errors named the coordinator of the *killed* node, and not that of the node which the client had called.
That node had logged `node is late`, and so had begun its transactions at its neighbours.

A node that was paused for 40 of every 80 ms confirmed it:

| kill | holds whose coordinator the killed node led | holds lost |
| --- | --- | --- |
| No split | 7, 3, 9 | 7, 3, 9 |
| At the cut | 0, 0, 7 | 0, 0, 7 |

So the split plays no part, and a hold ends with its coordinator as designed. The earlier run's host withheld half of the processors, which fits, but its logs are gone. The manual now states this cost of a late node.

## The regression scripts

The adapted scripts keep their faults and their required results.

| change of the product | adaptation |
| --- | --- |
| `bootstrap` | Each rebuilt cluster, and each one with tokens, runs it. |
| `recover --lost` | The scripts name the dead nodes. Where one machine recovered alone, a second one starts empty. After two recoveries, each stopped side must export all its bookings. |
| `declare-current` is removed. | `recover --apply` takes its place, and must lose nothing. |
| `relays` is removed. | The rolling restart with relays uses the build above. |
| A new site's groups start elsewhere. | The scripts wait for their moves. |

## Changes that had no second reader

| change | judgement |
| --- | --- |
| The planner's three fixes (67154c51) | Sound. The manual promised too much: a move is not undone if its silent target has another replica. Its group then keeps the old replicas. The page is corrected. |
| Absences and the end of a suspension (31a373be) | Read without a find. Five of its mutants ran, and were caught. |
| The timing of `TestRevocationExpiresAtOldQuiesce` | As strict: it catches its mutant. |
| The exit code in `TestNodeThatMissedAnAddedSiteCallsItUnknown` | As strict: it fails if `restore` does not confirm the sites. |
| The wall second in each log | Sound. The added proposal can end the leadership, but the host then ignores the next one. |
| The tests of formats in virtual time | No assertion changed. Only one fixture still opens with real sockets and asynchronous writes. |
| Rounds and changes of leadership overtake an executor's backlog | Sound. The reason given, that hop batches already reorder rounds, omits full rounds, which never travel there. But a full round acts only as joins and leaves, which may overtake calls. |
| The gap of a split's copy | It only adds gaps. |
| The division of `consensus`, and the moves of tests | No test or mutant had disappeared. The moved code was not read. |
| The simulator accepts a lost topology change, and repeats a recovery that missed a group | Both check less than before, each only after a forced recovery with its stated trigger. The second is a known issue. |

## Other finds

- **A recovery on the last site left its nodes isolated for ever** (3fc05ea0, fixed). Only frames from other sites had begun to count against isolation, and an isolated node fails its calls.
  40 bookings and quotes took 41 s instead of 2.7 s, and one timed out. The regression scripts passed, because they retry; reading the change found it.
  A node now judges by silence only if it has a Raft peer at another site. Test: `last-site-counts-as-isolated`.
- After the upgrade, a Go client of 412e638 refuses the ID of a hold that was opened over HTTP or gRPC, and its `KeepAlive` reports that hold as ended. The changelog had named only "a longer handle", and now says both. The check of upgrades accepts that refusal.
- Under a fault every 2 s, the continuous backup once stored no point for 18 s, because a point needs every shard. `restore` refused that time and named the nearest points. The checker accepts such a refusal only near a fault.

## The repeat after the last fix

The same scripts ran on edea3185, the last commit that changes a node or a client. The machine had a load average of up to 260 and up to 60% steal time.

| check | result |
| --- | --- |
| Histories under faults | 9 of 9 without a violation. Between them they have relays, splits, stale quotes and both kinds of backup. |
| Random procedures; holds through killed splits; the tutorial of 412e638 | 3 of 3; 5 of 5; 11 of 11 |
| Upgrade of a loaded cluster from 412e638 | After a kill, it passed. After a drain, the first run had no violation but reached neither a split nor a local quote. A second run did, and passed. |
| Regression scripts | 127 of 133 passed. Five ran out of time, and passed when we repeated them with less load. One read a page of the manual that has moved, and passed with the new path. |
