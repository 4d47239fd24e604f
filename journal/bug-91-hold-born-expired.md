# A `Hold` that had waited expired before its first `KeepAlive`

**Found by** the model-labelled freight tester.

**Symptom.** A `Hold` waited 2.3 s for locks and answered `HELD`. One second later it had expired.

**Cause.** A request renews its transaction when it arrives. Nobody else could renew, because the client had no `holdId` yet.

**Fix.** `Hold` renews once before it answers. If that fails, the attempt has failed.

**Rejected, by reasoning.** A renewal at each response of the engine would prolong the locks of a client that vanished during its call.

**Twins.** Any other session's client has its handle from `Begin`, and can renew during a call.

**Cost.** One more request to the coordinator, which is normally on the same site.

**Test.** `TestHoldThatWaitedHasWholeDeadline` in `freight`.
