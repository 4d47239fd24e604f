# `archive`, `list-bookings` and `free-windows` never finished over long round trips

**Found by** a model-labelled check of the freight application.

**How it showed.** With round trips of 300 ms, each command got `expired` at every repeat on a healthy cluster. It took 1,000 bookings with 32 berth requests of two choices, or 3,200 taken windows.

**Cause.** A snapshot lasts one deadline, and a page had up to 11 sequential rounds of two round trips each. A listing with an order or a status had the same fault.

**Fix.** Rounds that do not depend on each other, those of fallback records, run in parallel children. A search, whose rounds do, starts no third round after 1 s and returns its cursor.
If its first round was slow, the search for windows reads its largest batch next. Otherwise a page over such links would cover 45 windows.

| option | result |
| --- | --- |
| Halve the page after `expired` (not built) | Each attempt costs a deadline, and every client would need the rule. |
| Fewer and larger rounds at any distance (not built) | A search inside a transaction would lock thousands of windows that it does not need. |

**Cost.** Up to 16 rounds of 3,000 operations are in memory at once. A page still needs about seven round trips, so the deadline must exceed those. Archiving 1,500 such bookings and their 48,000 windows took 70 s at 300 ms.

**Test.** `TestPagesEndOverLongRoundTrips`.
