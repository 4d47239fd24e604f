# A coordinator that was added after a recovery invalidated the earlier feed cursors

**Found by** a model-labelled tester of the operator's tools, on real processes.

**Symptom.** After a `recover --apply` that lost nothing, `add-site` or `add-coordinator` made every cursor from before the recovery `cursor_invalid`. Adding a site is the usual step after losing one.

**Cause.** A new coordinator logs its generation's start as timestamp 0, which looks like a log that the recovery has cut back to nothing. It also knows no generation between the first and its own.

**Fix.** An added coordinator accepts every cursor until its descriptor shows a recovery that may have lost its commits. The initial coordinators, which every reader asks, still refuse a foreign generation.
Logging a start of "never" for a new coordinator would also cover a later lossy recovery of it, but not the coordinators that are already stored.

**What remains.** After such a later recovery, a cursor from before the coordinator's own generation is refused, even if the lost commits are all after it. That is two recoveries ago, and an error.

**Tests.** `TestAddedCoordinatorInvalidatesCursor` failed before. `TestCursorPassesCommitsOfAddedCoordinator` and its mutant keep the refusal that is needed.
