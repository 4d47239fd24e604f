# A `Hold` behind another ran to its timeout

**Found by** the model-labelled freight tester.

**Symptom.** A `Hold` that needed the slots and the window of an open hold answered `canceled` after 10 s, not `conflict`. With a single choice its conflict named no record.

**Cause.** A required operation's conflict is the result of one step, so the sequence went on and waited half a deadline again. The attempt then ended as `expired`, which `Hold` retries without a bound.
Separately, freight preferred the error of a withdrawn operation to the conflict that had caused it.

**Fix.** After a required failure, the waits of a sequence share the timeout of its first one. `selectError` prefers the conflict that names a record.

**Rejected, by reasoning.** Withdrawing every wait after a required failure, as the report suggested: a sold-out booking would get a conflict, not its rejection, whenever one of its windows is briefly locked.

**Twins.** The repeat of an open `Hold` has the same two waits, and is in the test. A step with `NoWait` also continues after a conflict, but has not waited.

**Cost.** None seen.

**Test.** `TestHoldBehindHoldIsConflict` in `freight`.
