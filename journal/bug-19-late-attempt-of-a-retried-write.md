# A late first attempt of a retried `Put` overwrote later writes

**Found by** the model-labelled clients tester and the model-labelled history tester.

**How it showed.** Under a gRPC retry policy, a client sent `Put(10)`, `Add(-3)` and `Commit`, and all three succeeded. The first attempt of the `Put` was delayed
and arrived after the `Add`, so 10 was committed. A late `Delete` removed a later `Put` in the same way.

**Cause.** The service counted `Put` and `Delete` as repeatable. They are idempotent only if no other write comes between the attempts, and the first attempt has no mark.

**Fix.** A marked retry of an operation on a handle aborts that handle, unless it is one of `Get`, `ReadRange`, `Commit`, `Abort` and `GetOutcome`. A method that is added
later is therefore refused by default. The decision moved to an interceptor, ahead of all validation.

**Twins.** The old check came after authorization and after the lookup of the key's site. A node that lacked the procedure or did not know an added site gave a definite error
for an operation that another node had run, and left the handle open. The same change fixes that. A late `Get` only takes a lock. Freight's writing methods have IDs.

**Not chosen.** A sequence number would let the retry succeed, but existing clients send none.

**Cost.** A retried `Put` or `Delete` now costs its transaction or subtransaction another attempt.

**Test.** `TestLateAttemptOverwritesLaterWrite`, with its mutant. `TestTransportRetryRunsTwice` expected the wrong behaviour in its set-up, and now sends that `Put` without a loss.
