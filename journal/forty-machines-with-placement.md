# Placement and failover changes on forty machines

## Question

Do [placement by lateness](leader-placement.md) and the failover changes remove the tail of `uneven` at 60,000 bookings a
second on machines whose hosts withhold processor time? One machine cannot carry that rate, and its pauses are our own
imitation. So 412e638 and the new code run in turn on one set of 40 machines of 8 cores, with five more for the generators.

## Runs

The new code is 1cbe786c, which lacks only the later routing changes and the omission of catch-up windows from lateness. Each run had an
empty cluster: `--scenario uneven --rate 60000 --warm-up 10s --duration 60s`. Every run verified, and none was void. The hosts withheld a
median of 0.4 to 0.6 cores from a machine, and 3.7 to 4.5 from the worst.

| run | booking p50 / p99, ms | failed | quote p99, ms | exhausted records: p99, ms; failed | node CPU, ms |
| --- | --- | --- | --- | --- | --- |
| 412e638 | 188 / 890 | 0.37% | 613 | 2,636; 21% | 0.808 |
| new | 151 / 761 | 0.10% | 594 | 3,191; 15% | 0.754 |
| 412e638 | 171 / 1,120 | 3.67% | 677 | 2,880; 20% | 0.804 |
| new | 148 / 888 | 0.03% | 425 | 2,331; 20% | 0.776 |
| 412e638 | 154 / 870 | 1.24% | 720 | 3,703; 20% | 0.794 |
| new | 152 / 849 | 0.32% | 697 | 3,981; 27% | 0.782 |

Two single runs of the new code, for 40 s beside `uneven --no-exhausted-records`:

| scenario | result |
| --- | --- |
| `site-outage --fault cut-off` | 12 of 2.4 million bookings failed. Those that enter at the site recovered in 1.5 s. The slowest request took 3.6 s, and the booking p99 was 692 ms. |
| `long-bookings` | None of 100,000 holds was lost, and no booking failed. The booking p99 was 347 ms. |

## Answer

**No.** Fewer bookings fail, but the p99 is still three times the limit, and its ranges nearly touch. We had expected the simulator's
fall from 287 to 241 ms to carry over. Three causes show in the reports and logs:

1. **Sold-out records make much of the tail.** Without them, even beside 100,000 holds, the p99 was 347 ms. That is one run, of another
   scenario. The busiest site's node was last for 28 to 67% of the late bookings, although its host withheld only 0.2 to 0.54 cores. In the
   second run its shard executor was saturated 18% of the time. No move cures that, because it is the shard's own work.
2. **A late node can keep its shard.** In the second run, the node of site 27 lost 3.7 cores and called itself late after 4 s. It gave up
   its shard only 56 s later, when the fast detector fired. The node of site 26 lost 3.1 cores, and the other neighbour is the busiest
   site. Probably neither follower was better. Only the move of a replica would help then, and that is not built.
3. **Handovers can go to a bad machine.** That shard then went to site 26. Earlier, the late node had itself been elected in a group of site 26.

So the next steps are the scheduling of sold-out records, and replicas that leave their three machines. [Later runs](runs-on-many-machines.md) did not confirm the first cause.

## Earlier figures of 412e638

These single runs, on another set of such machines, stood in the manual until now.

The hosts were busy: they withheld a median of 1.1 cores from a machine, and up to 4.3. At a rate of 60,000 the nodes used 45 to 47 cores in all.
Faults ran beside the workload `uneven --no-exhausted-records`.

| Scenario | Rate | p99, ms | Failed bookings | Result |
| --- | --- | --- | --- | --- |
| `uneven` | 60,000 | **882** | **1.2%** | Bookings of sold-out records have a p99 of 2.9 s, and 35% fail. |
| `site-outage`, cut off | 60,000 | **1,169** | **1.0%** | Recovery takes 4.6 s. |
| `coordinator-crash`, killed | 60,000 | **1,153** | **2.8%** | The last of 1,053,489 lock holders is released in 0.48 s. **No recovery was observed.** |
| `long-bookings` | 60,000 | **709** | 0.1% | **1,338 holds were lost** when coordinators changed their leaders. |
| `slow-node` | 60,000 | **1,650** | **4.9%** | **No recovery was observed.** |
| `mix` (void) | 130,000 | **5,001** | **34%** | 85,154 commits a second, on 65 of the 320 cores |
