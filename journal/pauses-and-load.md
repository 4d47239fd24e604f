# Telling pauses from load

## Problem

[On 40 machines](runs-on-many-machines.md), slow machines went on leading, and late bookings waited 30 to 110 ms in admission. The simulator had promised a p99 of about 240 ms, and the machines gave 825 to 1,400.

Its runs with uneven machines had had almost idle processors. It also told the engines nothing of their cores, so it took the code path of a small machine. Three changes to `loadbench` reproduced the symptoms:

- The engines know their number of processors.
- Five times the default costs give 200 bookings a second at each site about two fifths of the processor load of the real runs.
- `-pause-threads` pauses each thread by itself, as a host does with the cores of a virtual machine.

The report now divides the late bookings by stage and by the machine that they waited for last, like that of `fencetx bench`.

## Causes

1. **Every node offloaded nearly everything.** One pause raised a node's offload ratio, which takes 10 s to decay. With several pauses a second, all twelve ratios were above 0.9.
   The requests then went to the few nodes that had just fallen below the limit for a target, and waited in their admission queues. A follower with such a ratio also gets no shard.
   So placement was worse than none: in one run the p99 was 619 ms with it, and 281 ms with `-fixed-placement`.
2. **A starved node called itself overloaded.** Its input waited for the executors, which is the definition of an overload. But an overload moves a shard only above a utilization of 80%, and an
   executor that hardly runs has 16%. A slow node also measures no lateness. So the worst machine kept its shard for ever, and was last for over half of the late bookings.
   On the real machines, the worst one's executor was 32 to 67% busy.
3. **Paused executors made all neighbours look busy,** and a node with busy neighbours never calls itself late.

## Changes

- **A delay starts offloading only if it lasts for three windows** of 50 ms.
- **A wait for an executor that has idle time counts as a fault of the processor,** and so also as lateness. That needs a processor for each executor, so a node with fewer than four keeps the old rule.

All runs are `loadbench -records-per-site 1000 -rate 2400 -call-cost 30us -message-cost 15us -procedure-cost 375us -kibibyte-cost 25us -verify=false`, with seeds 1, 2 and 3. These add `-sites 12 -warm-up 12s -duration 6s`:

| flags | figure | before | three windows | both changes |
| --- | --- | --- | --- | --- |
| `-uneven-machines 1` | Booking p50, ms | 205, 203, 179 | 134, 138, 139 | 134, 136, 137 |
| | Booking p99, ms | 552, 528, 339 | 244, 241, 256 | 238, 240, 244 |
| The same with `-pause-threads` | Booking p99, ms | 498, 648, 577 | 411, 494, 478 | 300, 303, 322 |
| `-uneven-machines 1.8` | Booking p99, ms | 1,142, 2,061, 1,504 | 770, 1,578, 1,510 | 259, 285, 264 |
| | Failed bookings | 21, 19, 21% | 24, 21, 17% | 0 |

We tuned with `mix`, and then ran `-sites 10 -workload uneven -no-exhausted-records -duration 4s` as a check:

| flags | figure | before | both changes |
| --- | --- | --- | --- |
| `-warm-up 12s -uneven-machines 1 -pause-threads` | Booking p99, ms | 1,757, 568, 658 | 316, 356, 366 |
| `-warm-up 3s` | Booking p99, ms | 164, 170, 180 | The same |
| `-warm-up 2s -fault slow-node` | Recovery, s | 1.35 in each | 1.35 in each |

`TestJitterKeepsTheServiceLevel`, with stalls of up to 75 ms at 77% utilization, was an expected failure with a p99 of 217 to 301 ms. Its ten seeds now have 191 to 235 ms.

The tables precede the change for disks below. [Later runs on real machines](release-runs-on-forty-machines.md) were better with 8 cores, and worse with 3. With paused threads the p99 still misses 250 ms. Admission is then 2 ms of a late booking, and
the overhead of its last call 129 ms, spread over all leaders. Placement cannot remove that, because the best machines pause too.

## Equally slow disks

`TestCommonDelayMovesNothing/disks` failed in 5 of 60 seeds with the changes above. A sync's age is a sawtooth, so a node's value often exceeded 1.5 times its neighbours' decayed peaks, and the
sum made it late. The allowance is now twice their value, and the step delay counts only the same excess. All 60 seeds pass. Half a second of confirmation before a node is late left one of those seeds failing, and was not kept.

## What failed

- **"Credit windows shrink on a stall and add the queueing."** That was our first guess. Without any windows, the admission of late bookings still took 74 ms instead of 112 (`-uneven-machines 1.4`, seed 1). Once cause 1
  was gone, removing the windows moved the p99 from 376 to 368 ms. They are unchanged.
- **Five windows instead of three, or no offloading for load at all,** gave 381 and 376 ms instead of 413 (`-pause-threads`, seed 1, before cause 3 was fixed). A busy site needs its offloading early, so it stays at three.
- **The second change for the shards' executor alone** gave 373 and 335 ms with paused threads. The rest of the gain came from cause 3.
- **Ignoring the smoothed step delay unless the last window has it too** gave 394 and 326 ms in the same runs, which is no gain.
