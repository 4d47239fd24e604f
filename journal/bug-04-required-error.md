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
