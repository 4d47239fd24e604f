# A transaction committed after its required operation had failed

**Found by** the model-labelled nesting tester. A required `Add` timed out, or met a byte string. The procedure relied on `Required`, and its order committed
without the debit.

**Cause.** Only a shard set the flag, and only for the results that a sequence survives.

**Fix.** Three places record a failure: the hosting shard for any error, the caller for a call of an operation or sequence that fails for any cause, and the
library for an error that never reaches the engine. A reply without a participant had no place for the flag, and now names its own shard. A session keeps the
flag itself. A resumed one aborts, because the process that commits would not know.

**Tests.** `TestRequiredErrorAllowsCommit` has four hosts, two kinds of operation and four failures. It and `TestRequiredErrorOfResumedSession` fail at 9e281f6.

**Boundary.** An operation that is interrupted because its child is cancelled, or because its remote activity is lost or expires, does not prevent the parent's
commit: the parent knows that the whole child is undone, and a lost activity can report nothing. The timeout of a local child does prevent it.

## A cancelled call hid the failure

**Cause.** Only the reply carried the failure, and a call that is revoked or lost has none.

**Fix.** A called procedure gets the error only after the root has acknowledged it (`activity/requiredreport.go`). The report passes through each caller, so an alternative keeps
its own failure. The results of calls and batches wait likewise. A failure that no code has seen still counts as an interrupted operation.

**Cost.** Two messages of cluster version 6, and one round trip to the root after the first required failure in a called procedure. Earlier cluster versions keep the bug, as the expected failure `required-failure-lost-before-finalize`.
Their nodes have no message that a running callee could wait for. By reasoning, a root could only refuse every commit after a cancelled or lost call, which breaks P36 and P38 during each upgrade.

**Tests.** `TestCommitAfterRequiredFailureInCanceledCall` and `TestRequiredErrorPrecedesAcknowledgement`, each with a mutant.

## A shared handle hid the failure

See [the required error of a shared handle](bug-new-required-error-of-shared-handle.md).
