# One connection without a token caused elections

**Found by** the model-labelled tester of the limits.

**Symptom.** One HTTP/2 connection kept 3,500 requests for `/readyz` open. The node's loop stalled, and 200 of 200 renewed holds were lost.

**Cause.** Each request called `Engine.GetStatus` two or three times. That takes the engine's mutex and each executor's, so the loop queued behind thousands of handlers.

**Fix.** Readiness, the gRPC health check, the metrics, the event log and `GetNodeStatus` go through `limit.SharedRead`. One read runs at a time, all callers that arrived before it share its result,
and the next waits for 19 times its duration, or at most 100 ms. A query string that ends with `/Renew` no longer takes the renewals' reserve.

**Option not taken.** A cached status is simpler, but a rolling restart that asks right after a fault would get the readiness from before it.

[A later fix](bug-133-viewer-and-foreign-rights.md) covers viewers, and the other leads of the same check.

**Tests.** `TestReadinessProbesShareOneWaitForTheEngine`, `TestSharedReadBoundsItsShareOfTime` and `TestFullBudgetRefusesHTTPRenewal`.
