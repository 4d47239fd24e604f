# Renewals go before new work

**Problem.** With 100,000 holds on a starved host, 32% expired while new work was still admitted.

**Causes, by reading each queue on a renewal's path.**

| queue | before | now |
| --- | --- | --- |
| A node's request budget, and a stream's pending requests | New work filled them, and the renewal was refused. | Renewals have a reserve. |
| An executor's input | A renewal waited behind up to 1.5 s of input. | A client's renewal overtakes it. |
| An executor's renewals and timers | Each step handled 1,024 handles and 2,048 timers, however long the step was. Admission saw neither backlog. | No transaction starts while either is 250 ms late. |
| Links, and the input from other nodes | Rounds, their acknowledgements and forwarded renewals wait in order with calls. | Unchanged. They take no credit, and the credit windows bound that queue. |

**Rejected, by reasoning.** Counting any unfinished renewal as a backlog would stop bookings twice a second at a healthy coordinator with 100,000 holds, whose renewal takes about 100 ms.
Refusing new work whenever a hold is short of time would let one silent shard stop every coordinator. Letting rounds overtake calls and outcomes changes the order on which rule F8 relies.

**Evidence.** Each of the three changes has a deterministic test and a mutant.

On real processes, five nodes had 30,000 holds and 5,000 bookings a second, and then shared one core with two busy loops for 7 s. The versions alternated, and the new one also had
[reserved terms](reserved-terms.md).

| seed | holds lost before | holds lost now |
| --- | --- | --- |
| 1 | 0 | 0 |
| 2 | 5,088, of which 4,474 expired | 0 |
| 3 | 0 | 0 |

Other load on the host varied widely between the runs, so one loss in three does not establish the gain, and the share of each change is unknown.
A first attempt put the generator on the starved cores too. It was void, because the generator's lag reached 9 s.
