# Orphans at full counts

## Problem

The fault scenarios had passed only at a fraction of their counts. The first runs at full counts (ec4825c, 40 sites on 32 cores, `mix` at 16,000
a second, 40 s) met the required figures for idle orphans, clock faults and site outages, and showed four problems. Each figure below is one
run. The machine's host was busy at times, and then no run met the service level.

| scenario | result |
| --- | --- |
| `long-bookings` | 53,243 of 100,000 holds lost, and 63% of goodput |
| `coordinator-crash`, `clock-skew` | 173 to 186 healthy bookings refused before the fault |
| `coordinator-crash --orphans running` | Only 38,211 of 50,000 admitted |
| `overload`, 30 s at 48,000 (608a1fa) | Service level back after 7.35 s |

## Lost holds

A shard then has 75,000 lock holders, and 75% of all holds have a lock there. 3,103 of the losses named a change of a coordinator's leader, and
the rest had expired. That fits one node that stalled past the election timeout, and whose shard then acknowledged no extension round in time.
The run kept no logs and the loss did not recur, so this is inferred. Three things bear on it.

**Restoration in steps.** A new leader rebuilds 2,048 transactions at a time, so that the node's other groups keep their leaders. It
acknowledges no round until it has finished.

**Garbage collection (35bd94a).** Later runs logged loop iterations of 150 to 290 ms. A node has one processor here, and marking its 200 MB
takes about 200 ms. Go starts a cycle a few megabytes below its goal, and a goroutine that allocates meanwhile must mark in proportion. The node
now starts each cycle itself, at the same heap size, with the goal three times as far.

| two alternating runs of `long-bookings`, one of running orphans | before | after |
| --- | --- | --- |
| most marking by allocating goroutines in a sampled cycle, ms | 103, 46, 93 | 10, 29, 43 |
| loop iterations above 150 ms, on 40 nodes | 14, 10, 17 | 9, 4, 7 |

The host grew quieter during these runs, which favors the second of each pair.

**Two restorations in succession (62cd6a3).** A stalled leader is fit again after 600 ms, so its successor handed the shard back as soon as it had
restored it. It now extends the holds for two cohort periods first. With 100,000 holds on 8 lightly loaded sites and a node paused for 600 ms, the
handover came after 2.07 s instead of 0.84 s. Both versions lost only the paused coordinator's eighth of the holds, so the gain is not measured.

A wrong guess was that the rounds themselves were the cost. They are 0.5% of the messages. What loads the cluster is opening the holds: in a run
of 40 s that is as many calls as 9,500 more bookings a second. Over 90 s, beside 16,000 a second, no hold was lost and goodput was 99.4%.

## Refusals beside a burst of holds (7a20a30)

The refusals were the same with and without clock faults. An idle hold kept its admission slot until its first cohort period, 500 ms, so
4,000 openings a second filled the limit of a healthy node. It now gives up the slot after its first operation. In three runs of
`coordinator-crash` at 24,000 a second over 50 s, no healthy booking failed.

A transaction with long-running calls still keeps its slot for 500 ms, because it gives no delay sample and nothing else would limit its rate.
50,000 of them through one node therefore need a run of 90 s.

## Slow recovery from overload (9280f8a)

The retry hint grew with the time since the admission queue was last empty. In an overload the queue empties whenever a frame of replies follows
the refusals, so clients kept retrying until their timeout. The hint now grows for as long as refusals are less than 1 s apart. Before, at 48,000
offered, 4,766 bookings ended with an unknown outcome and 51,132 were never sent, because 100,000 operations were in flight. After, at 72,000, two runs
had neither, and recovered in 0.55 and 4.75 s. In a third, on a busy host, 1.4 million bookings timed out and recovery took 8.85 s. We suspect that
the generator, which then paces 152,000 operations a second from one goroutine, fell behind its schedule. admission.md confirms it.

## Holds that did not open

One run of `coordinator-crash` at 24,000 a second opened only 47,728 of 50,000 holds and refused 1.7% of healthy bookings. The same code opened all of them, with no
refusal, when we repeated it. At 36,000 a second we saw it once more (45,574), in the first run on a new virtual machine. System time rose by 3 processors and loop iterations stalled
while the heaps grew into memory that the host had not yet backed, and admission control took those stalls for overload. A later run on the same machine opened all.
The measurements now begin by touching the machine's memory. garbage-collection.md has the cost of collections with millions of locks.

## Above the peak

One run each at 44,000 a second (2e10c1b), before 42,000 was chosen as the peak:

| scenario | result |
| --- | --- |
| `coordinator-crash` | Last lock free in 0.81 s, recovery in 1.92 s, 222 healthy bookings refused |
| `site-outage` | Recovery in 1.04 s after a kill and 2.92 s after a cut-off |
| `overload` | 103% of goodput, and the service level back in 1.45 s, but the generator sent only 92% |

## What remains

- A running orphan is a goroutine, 25,000 on each node, and each must run once more to end. The last lock goes later than for idle orphans.
- A cut-off coordinator group takes three adjacent sites with it, so 81% of bookings fail until it returns. Their retries load the other nodes.
