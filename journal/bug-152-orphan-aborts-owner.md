# An orphan's required operation aborted its owner, and an unsent `Commit` ended a renewal

**Found by** a model-labelled check of the Go library.

**The orphan.** An owner aborted a child and continued. A late service below that child called a required `Add`, and the owner's commit aborted. A `Cancel` of a child that waited in such an `Add` did the same, although a procedure survives it.

The engine ignores the required operation of an activity that has ended, but the session had no such rule. It now ignores one if it or an ancestor was aborted or cancelled, other than after its own failure or a timeout.
A resumed session may not know that, so the coordinator says so in its answer to an operation, and ignores an orphan's abort of the top-level transaction.

Ignoring that abort for every aborted handle would be wrong. A service that loses a result first aborts its own handle, and its required failure must still count. Its request therefore says whether it may have done so.
A subtransaction's context now ends after its abort is answered, because the coordinator counts a cancellation that arrives first as a failure. If code cancels that context by itself, the operation can still count, which only aborts.

**The renewal.** A `Commit` with an ended context sent nothing and left the session open, but removed it from the renewer. Now only an outcome, known or unknown, does that.

**Cost.** One more value of `Outcome` and one more argument of an abort, which earlier clients ignore. A subtransaction's context ends one round trip later.

**Tests.** `TestLateServiceAbortsOwner`, `TestInterruptedRequirementAbortsSession` and `TestUnsentCommitStopsRenewal`. `TestOwnAbortHidesRequiredFailure` guards the other direction.
