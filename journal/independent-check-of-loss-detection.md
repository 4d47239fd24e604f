# An independent check of changed tests, the benchmark's verdicts and the detection of losses

**Problem.** Several tests were changed, and three fixes landed, without a second reader. A model-labelled tester who wrote none of them
asked of each whether it is as strict as what it replaced, and whether the fix is right. All runs had 4 shared cores.

## Changed tests and late fixes

| subject | verdict | action |
| --- | --- | --- |
| `TestSlowFollowerDelaysNoCommit` measures 60 s instead of 4 s | Weaker. Its p99 ignores 30 commits, so a late reaction to the fault passes. The change had a reason: in 12 seeds, the p99 of 4 s ranged from 47 to 72 ms. | It also bounds the mean of 15 runs of 4 s. One run of 4 s at 750 commits a second was tried first, and failed 2 of 8 seeds by noise. |
| Twelve relay tests, replaced by those of the selector | Weaker. No successor had a withdrawal or a restart beside two other faults, or counted the frames of the reverse direction. The test that idle relays send no probes has no successor, because paths are now measured all the time. | A new test withdraws, stops and restarts a relay in 65 combinations of a failed relay and a cut link. None loses a frame. |
| The set-up of `TestLeadershipReturnsHomeOnlyAfterTheOpenHolds` | As strict, by reading. It still fails unless the hold began at the temporary leader. | None |
| The origin of the fence clocks in the hazard tests | Weaker in one case. The origin comes from the clocks under test, so it absorbs a lead that they have from the start. | A negative origin fails. |
| The deleted `TestTwicePausedLeaderConfirmsNoTopology` | `TestOldDiskSeesCreationBesideDeposedLeader` has the same pauses, and checks the harm itself. | None |
| A loaded replica reports its stored blank state | Right, by reading. The state ends in the first tick before the replica's recovery advances, and until then it errs towards a refusal. | None |
| A step of `recover` reads the state again after a join | Right | A test now forces the race, and catches a mutant. |
| Lateness omits the windows of a catch-up | **Incomplete.** No broken connection reports a dead peer behind relays, so its lane stayed full, and the sender's lateness froze until that peer returned. Placement then used a stale value. | Only a lane with an acknowledgement in the last second counts. Shown by a test of the link, and not on processes. |

## The benchmark's verdicts

`site-outage` printed "required column met" beside requests of over 2 s. Each scenario was compared with its target.

| scenario | fault in the verdict |
| --- | --- |
| `site-outage` | It lacked the limits on failed bookings and on the slowest request, in both columns. They now cover the whole measured period. |
| `long-bookings` | It lacked the limit of 3% of the bytes. |
| `clock-skew` | Its goal for the last lock was the 0.5 s of a plain crash, instead of 1 s. |
| all | A void run could meet a column. |
| all | A recovery needed to last only 2 s, so a collapse from the third second on counted as a recovery in 0 s. The ratio must now also hold in sum over the rest of the period. Requiring it of every window would let noise decide at 99%. |

Three scenarios still test less than their targets. `long-bookings` replaces no hold, and adds no overload or election. `idle` judges only the median booking, and no repeat or quote.
`slow-node` counts a refusal only if the retries fail too.

## Marks in the log

The promise is that every partly installed transaction is reported. The simulator's own disasters had reached the old fault in 1 of 1,431 seeds, so a sweep aims at it:
`TestRollbackLeavesNoUnreportedPartialTransaction`. Nodes commit while they reach few others, and then return on old or empty disks. Seeds add nested calls, handovers, pauses, a power loss of all nodes,
checkpoints after every entry, relays, late starts, a forced recovery, a second rollback and splits. A loss in a group that kept two disks fails the test, and so does a second alarm after a restart.

| build | seeds | with an unreported partial transaction or a false alarm |
| --- | --- | --- |
| Before the marks, first version of the sweep | 100 | 27 |
| A draft of the marks, the same version | 620 | 0 |
| The marks, with empty disks, handovers and a second rollback | 120 | 0 |
| Amplified: every cluster above 4 nodes counts as large, forwards its queries and has one fixed witness | 60, and 23 with splits | 0 |
| With splits | 60 | 0 |
| With splits and hop batches, and relays in every seed | 75 | 0 |

On 6 or 12 real processes, a leader was cut off from all but one follower under load, and both then restarted on old copies of their directories.

| build | runs | result |
| --- | --- | --- |
| Before the marks | 3 | Each left 7 to 12 partial bookings, and no alarm. |
| With the marks; some with a kill of all nodes, frequent checkpoints or relays | 14 | 11 reported a loss, and each partial booking was in a gap. The other 3 had no partial or lost booking. |
| The same with one old disk | 3 | No alarm and no loss |
| Directories of 412e638 (3 runs) and of b7c16c1d (2), stopped under load | 5 | Each upgraded in one full stop, with every acknowledged booking. |

**Found by reading: a lost term repeated transaction IDs.** A new coordinator began transactions one round trip before its leadership had a mark. After a rollback in that interval, another leader won the same term
and reused an ID. A shard then installed a write of the first transaction, which had never committed, and no loss was reported. A script of the simulator showed it, and reported the loss without the trigger.
A coordinator now serves only once its term has a mark. The sweep never reached this interval, and neither did eight attempts on real processes.

Two alarms were faults of the sweep. It named its records by transaction ID, which a wholly lost term may repeat, and its sequential reads timed out after a split.

## Other checks

- All 133 regression scripts of earlier bugs pass on the build with the marks. Their copies needed `bootstrap` and `--lost`, and two nodes on each side of a recovery. One lost its step with `declare-current`, and one empties the store
  because it no longer finds the table to damage. One missed its timing in the set-up, and passed when repeated.
- Only 97 fresh seeds of the simulator ran, and none failed. The host withheld about half of the cores' time. Four seeds exceeded the simulator's minute beside other jobs, and passed when replayed.
- Two splits in a row ran on 5 real processes beside 20 renewed holds, bookings and quotes, in all three variants. The source's leader was killed or cut off right after each cut. No booking or quote was wrong.
  One of three runs with kills aborted 4 holds. That did not recur, and its cause is unknown. One run with kills and no split aborted none.
- The refusal of an overtaken extension round and the cluster's tokens were only read.

**Not checked:** restores on the new build beyond the scripts and the simulator, damaged logs beside a rollback, and clusters above 28 nodes.
