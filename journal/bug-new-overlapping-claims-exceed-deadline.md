# `Hold` and `Amend` never accepted berth requests that `Book` accepted

**Found by** the model-labelled connectors tester.

**Symptom.** With nine requests for the same nine windows, eight of them 80 ms away, `Hold` retried until its timeout and `Amend` gave `expired`.

**Cause.** Overlapping requests run in turn, and each tried every window that the earlier ones had taken. The [earlier fix](bug-new-skips-exceed-deadline.md) let claims outlast
the deadline only with `skipLocked`.

**Fix.** The client renews every hold during its call. An amendment is long-running if a request has several choices. An overlapping request tries only one of the windows
that its booking has taken, so equal requests take linear time.

**Twin.** One request behind 15 taken choices, 120 ms away, failed in `Book` too. A fallback of more than three choices on several shards is now a long-running call.

**Cost.** Such a fallback takes a second round. A long-running call does not prepare with its reply, so that fallback and such an amendment take a separate round to prepare.
A request's timeout, and the deadline of an application's ordinary call around it, still bound the sum of the steps.

**Tests.** `TestOverlappingClaimsExceedDeadlineInHold`, `TestOverlappingClaimsExceedDeadlineInAmendment` and `TestTakenChoicesExceedDeadline` in `freight`.
