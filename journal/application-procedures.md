# An application's own procedures

## Problem

The scenario `application` should reach 60% of the goodput of `plain`, which keeps up with at least 70,000 bookings a second on 40 sites and 32 cores. It reached 26,000.
**The aim is still missed**: the median below is at most 48%, and `plain` was not timed again.

## Causes

- **A refusal wasted the root's work.** A transaction's destinations are known only once its procedure has run, and every retry ran it again.
- **A keyed run asked for credit twice.** Under load the insert of its key left a step before its other calls. Those then had the priority of a later round, and their refusal wasted a logged lock.
- **The rest is spread thinly.** On separate machines JSON had 12% of a node and allocation 8%.

On 40 separate machines at 40,000 a second, 21% of the requests were retried while the nodes used half of their cores. One node was last for 30% of the late bookings. Its executors were busy
for 0.99 s of each second, and it got 0.69 cores, so its host probably withheld them. About half of all bookings need any one site. No experiment has confirmed this.

## Changes

The times of `BenchmarkEngines/application` are one run each, side by side on a busy machine.

| change | result |
| --- | --- |
| JSON fields by offset | `BenchmarkOrder`: encoding 3.7 to 2.7 µs, decoding unchanged. In the engines' profile, decoding fell from 10% to 7%. |
| Shared paths, a list of futures that grows once | 529 to 447 allocations a booking. With the rows above and below, 670 to 621 µs. |
| A keyed procedure runs directly after the insert | The stage before the calls fell from 78 to 114 ms to 4 or 5 ms in the runs below. |
| A retry waits for credit at the destinations of its refused attempt, before its procedure runs | In a simulated overload, 2.6 to 1.3 runs for each request, at the same goodput. |
| A counted reference to a called activity, so that its tree is recycled | 621 to 541 µs, and 134 to 117 KB. |
| A future's input is pooled | Not timed by itself. |

`fencetx bench --scenario application --rate 46000 --warm-up 5s --duration 5s`, on 40 sites and 32 cores, in three alternating pairs. Both were overloaded, the host withheld processors, and the later code has other changes too.

| | 49e196b | with all changes |
| --- | --- | --- |
| Goodput | 19,792, 26,001, 20,927 | 37,474, 33,384, 26,864 |
| Node CPU a booking, ms | 1.27, 1.04, 1.25 | 0.70, 0.79, 0.96 |
| System aborts, % | 32, 17, 29 | 0.4, 4, 14 |

## Not built

The gains are estimates from profiles.

| option | why not |
| --- | --- |
| A procedure plans its slots, and any other use of the executor replays them in the lock table | About 2% of a node, for a second way to grant a lock. |
| A positional encoding between nodes | 3 to 4%. A callee with another type needs a fallback to JSON. |
| A keyed run does not report its procedure's failure before the release | About 1%. Written and removed: a stalled call would keep its siblings' locks. |
| One wake-up for all futures | It would delay a parent that acts on the first result. |
| Numbers for procedure names | 0.4 of 14 KB. |
