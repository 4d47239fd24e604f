# Package structure

## Problem

A review of commit 412e638 found a sound architecture that was hard to enter. The root directory mixed the public API with the implementation of retention and
with most of the library's tests. `consensus` was one package whose parts could be tested only through a whole cluster. A replica's state was a set of
booleans, assigned in five files. Network code stood inside `engine`, and three packages had names that said nothing of their jobs.

The condition for every step was unchanged behaviour.

## What moved

| | before (a69ec0f1) | after |
| --- | --- | --- |
| Root: source, test and mutant files | 44, 46, 16 | 43, 9, 1 |
| Root: lines of retention | 1,106 | 332, of which 170 bind `internal/builtin/retention` (1,054) |
| Tests, examples and benchmarks of the library | 140 in one package | the same 140 names, in the root and seven packages of `test/library` |
| Lines of `consensus` itself | 6,744 | 6,393 |
| Subpackages of `consensus`, and those with tests | 2, 1 | 7, 6 |
| Methods of `consensus.group` and `Host` | 232, 114 | 232, 111 |
| Go lines above 160 and 200 columns, just before and after the wrapping | 350, 6 | 236, 1 |

- `internal/network` has `link`, `relay`, `route`, `peers`, `hopbatch`, `retransmit`, `pairtimer`, `siteplan` and `transport`.
- The packages `progress`, `host` and `hosting` are `lossdetection`, `procedurebinding` and `nodeapi`. `shard.Residency` is `ActivityRegistration`, and `shard.origin` is `coordinatorState`.
- `consensus` gained `directory`, `entrylog`, `liveness`, `recovery` and `session`. Their own tests cover 96 to 100% of their statements, each in under 20 ms.
- `test/processtest` has the helpers that `test/cluster`, `test/deployment` and `test/faults` had repeated.

## Decisions

**Retention.** Its procedures need `Tx` and `Procedure`, and `Client.FreeFinished` needs its driver, so either import would close a cycle.

| option | result |
| --- | --- |
| The new package imports the root, and the node registers it | The driver stays in the root. Declaring a built-in procedure needs a generic private function, which no hook can pass. |
| Aliases of internal types in the root | The documentation of `Candidate` and `RetentionRule` would have no fields. |
| An interface `retention.Transaction`, and a binding in the root | Chosen. It adds 280 lines, and copies at most 1,000 candidates for each callback. The compiler checks the conversions of the three repeated structs. |

**Replica state.** `directory.ReplicaState` replaces two booleans and the nil test of a pointer: absent, attached, disputed, or due to be set aside. `Entry.ApplyEvent` is
its transition function, and a test lists all 20 transitions. The stored bytes are the same. The recovery has its own four phases, in place of two booleans and a position
that was compared with 0. A skipped phase now panics; each start of Raft was read to confirm that none can occur.

One enum for everything was the first plan, and is wrong. A replica's generation may be unknown, its demotion unchecked and its log damaged, each whether or not it is disputed, so
those stay fields. The states of `lossdetection.Guard` belong to one leadership, not to the replica.

## Evidence

- **Same execution.** `simulation.Result.Hash` covers the time of every event and the bytes of every frame. Seeds 1 to 300 have the same hashes before and after the division of
  `consensus`. That run also found two failing seeds, which had failed before any move: see [reported gaps](reported-gaps.md#the-copy-of-a-split).
- **Mutants.** Those of the library (56), of the files that edit `consensus` (189), and of the other moved or renamed code (147) are caught. One needed a second edit: with the enum, a replica can no longer be due to
  be set aside and attached, so deleting one call did not restore its hazard.
- **Speed.** `BenchmarkReplicateEntry/bytes=1024` has 171 allocations before and after. On a machine with a load of about 50, three pairs that always ran the old code first were 1 to 15% slower afterwards.
  Twelve pairs in alternating order took 2.53 to 2.94 s of user time before and 2.45 to 2.94 s after, with medians of 2.71 and 2.79 s. That does not resolve a difference of a few percent. Bookings were not measured.
- **Wrapping** changed only white space, trailing commas and comment markers, by a comparison of each file without those characters.

## What stays, and why

- **The methods of `group`.** Admission, suspension, repair and snapshots each read the Raft node, the log and the members. As packages they would need an interface as wide as `group`.
  So the state and the pure rules moved, and the steps that send, write or stop Raft did not.
- **Four records of a peer's last message.** `link` dates any frame by the local clock. `health` uses its own time, which accounts for the gaps of the loop. `lossdetection` dates a peer from its first
  appearance, so that a new peer is not absent. `consensus` dates acknowledgements for each group, by a time that counts a pause only in part. One record would change when elections and absences begin.
- **No `storage/migration`.** `pebblestore/upgrade.go` has methods of the open store, `lossless/earlier.go` uses that package's private decoders, and `freight/spelling.go` belongs to an application on the public API.
- **Four ways to start a cluster in tests.** The suites run the built binary, the output of `init`, the test binary, and nodes in virtual time. Those differences are what each one tests.
- **`wire.Reader.GetByte`** is one of ten `Get` methods that mirror `Put` methods, so renaming it alone would break the pattern.
- **The remaining long lines** are in packages that other changes had open, or have no good place for a break.
- `transport/meshbench` had already been deleted.
