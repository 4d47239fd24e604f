# An operation could run at a leader that had handed over

**Found by** the model-labelled audit, by reading. It was not seen on real processes.

**Cause.** A handover between the start of a deferred call and its queued body left the operation running against the old leader. A sequence had the check.

**Fix.** The call is refused, and its caller sends it again.

**Tests.** `TestHandoverRefusesOperationThatHasNotRun` forces that order.
