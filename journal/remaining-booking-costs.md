# A second JSON parse, and the keys that miss the cache

## Problem

At 412e638, `mix` on 40 sites and 32 cores takes 0.47 ms of node CPU a booking, and an application's own procedures take more than twice the engine time of `plain`.
The profiles are flat. Two items stood out: `Booking.CheckJSON` had 6.0% of `application`, and Pebble's point reads had 6.6% of a node in 200 s of `mix` on 3 sites.

## The second parse

`CheckJSON` parsed each booking again with `encoding/json`, to tell an omitted window or amount from a zero. It is called on the decoded value, and a field that is not
zero was present. So it now parses only a booking that has a zero window or amount, or no payment.

The figures are from `BenchmarkEngines/application` at 30,000 a second, for one simulated second after a warm-up. Each pair ran at once on one core of a busy machine, to share the noise.

| for each booking | before | after |
| --- | --- | --- |
| User CPU, µs | 545, 523, 687 | 502, 487, 671 |
| Allocations | 520 | 464 |

That is 2 to 8%, and only for freight's types. An application's own `CheckJSON` can do the same.

**The gain did not show on real processes.** In three alternating pairs of `application` on 40 sites at 24,000 a second for 8 s, node CPU was 0.829, 0.838 and 0.871 ms a booking before, and
0.868, 0.867 and 0.930 after. The host withheld processors, mostly from the runs after the change, and the last of those was overloaded (p99 1,874 ms).

## Which keys reach Pebble

We had guessed that cold counters do, and planned to retain them compactly. A throwaway patch logged every 50th background read in one run of
`fencetx bench --sites 3 --rate 9000 --duration 100s`. There were 0.3 reads a booking, and their rate rose during the run.

| key | samples | share |
| --- | --- | --- |
| A window that exists | 3,825 | 64% |
| A booking that exists | 1,705 | 29% |
| Absent keys that pass the key filter | 329 | 6% |
| A fallback record that exists | 76 | 1% |
| A counter | 1 | 0% |

So retaining counters would gain nothing at 50,000 records a site. By the code, existing bookings are read by cancels and repeats, and existing windows by cancels and by claims that
find them taken; the samples do not name the operation. A cancel deletes its windows without reading them, but the shard loads each value, because a snapshot may need it as a version.

## Seven processors a node

`mix` on 17 sites at 30,000 a second for 6 s, on one 32-core machine, in three alternating rounds. The host withheld processors unevenly, so the runs settle no default.

| node | CPU a booking, ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| One processor | 0.298, 0.269, 0.248 | 143, 140, 139 | 205, 199, 196 |
| `GOMAXPROCS=7` | 0.438, 0.435, 0.457 | 132, 131, 137 | 184, 182, 191 |
| The same with `parallel-utilization=0.9`, which keeps the executors on the loop below that load | 0.470, 0.352, 0.346 | 146, 131, 131 | 212, 180, 181 |

Seven processors cost about 1.6 times as much on the same hardware. In two of three runs the higher threshold saved 20% at the same latency. It is the next thing to try,
in longer runs and beside `uneven` and a failover, where a busy node needs its threads.

## Not built

| option | why not |
| --- | --- |
| A delete that does not load the old value | At most 4% of a node. A snapshot would have to read the version from a store that the next checkpoint overwrites. |
| Resolving each site once | The lookup is one access to a map, and all of `queueSteps` has 2.6 to 3.3%. |
| Smaller roots | Allocating them has 0.6% of a node. |
| A fan-out without a `Child` for each call | About 4% of `mix` in a prototype, whose calls the route table did not track, so a lost one waited for its deadline. |
