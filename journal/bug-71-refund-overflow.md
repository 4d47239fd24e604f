# A reservation whose refund would overflow never expired

**Found by** the model-labelled freight tester.

**Symptom.** An account had 2^63-1, a reservation took 100 and an adjustment added 1. The reservation stayed `RESERVED` with its slots and window, and `Confirm` gave `invalid_argument`.

**Cause.** An expiry returned the overflow as an error, like a cancel. A cancel's caller can act on that. A timer only runs again.

**Fix.** The expiry commits. Each refund that does not fit becomes a durable timer, `freight.refund`, which tries every 10 s until the counter has room (`freight/refund.go`).
Reservations that are already stuck expire the same way.

**Rejected, by reasoning.**

- A saturating refund loses money.
- A lower ceiling for adjustments bounds nothing: each round of booking the whole balance and refilling it adds to what can come back.
- Refusing exactly the adjustments that leave no room needs a second counter beside each voyage and account, and does not free the stuck reservations.

**Twins.** `Cancel` and `Amend` still refuse an overflow, as documented. The report's other observation, that sequential children's deltas are not netted near 2^63, is a refusal and is unchanged.
The first version of the test met it in its set-up, and was committed failing for a minute.

**Cost.** In this one case, `EXPIRED` precedes a part of the refund.

**Test.** `TestReservations/*/overflow` in `freight`.
