# A cancelled call hid the required failure of an alternative

**Found by** a model-labelled review, and reproduced on whole engines in the deterministic harness.

**Symptom.** A called procedure ran `CallFirst`, and one alternative saw a required operation fail. The root cancelled the call before any had won, and committed.

**Cause.** The failure stayed with its alternative until the selector ended, and the revoked call had no reply to carry it then.

**Fix.** A call reports one of three states to its caller: met, undecided or failed (`activity/requiredreport.go`). Code gets a result only when its callers have the current one. A call that ends undecided without a reply counts as failed.

**Rejected, by reasoning.** A report without a retraction: the cancellation of a call whose selector had a winner would then prevent the commit.

**Twin.** `RunChild` returned the timeout of a child with a required operation before the acknowledgement. It now waits too (`TestRunChildErrorPrecedesAcknowledgement`).

**Cost.** One byte in a message of cluster version 6. A round trip to the root after such a failure, and another after the winner.

**Tests.** `TestCanceledCallHidesFailedAlternative` and `TestFailedAlternativeOutlastsWinner`, each with a mutant.

**A refuted lead of the same review.** A shard whose only write was undone still votes after a crash or a handover (`TestNewLeaderForgetsUndoneWrite`).
