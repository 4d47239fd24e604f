# A confirmation inside an open transaction committed after the deadline

**Found by** the model-labelled freight tester.

**Symptom.** A session called `freight.v1.confirm` in time, and committed 8 s after the deadline.

**Cause.** The time was compared at the call, and nothing bounded the enclosing transaction.

**Fix.** `Tx.SetCommitDeadline`. The deadline travels as an event, so it reaches the root exactly if the confirmation's write does. The root reads cluster time after the last vote, and aborts with `expired`
unless the whole interval precedes it (`activity/commitdeadline.go`).

**Twins.** A one-shot procedure could wait after confirming, and a session could call the binary `freight.confirm`. Every confirmation that is not itself a one-shot root therefore sets the deadline.

**Rejected, by reasoning.** Shortening the transaction's timeout: that runs on the fence clock, so a slow clock would commit late.

**Cost.** A composed confirmation takes one more round trip to the booking, and its commit one more reading. One in a procedure at a shard is `unavailable` until the upgrade is finalized.
Like any lock, that of an open transaction still delays the expiry until it ends.

**Tests.** `TestCommitAfterDeadline` in `test/hazards`, and `TestOpenTransactionPostponesConfirmation` in `freight`.
