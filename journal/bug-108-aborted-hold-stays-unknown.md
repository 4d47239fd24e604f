# `CommitHold` of an aborted hold answered `outcome_unknown` at every repeat

**Found by** a model-labelled check of recorded requests. After a pause of the hold's coordinator, all 90 repeats in 30 s got that answer.

**Cause.** The abort's cause was the leader's step-down, with the code `unavailable`. `CommitHold` passed the code on without the outcome, and the freight service turns `unavailable` into an unknown outcome.

**Fix.** Once the coordinator has reported the abort, `CommitHold` returns `aborted`, or `expired`, for every cause. It uses the conversion of [B104](bug-104-abort-cause-answers-other-record.md).
A commit whose recorded failure has the code `outcome_unknown`, which a procedure can return, gets `aborted` from the coordinator for the same reason.

Changing the code of every such `Commit` was not built. That method already reports the outcome beside the code, and the code tells a client of a lost node.

**Cost.** None.

**Test.** `TestAbortedHoldAsksForRepeat`.
