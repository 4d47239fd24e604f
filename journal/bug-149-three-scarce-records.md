# Bookings of three sold-out records starved

**Found by** the model-labelled audit of the journal, as [the case of two records](suspicion-23-several-scarce-records.md).

**Symptom.** With equal demand, 5 bookings of three records committed, against 192 of two and 214 of one.

**Cause.** Such a booking always ranked two epochs behind its rivals. [Letting it keep its age](scarce-counter-probes.md#wrong-guesses) had raised the refusals: it held one counter until the slowest other had served all older waiters.

**Fix.** One that arrives in the first two thirds of an intake counts as an epoch *older*. It then gets the first refunds of every counter, and holds none for long. Later ones keep their rank, which bounds the share of this class.
The bookings of two records also draw enough contenders to take the stock that larger ones release, as those of one record already did. Both rules only schedule.

## Measurements

All runs are in simulated time. The first table has the commits of one, two and three records on 40 engines, for 600 bookings a second of each and 0.1 cancels for each booking. It gives means of five seeds, but of two for the second row.

| early bookings of three records | commits | `oversubscribed`, of 21,600 bookings |
| --- | --- | --- |
| Rank last, as before | 1,110; 1,094; 0 | 466 |
| Keep their age | 871; 913; 386 | 2,035 |
| Rank first | 636; 594; 602 | 714 |
| **Rank first, with more contenders of two records** | 619; 591; 616 | 520 |
| The same, in the first half of an intake only | 773; 753; 445 | 335 |

The last row refuses fewer, but its shares are less equal. Ranking first also helped at 20 and 100 bookings a second, and with 0.03 cancels for each, where the class got 35 to 75% of the commits of two records.

The second table is `loadbench -workload uneven -sites 14 -rate 1500 -duration 13s -uneven-machines 1 -pause-threads`, patched as in [late epochs](late-epochs.md). It has the failed bookings of exhausted records.

| early bookings of three records | seeds 1 to 6, % |
| --- | --- |
| Rank last, as before | 0.8, 3.6, 2.0, 2.1, 2.4, 5.6 |
| Keep their age | 1.1, 3.4, 1.8, 2.1, 2.5, 13.4 |
| Rank first | 1.4, 2.5, 1.3, 1.7, 1.8, 8.1 |
| **Rank first, with more contenders of two records** | 1.6, 2.7, 1.2, 2.2, 1.5, 10.9 |

**Cost.** Five of those seeds show no loss. In seed 6, whose latencies are the highest in every build, twice as many bookings fail. The change was not measured on real machines.

**Not built.** Reserving refunds for the oldest booking until its other records are supplied. A rejection must be true in committed state, so reserved stock would keep every other request undecided.

**Test.** `TestBookingOfThreeScarceRecordsCommits` was an expected failure. It now also requires that the other classes keep their share, and has a mutant.
