# An amendment that paid 0 accepted an unknown account

**Found by** the model-labelled freight tester.

**Symptom.** `Amend` with `amount: 0` and a misspelt account or site committed. Every later `Cancel` and expiry failed with `unknown_record`, so the booking kept its slots and windows.

**Cause.** `planCounterChanges` dropped every `Add` whose net change is 0, and that `Add` is the only check that a counter exists. `endBooking` later sent an `Add` of 0 to the absent counter.

**Fix.** A debit of 0 keeps its `Add`. `endBooking` sends no `Add` of 0, so bookings that are already stored with such an account can end. Their timers still run, so such a reservation expires after the upgrade.

**Twins.** A slot count is at least 1, so a net change of 0 means that the old content took slots from that voyage. `Book` always sends its `Add`. The other permanent error of an expiry, an overflow, is [bug-71](bug-71-refund-overflow.md).

**Failed attempts.** None.

**Cost.** One more operation in an amendment that pays 0.

**Tests.** `TestAmendments/*/waived` and `TestAmendments/*/stored` in `freight`.
