# A committed booking could never be cancelled, amended or expired

**Found by** the model-labelled connectors tester.

**Symptom.** A booking whose 32 berth requests had taken a fallback 80 ms away committed. Each `Cancel` and `Amend` then ended with `expired`, and as a reservation it was never refunded.

**Cause.** `Book` runs its fallbacks in parallel calls. Their releases were operations of one call for each shard, which ran them in turn within one deadline.

**Fix.** The release of a request with several choices ends its call, so those releases run in parallel. Records and messages are unchanged, so stored bookings end too.

**Twins.** At a site with several shards, the fallback record is remote even if the first choice was taken; the same change covers that. An expiry scheduled the timers of up to 1,001
overflowing refunds in turn, and now does so in parallel.

**Rejected, by reasoning.** Long-running calls: a request's timeout and a timer's 30 s would still bound the sum, and an application's ordinary call cannot start one.

**Cost.** One call for each berth request with several choices, in place of one for each shard.

**Tests.** `TestReleasesExceedDeadline` and `TestDeferredRefundsExceedDeadline` in `freight`.
