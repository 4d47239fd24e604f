# Do the hazard tests detect anything?

A test that says "A never sees x != y" passes just as well when its interleaving did not happen. The
starting design lists 63 hazards, and a passing test for each proves nothing until it is seen to fail.

## How a clause is removed

| option | result |
| --- | --- |
| A flag or build tag per clause | Rejected: it puts 63 unsafe branches in the engine. |
| Generic mutation (negate each condition) | Not built. Many clauses are an order of steps or an absent shortcut, which no operator produces. |
| Text edits, applied with `go test -overlay` | Chosen. 63 mutants took 57 s on 4 cores. |

Text edits decay. In the first quarter of an hour, optimizations of the engine broke 7 of them: 5 anchors
disappeared, 1 edit no longer parsed and 1 no longer compiled. `go test ./tools/mutate` finds the first two
kinds in 0.05 s. Only the full run finds the third, so CI has both.

A failing test is not enough either, since a mutant can break the setup. The tool accepts only the test's
own assertion, and prints its message. The messages were read against the hazards.

## How an interleaving is forced

The tests use whole engines in the simulator's harness, with one group per node and two more nodes as
followers. A procedure's body only blocks, and the test acts for it. Faults are whole links, not single
messages, because the link layer never delivers a later message without revealing the loss of an earlier
one. All tests take 0.3 s.

Writer B uses `NoWait` unless a test wants a revocation. A waiting writer makes the shard ask about the
holder, and the resulting revocation would fence the orphan in place of the clause under test.

The first run caught 61 of 63. Both survivors were weak tests:

- `activity-survives-reelection`: the root noticed the failover and quiesced the reader, which the mutant
  had left alive. The test now holds that link.
- `revocation-delta-lost`: the test reset Y's connections to its followers as well as to the writer. The
  probable effect is an election, after which Y refuses the delayed call. It now resets only the writer's.

`escrow-or-sibling-deadlock` names two mechanisms, so the sibling half became a 64th test and mutant.

No test failed on the unchanged engine. To see whether the results depend on the harness's seed, the tests
ran on 100 other seeds, and all passed; on 3 other seeds the 63 mutants were all caught.

The scripts assume the hybrid variant's timing. Under eager 4 fail and under lazy 6, each on that assumption
(a release bound, or the clock's origin) and none on a view. Only the random simulator covers those variants.

## Hazards that the engine does not have in their first form

| hazard | what is tested |
| --- | --- |
| `late-call-not-refused`, `duplicate-call-after-release` | One comparison of frame numbers prevents both, so they share an edit. |
| `successor-acknowledges-quiesce` | A call is bound to a process, so the successor is the restarted node. |
| `extension-names-running-only` | An acknowledgement cannot overtake a reply to the root. The delayed reply is one level lower. |
| `commit-timestamp-not-below-quiesce` | Write skew would need the fence check on operations removed too. With only the commit check removed, timestamps contradict the serial order. |
| `unprepared-later-write` | A vote covers the transaction, not one activity. The mutant withdraws it on a later write. |
| `snapshot-mixed-with-locks` | A snapshot has no lock state to mix with. The mutant takes a new timestamp for each call. |

## What the random simulator finds alone

Seeds 1 to 200, about 6 minutes on 4 cores for all mutants:

| commit | found | note |
| --- | --- | --- |
| 00e03f6 | 41 of 63 | The tool printed 42. One was a false alarm: the simulator's final read exceeded the fan-out limit. |
| 139532c | 40 of 64 | Two snapshot mutants ran separately, after their anchors were repaired. |
| 208b5b8 | 45 of 76 | With parallel probes and two more kinds of fault. Of the first 64, also 45. It took 47 minutes of CPU. |
| bfc7dc6 | 51 of 85 | After the split into three threads. Of the first 76, 46. The tests caught all 85, and again at 6d5e4e6. |

The first two runs disagree on three mutants (`quiesce-raised-before-release-ack`, `cohort-delta-lost` and
`escrow-undo-drops-observation`), so 200 seeds are a sample and not a limit.

Neither of them found any of the five lease mutants (F4), five of the mutants for long-running calls, or the
loss, eviction or early expiry of a revocation. For these clauses a clean simulator run is weak evidence,
and the scripted tests are the check. The third run found one lease mutant, two for long-running calls and the early expiry.

Two unrelated mutants first failed on the same seed, 148, and the same counter, which suggested a fault of
the engine that any perturbation exposes. That guess was wrong as far as measured: the unchanged engine
passed 400 runs of that seed's configuration with different event timing.

## The split into three threads

The split made the boundary between the loop and each executor a place where F1 and F6 can break, and let a replica's state lag behind its
applied index. None of the 76 mutants touched that code, so nine were added, with eight new tests and one that existed.

- Three of the tests use the scripted harness. Five must act between two steps of one iteration, which the harness cannot, so they are in `internal/engine`.
- The simulator finds five of the nine in 200 seeds. It misses `executor-output-without-clock`, `stale-proposal-after-reelection`,
  `checkpoint-after-failed-apply` and `stale-outbox-reaches-new-incarnation`. Probable causes: an executor's ticks lead the loop by nanoseconds,
  a proposal waits for far less than two elections, no seed has an entry that fails to apply, and a message waits for less than a restart.
- Wrong guess: a checkpoint without `WaitForApply` loses entries. `BeginCheckpoint` drains the queue too, so that mutant needs both edits.
  `WaitForApply` alone keeps a checkpoint from covering an entry that failed.

## New mechanisms mask old tests

Each change to answers, membership, loss and damage was checked against the mutants whose lines it moved. A full run still found nine that were no longer caught.
None of their lines had changed, and every test passed.

| mutants | cause | remedy |
| --- | --- | --- |
| The three of the lease | Any node that heard the deposed leader answered with its successor's progress, which stopped it before the lease mattered. | The test holds the old leader's outgoing frames. |
| `revocation-delta-lost` | Frames with progress marks delivered the revocation from other nodes. | Those links are cut too. |
| `finished-taken-as-accepted`, `extension-prolongs-failed-descendant` | A failure is now reported to known participants at once. | The shard is unknown to the caller, or cut off from it. |
| `no-clock-merge`, `revocation-before-term-entry`, `commit-timestamp-ahead-of-clock` | A new assertion panicked before the anomaly. | The mutant removes the assertion too. |
