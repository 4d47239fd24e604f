# The slowest request of a site's outage

## Problem

[On 45 machines](runs-on-many-machines.md), some requests waited for a whole deadline after a site was cut off. We printed every attempt of each slow request in `loadbench`, with a temporary edit.

## A site that still hears itself

A node that hears no peer for 300 ms tells its clients to leave, and after 500 ms fails its calls. But the nodes of a site with several machines go on hearing each other, so neither happened.
Their quotes waited for 3 s, and their bookings for 1.5 s at a coordinator without a leader. A group's replicas are at three sites, so such a site can serve nothing. Now only frames from other sites count.

`loadbench -sites 5 -machines 9 -cores 2 -rate 3000 -records-per-site 2000 -warm-up 1500ms -fault-start 500ms -duration 4s -fault cut-off -verify=false`, with seeds 1, 2 and 3. No request failed.

| figure | before | after |
| --- | --- | --- |
| Requests above 2 s | 695, 640, 614 | 9, 5, 13 |
| Booking p99, s | 2.3, 2.3, 2.4 | 1.1, 1.1, 1.1 |
| Slowest quote, s | 3.4, 3.3, 3.3 | 1.4, 1.4, 1.3 |
| Slowest cancel, s | 3.1, 3.4, 3.6 | 2.7, 2.3, 2.5 |
| Recovery of the bookings that enter at the site, s | 2.75, 2.75, 2.55 | 1.35, 1.25, 1.15 |

## Recovery after a kill on uneven machines

On 40 machines, the bookings that entered at a killed coordinator's site needed 10 s to recover. Recovery means that 90% take at most 250 ms, which those machines hardly reached without a fault.
The simulator agrees. These are the check runs of [pauses and load](pauses-and-load.md) with `-warm-up 9s -duration 5s -uneven-machines 1 -pause-threads -fault kill`:

| figure | before that entry's changes | after |
| --- | --- | --- |
| Recovery of those bookings, s | Not within the 4 s of any run | 0.65, 3.75, 3.35 |
| Booking p99, ms | 778, 911, 619 | 298, 569, 410 |

Two of the three seeds still miss the 3 s. We did not trace them.

## What remains

The target of 2 s is still missed. Each of these is from one seed.

- **A cancel loses two attempts.** Its nested calls start at shards, and each executor has its own routes. Only the coordinators hear of an election at once. So the retry calls the old leader from
  another executor, and waits about 700 ms more. An announcement to every node would open links to all of them. Probing at once after another silent leader at the same site is untried.
- **Sold-out records form a queue.** With `-sites 6 -workload uneven -rate 12000 -cores 4 -fault kill`, the slowest bookings took 4.1 and 3.0 s in two runs. They needed one sold-out voyage at two sites, and each attempt waited about 1 s
  for other bookings. In the second run, the holders that we checked had not aborted, so no orphan was involved.

## Wrong guess

We expected the limit of 1,024 revocations to be the cause, as in [an earlier study](failover-cost.md). The cut-off above used 40 of a coordinator's 68. With six single machines, a kill at 12,000 bookings a second used 329, and a cut-off at 25,000 used 512.
By extrapolation, 60,000 a second would reach the limit, and a lost cancel would then keep its locks until its deadline. We did not run that.
