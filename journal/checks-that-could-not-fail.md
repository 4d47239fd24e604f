# Checks that could not fail

A model-labelled review of b7c16c1d listed checks that had been weakened, or that could not see a fault. It also found that no fault test had relays on real sockets.

## Relays on real sockets

A cluster uses relays above 40 machines, and a machine is the host of a peer address. Every local cluster used 127.0.0.1, so relays had run only in the simulator and on borrowed machines.

| option | result |
| --- | --- |
| A tuning key for the threshold | It would be a new option that only tests need. |
| Separate loopback hosts in every local cluster | The default number of coordinators depends on the machines, so a stored `dev` directory might change its topology. |
| **Separate hosts in the benchmark's own clusters of over 40 nodes** | Chosen. Those directories are always new, and such a cluster was a full mesh that no deployment has. |

`TestRelayedClusterKeepsThePromises` runs 44 nodes under kills, pauses, partitions and cut links, verifies the history, and requires fewer connections than a full mesh. A node had at most 20 of 43.
The nodes use about 8 cores with the invariants on, so the test has a CI stage of its own, of about 35 s.

## The other checks

| check | state |
| --- | --- |
| Any error counted as the refusal of a forged handle | It now needs the outcome `unknown` and no error. |
| The alerts `NodeSlow` and `LinkCut` had to be absent, but fixed placement prevented both | The strict mode runs that test with default placement. |
| The export and the discard were repeated until they worked | They run once. |
| Nine known IDs replaced a comparison of all bookings | The test also compares each voyage's free slots, which an extra booking would change. |
| The simulator's `recover` took no time, and its gap check skipped a transaction that was installed nowhere | [Both were changed](bug-114-partial-transactions-outside-gaps.md) with the planner. |
| The fault tests of test/faults | They have default placement and detours. Most tests of test/cluster and test/deployment keep fixed placement, because a node on a busy machine can stay unsettled for longer than their timeouts. |
| An upgrade test no longer kills a leader with a reserved term | Not restored on processes. `TestDeadOwnerIsAwaited` has that case in the simulator. |
| `TestSilentNode` left real sockets | Not restored. It asserts elapsed times, which only virtual time makes steady. |
| An overload test passes on 36 fixed seeds, although 2 of 400 fail | Not restored. |
| The lock model exempts an `Add` to an undone write | Unchanged. |

## An independent reading of the replaced tests

A model-labelled reviewer read every deleted line of the tests and mutants since 05db98d2. No mutant and no passing test was gone, but seven checks had lost something. Each now has it back.

| check | what it had lost | repair |
| --- | --- | --- |
| `TestOrderedCandidatesAreCompleteBeyondOnePass` | A new scan took enough records that the sort no longer truncated. | More records. |
| `TestOrderedPageReadsFewPostings` | Its bound on the seeks of an unordered page. | `TestUnorderedPageReadsFewPostings`. |
| The mutant `client-waits-for-lost-timestamp` | It removed two defences, so neither was shown alone. | One edit again. The test checks a response's generation, and a table checks the client. |
| The mutant `equal-counters-allow-discard` | The same. | One edit again. |
| The mutant `split-in-outage-pins-no-base` | The same. | `TestNeededBaseWaitsForDestination` has the single edit. |
| `TestSessionRenewedByOperationsSurvivesElection` | The case with one `Renew`. | Restored. |
| The test of a copy that fills the disk | The error of the real `AddReplica`. | `TestSetAsideOnFullDiskLeavesNoCopy`. |

After that reading, `TestLateCallBlamesShard` got fixed placement also in the strict mode. Its set-up now holds a link for long enough that a detour bypasses it, and the call is then not late.
