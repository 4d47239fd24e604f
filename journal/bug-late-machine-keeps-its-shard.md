# A late machine kept its shard beside idle cores

## Found

In model-labelled runs on 40 machines of 8 cores. A machine whose host withheld 2 to 4 cores still led a shard, and was last for up to 36% of the late bookings. Its neighbours had five idle cores each.

## Causes

1. **The planner added up three threads as if they were one.** A node with several processors has three executors for shards, and a shard that it takes over gets its own. But the report had their sum.
   A follower whose own shard used 42% of one thread seemed to reach 84% with a second, above the limit of 70%. The same sum made a node with two shards look saturated, so it returned the second.
2. **A follower that offloaded half of its transactions got no shard,** although those use another thread.
3. **A return after a gross fault doubled the tenure.** A machine that was briefly slow and then only late kept its shard for 16 s, or longer after each relapse.

A report now has the busiest thread, the sum and the number of threads. The tenure of a shard's first replica doubles only after a move for lateness.

## Result

`loadbench -records-per-site 1000 -call-cost 300us -message-cost 50us -procedure-cost 700us -kibibyte-cost 25us -warm-up 14s -duration 8s -uneven-machines 1 -pause-threads -verify=false`. A shard then needs about half of a thread, as on the real machines.

| run | figure | before | causes 1 and 2 | all three |
| --- | --- | --- | --- | --- |
| `-sites 10 -rate 1000`, seeds 1 to 3 | Booking p99, ms | 1,149, 1,297, 1,536 | 995, 357, 332 | 374, 352, 342 |
| | Failed bookings | 2.2, 5.3, 7.1% | 3.0, 0, 0% | 0 |
| Not tuned to: `-sites 12 -rate 600 -workload uneven -no-exhausted-records`, seeds 4 to 6 | Booking p99, ms | 372, 348, 330 | | 278, 323, 278 |
| | Quote p99, ms | 406, 430, 381 | | 298, 381, 315 |

The tests are `TestFollowerWithIdleThreadGetsShard` and `TestFaultsDoNotLengthenTheTenure`.

## What stands in the way

A shard has only its three replicas. In one real run of `mix`, three adjacent machines had a lateness of 6.4, 6.6 and 6.6 ms, against about 2 elsewhere. Two of them were last for 53% of the late bookings,
and the middle one's shard had no better replica. [Balancing](balancing.md) moves replicas only within a site, which had no other machine.
