# Reliable tests

## A test that depended on the request rate

`TestFullHeapRefusesOnlyNewTransactions` failed under the race detector. We first blamed elections and lengthened the election timeout, and it failed again.
The node's log showed about 40 expiries every 10 s: the test began four transactions of 512 KiB a second and renewed none, so at most 20 MiB of the 128 were live.
Bound to one core under the race detector, the old test failed with the same message. With a deadline of 30 minutes it passed there in 38 s. It is also
stricter, because only its aborts can now free the heap.

We then ran every package that uses real time at a load average of 80 to 120 on 32 cores, and paused its whole process tree for 0.7 s every 1 to 4 s. No test failed.
A pause of all processes is milder than one of a single node, so we also read the tests, and changed these:

| assumption | change |
| --- | --- |
| No unplanned election aborts a hold or adds an attempt. | An election timeout of 1 to 10 s. `dev` got `--tuning` for the TypeScript tests. |
| A body starts within its timeout of 200 or 300 ms. | The call is repeated until it has. |
| A healthy node answers within 300 ms to 1 s. | Failure and I/O timeouts of 1.5 to 3 s, with the same ratio to the slow request. |
| The test's process observes a release within 5 s. | The shard's fence clock measures the bound. |

The race detector at a load average of 100 to 200 then found three failures:

| failure | change |
| --- | --- |
| A call with 8,192 children never finished within its deadline, between 35 elections. | Without `-full`, the limits tests use long-running calls and an election timeout of 1 s. |
| Nodes counted as slow for over two minutes, so the cluster did not settle. | `fixed-placement` in the tests that wait for a settled cluster. The fault scenarios keep the default. |
| A data race in a test's helper, which read what an attempt of a procedure had written. | An atomic pointer. The transport also orders its raw system calls for the detector. |

A backup succeeded although its test had stopped the home node of a shard. The log showed that the node was slow, and had handed the shard over 4 s earlier.
Tests that depend on which node leads now set `StableLeaders`. That makes a failover take 20 s, so the other failover tests set only the new `FixedPlacement`.

## The duration of the checks

The checks ran in sequence, and reached the end of the race detector's step after 965 s. The deployment tests took 332 s of that step, one at a time, and
started last. They mostly wait, so four at a time take 102 s, on an overloaded machine. The consensus seeds run on one thread, so the race detector gets a tenth of them.

These times are from a shared machine with `-race -short`. The race stage now runs five packages with four tests each, instead of four with five.

| package | change | before | after |
| --- | --- | --- | --- |
| `internal/simulation` | The three tests of seeds overlap, and the package starts first. | 205 s | 85 s |
| root | Seven long tests run in parallel, and the restores do not wait for slow nodes. | 335 s | 196 s |
| `internal/bench` | Fixed placement, and no sleep of 1 s in the detector at each process exit. | 199 s | 145 s |

A mutant of the lock table cost 21 s of CPU time, nearly all in the compiler. `GOGC=800` made that 17 s, and compiling without optimization as well 10 s.

## Three seeds

| seed | cause | decision |
| --- | --- | --- |
| 902000052 | `lazy` acknowledged a release after one deadline, as if its locks expired. A shard that only an aborted call had reached still had one. | Only acknowledgements end the wait. If the participants are unknown, every shard is queried. |
| 904701172 | Frames with a delay of 1 s outlived their fault. The leader still heard a crashed voter, and demoted the other one. | Inherent in N3. The simulator waits for delayed frames before that outage, and a node with an uncommitted descriptor is not settled. |
| 903600104 | A restart that a cluster crash had scheduled started the absent node. | The simulator waits for those restarts too. |

Our first fix waited for ever at a leader that was cut off (seed 170361), so a step-down now fails the wait.
A longer wait in `lazy` would only make the first failure rarer. Querying every shard in `hybrid` too would shorten its wait after an aborted
call, but costs a log entry at each shard, so it keeps the release time.

In the second seed the leader and the learner are a majority of the three nodes, so promoting the learner with its own acknowledgement looks safe.
It is not: the cut-off voter and a leader with an old disk could not distinguish that from the learner's death, and would elect a second leader.
No check before the demotion removes the wait either, because the voter may fail just after it. `TestVoterFailsDuringDemotionOfAnother` states the behaviour.

Seed 154834081868251 at 7dfe07c times out on a topology goal, and is not fixed. Its `CheckpointBytes` of 4,096 gives snapshot chunks of 32 bytes.
A learner's transfer advances at about 50 chunks a second until the timeout. Another transfer of that shard has over 8,000 chunks, and the one before had 65.
We have not found what grew the checkpoint.

## Property tests

The tests that use `rapid` drew new seeds in every run of CI, so one commit could pass and then fail. We ran each with 30,000 cases instead of 100, and the slowest with 2,684, without a failure.
`.ci/run` now sets `RAPID_SEED`, to a different value for each run of a package.

## A starved race stage

One run failed six tests of the root package and test/format with timeouts, while their nodes logged slow loop iterations for six minutes. internal/simulation and test/hazards ran beside them, and took
443 s and 562 s, so the machine was slow for tests in simulated time too. Its host withheld about a fifth of the CPU time just afterwards; we have no figure for the run itself.
Those two packages now have their race run in the stage of the deterministic ones, the race stage runs four packages at once instead of five, and `TestCommitGuardKeepsFailuresConsecutive` runs alone again.
No test's limit, workload or assertion has changed.

## The race detector on a virtual machine

One run of `.ci/run` took 69 minutes on a busy host, and its first test stage took 21 minutes on ours. We had blamed the host alone. But three test processes with the race detector
spent much of their time in the kernel, and the machine had counted 62 million TLB shootdowns. The detector remaps its shadow memory when it runs out of slots for goroutines, and each
remapping waits for every virtual processor that the process uses, also for those that the host has preempted.

| `-race -short`, 25 to 60% steal time | threads | user s | system s |
| --- | --- | --- | --- |
| `internal/simulation`, unfinished after 11 minutes | 32 | 1,005 | 1,418 |
| `loadbench`, the same | 32 | 669 | 571 |
| `test/hazards`, the same | 32 | 427 | 276 |
| `loadbench`, its first 3 minutes | 1 | 153 | 8 |
| `test/hazards`, its first 3 minutes | 1 | 152 | 5 |

Each row is one run. The deterministic tests with the detector now use two threads a process, and those three packages run as four processes. Six of the eight cases of
`TestCheckDistinguishesMetFromMissed`, which together needed over nine minutes of CPU time with the detector, now run only without it.
The build stage also compiles the tests once, because five jobs that started together each compiled the same packages.

## Two set-ups that a starved machine broke

At about 50% steal time, three split tests lost their first holds with "was not renewed". The product was right: the tests opened 48 holds before their first renewal.
They now renew after each. The one format test in real time lost its snapshot to an election, and now has an election timeout of 10 s; the others keep the default timers.
`TestTransactionsAtTheirLimits` failed once on the slow host, and its output was cut. It did not fail here with a seventh of one core, but one case took 114 of its 180 s with the race detector on one core.
