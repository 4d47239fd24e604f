# Composition and amendments

Moving 60 bookings to another voyage took a cancel and a new booking for each, in separate transactions, between which a booking could lose its slots.

| decision | options | reason |
| --- | --- | --- |
| A child's rejection | An output, or **an error** | Only an error undoes the child's other reservations, and a caller cannot overlook it. The same holds for a repeated ID. |
| An amendment's counters | Refund and then debit, or **one net `Add`** | One round fewer, and an unchanged voyage takes no lock. |
| An amendment's windows | Keep those of unchanged requests, or **free all and claim again** | The result is then that of a cancel and a booking, with no further rule. |
| A repeat of `Book` after an amendment | Match the current content, or **the first** | A delayed repeat has the first. The record keeps its digest from the first amendment on. |
| The record | A new version for all, or **only for those that need it** | A plain booking keeps its bytes. |
| The fields of a rejection | A new field in every error and record, or **parsed from the reason** | The reason is already recorded and final. A property test checks the round trip for any IDs. |

## The rollover

Six sites with round trips of 10 to 80 ms, on a 32-core machine with a load average of 70 to 200. Each booking has two voyages, a berth and a payment.

| case | time |
| --- | --- |
| 60 bookings | 391 to 476 ms in eight runs |
| 60, of which 50 fit, at first | No result in 60 s |
| The same, with queries about all siblings | 599 and 639 ms |
| 250 in one transaction | 481 ms |
| 1,000 in one transaction | No result in 60 s |
| 1,000 in batches of 200 | 2.4 s |

The 51st `Add` fails only once all 50 siblings are accepted, and the shard asked about one in each round trip, so its wait ended after 1.5 s in every attempt.
Without delay the test passed. A wait of 150 ms now asks about all of them. Doing that at once would accept siblings that a short wait does not need.

With 1,000 children, every call carries the facts of all the others, and a profile showed a shard spending half its time on them. A call needs only the failures and the settled children
of its own ancestors. That filter [came later](first-success.md#facts-of-parallel-children).
