# An orphan's required operation aborted its owner, and an unsent `Commit` ended a renewal

**Found by** a model-labelled check of the Go library.

**The orphan.** An owner aborted a child and continued. A late service below that child called a required `Add`, and the owner's commit aborted. A `Cancel` of a child that waited in such an `Add` did the same, although a procedure survives it.

The engine ignores the required operation of an activity that has ended, but the session had no such rule. It now ignores one if it or an ancestor was aborted or cancelled, other than after its own failure or a timeout.
A resumed session may not know that, so the coordinator says so in its answer to an operation, and ignores an orphan's abort of the top-level transaction.

Ignoring that abort for every aborted handle would be wrong. A service that loses a result first aborts its own handle, and its required failure must still count. Its request therefore says whether it may have done so.
A subtransaction's context now ends after its abort is answered, because the coordinator counts a cancellation that arrives first as a failure. If code cancels that context by itself, the operation can still count, which only aborts.

The first version had two faults, which more cases of the test showed. A `Wait` that timed out passed for a cancellation, so the transaction committed without the required write in 20 of 20 runs. Such an abort now tells the coordinator
that it follows a timeout, and the engine's own rule counts the operation before the abort is answered. Also, a child that learned of its abort from an operation sent no `Abort`, and so did not wait for its calls to be quiesced.
Its parent's commit was then refused in 4 of 20 runs.

**A regression,** found by a model-labelled tester. The coordinator took every ended subtransaction for an orphan. A JSON child's `timeoutMs` interrupted a service's required debit, and the credit committed alone in 3 of 3 runs.
The default is now the opposite: the coordinator reports an orphan, and ignores its abort of the transaction, only if a client has aborted or cancelled it or an ancestor, other than after a timeout.
The child's timeout also has the reason `deadline_exceeded`, so the engine counts the operation before it answers. The reason alone would have left every other cause unsafe (`TestChildTimeoutHidesRequiredFailure`).

The same tester's orphan learned of its abort from a `Cancel`, took that for its own failure, and aborted its owner. That answer now reports the orphan too (`TestFailedRequestOfOrphanAbortsOwner`).
A timeout inside a called procedure was [fixed later](bug-timeout-hides-required-operation.md).

**The guess was replaced.** After a refused `Commit` the orphan still aborted its owner. The client took any earlier failure for a sign that it might have aborted the handle itself, and each patch exempted one more failure.
A `Commit` after an unread error would have needed another: that session does send an abort, after its owner's. Now a resumed session has a random holder ID, and sends it with both aborts. The coordinator keeps the ID of the abort that ended the handle,
so it knows whose that was. The client's guess and its second kind of top-level abort are gone.

**The renewal.** A `Commit` with an ended context sent nothing and left the session open, but removed it from the renewer. Now only an outcome, known or unknown, does that.

**Cost.** One more value of `Outcome`, and up to 16 bytes in an abort. A subtransaction's context ends one round trip later.

**Tests.** `TestLateServiceAbortsOwner`, `TestInterruptedRequirementAbortsSession` and `TestUnsentCommitStopsRenewal`. `TestOwnAbortHidesRequiredFailure` guards the other direction.
