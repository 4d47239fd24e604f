# A committed transaction was reported as aborted after a restore or a recovery

**Found by** the model-labelled clients and recovery testers. `GetOutcome`, `Abort` and `Commit` all said aborted while the record existed.

**Cause.** An abort is not logged, so a leader took every absent ID for aborted. It knew neither which cluster had issued the handle nor that its own log had
lost decisions.

**Fix.** 24 bits of a handle's secret are a checksum of the cluster's instance, and a handle without it has an unknown outcome. So has an absent transaction of
a term before the last accepted loss. A field for the instance was rejected, because it changes the client stream and every stored hold ID. An offset in the
sequence number would lengthen each message.

**Tests.** `TestForeignHandleCountsAsAborted` and `TestLostDecisionCountsAsAborted` fail with their mutants.

**Cost.** A token has 86 random bits in place of 128, of which 40 guard the lookup of an outcome. One foreign handle in 16 million passes the checksum. Handles
of earlier releases have none, so the check starts with cluster version 5, and an aborted one from before the upgrade is then unknown.

## A handle without a checksum counted as the cluster's own

**Cause.** At cluster version 4, a handle of 9e281f6 from the source of a backup has the same form as one that the restored cluster issued before its upgrade. A leader presumed both aborted, unless the
[checksum of the transaction ID](bug-58-other-token-learns-abort.md) was required in their term. That checksum also omitted the instance, so it did not help if the 24 bits collided.

**Fix.** No abort is presumed for a handle without the instance's checksum, at any version. The checksum of the ID covers the instance, which gives 40 bits.

**Cost.** During a rolling upgrade from version 4, an interactive transaction that the restart of its coordinator ends can get `outcome_unknown` in place of `aborted`, and `RunTransaction` then does not retry it.
A commit is still reported as one.

**Tests.** `TestForeignHandleOfEarlierRelease` on a stored fixture, and with mutants `TestForeignHandleBeforeFinalizedUpgrade` and `TestForeignChecksumCollides`.

**Still open** (`foreign-handle-counts-as-own`). One foreign handle in 16 million passes the 24 bits. It gets `not_found`, or is reported as aborted if a leader of version 5 or 6 served its term, because
that leader's handles have nothing else to check. Presuming no abort in those terms was rejected by reasoning: every rolling upgrade would have the cost above. `TestCollidingHandleOfEarlierRelease` is the expected failure.

## A restored commit got `not_found`

**Found by** the model-labelled tester of the membership fixes, for 27 of 27 holds on real processes at cluster version 4. That code says that nothing changed.

**Cause.** `refuseHandle` answered `outcome_unknown` only from version 5. `TestForeignHandleBeforeFinalizedUpgrade` compared only the outcome, which is unknown for every error.

**Fix.** A refused handle without the instance's checksum gets `outcome_unknown` at every version, also if its ID is that of a local transaction. A twin at every version: the gateway answered `not_found` if the
handle's coordinator was none in the restored cluster. That was seen only in simulated time.

**Cost.** At version 4, another token that presents a handle of 9e281f6 gets `outcome_unknown` in place of `not_found`, as it does after the upgrade. So does an invented handle.

**Tests.** That test now requires the code. It and `TestForeignHandleNamesNoCoordinator` fail without their fixes.

**Unreleased builds.** The model-labelled tester of this fix upgraded from d51f66b, which marks its terms alike but has the earlier ID checksum. That build's handles then got `not_found`, also one of a commit that was no longer retained.
No release has that checksum, and handles of 9e281f6, ed2b799 and 57c3b73 got correct answers in the same runs, so the code is unchanged.

## `AbortHold` and `CommitHold` of a restored hold ran into their timeouts

**Found by** a model-labelled tester, as a lead. On real processes, `AbortHold` took 1 s and `CommitHold` 10 s in each of 3 requests without a timeout, and both ended with `outcome_unknown` and "context deadline exceeded".

**Cause.** `Session.sendUntilDecided` repeats a commit or an abort after every `outcome_unknown`. It could not tell a lost response from the coordinator's refusal of a foreign handle.

**Fix.** From cluster version 5, that refusal has the reason `unknown_handle`, which ends the repeats. At version 4 they go on, because a deposed leader may refuse a handle that its successor knows. The TypeScript client still repeats such a commit for its 10 s, and then gives the same answer.

**Test.** `TestSession/foreign_handle` fails without the fix.
