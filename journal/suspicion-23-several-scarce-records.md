# Bookings that need several scarce records rarely commit

**Found by** the model-labelled audit of the journal. **Fixed for two records** by the intake of [scarce counter probes](scarce-counter-probes.md).

**Symptom.** On 40 engines in simulated time, half of the bookings need one of two sold-out voyages, and half need both. None hangs or aborts, and the p99 is about 0.6 s at most. But those that need both get few of the refunds.

**Cause.** A refund goes to the oldest waiter, and a booking is rejected once either counter is empty. [Ranks](scarce-counters.md) also put such a booking behind its rivals.

| attempt | commits of both and of one, at 100 a second each | at 750 a second each, two runs |
| --- | --- | --- |
| None | 15 and 321 | 253 and 1,904; 345 and 1,714 |
| No rank for a seventh of them | 23 and 327 | not run |
| No rank for one in each epoch and executor | 59 and 332 | 320 and 2,020; 381 and 1,918 |
| No ranks | 73 and 290 | 200 and 2,116; 304 and 1,744 |

No attempt closes the gap, so none was kept. The second also raised the voyages' median in `uneven` from about 180 ms to over 300 ms. By reasoning, an equal share needs stock that stays reserved for a booking while it waits for the other record.

**Test.** `TestBookingOfTwoScarceVoyagesCommits`.
