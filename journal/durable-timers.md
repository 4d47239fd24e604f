# Durable timers

A hold needs a renewal every second and dies with its coordinator's leader, so it cannot serve a 15-minute checkout. A reservation is a committed
booking with a timer. Only the chosen options were built; the others lost on the arguments given.

## Finding the due timers

| option | result |
| --- | --- |
| Scan each shard's timers periodically | A prefix scan makes the leader keep all cached keys in order for 30 s, so every booking would pay for a B-tree insert, also without any timer. |
| An index in the leader's memory, filled by `Schedule` and by one scan after an election | Loses a timer that was prepared under the old leader and commits above that scan's timestamp. Its memory grows with the timers. |
| **One lower bound for each replica, lowered as the log is applied** | Chosen. A write costs one comparison of its key space, and a shard is scanned only when a timer may be due. |

The first draft let a pass wait for its transactions, so that one blocked procedure would have delayed a shard's other timers for up to 30 s. A pass now ends with its scan.
Moving a failed timer to a later time would change its key, and `CancelTimer` would miss it. It keeps its key, under a second bound.

## Cluster time

The wall-clock samples in frames would cost no round trip, but they precede the request, and a stale one makes a deadline early. Calls to the two nearest shards
take 22 to 25 ms at the median under load. A median needs three sites, and three sites with one stopped have only two, as during a rolling upgrade. So the time is an interval:
with two readings, one wrong clock can only make a timer late.

`Confirm` reads the time as well. Otherwise a backlog would extend every deadline by its length.

## Pacing

A fixed rate is either too low to keep up with abandoned checkouts or too high for a busy cluster. The rate grows additively, and falls by 30% in each 100 ms with a refusal or a queueing
delay above 50 ms, which is between what batching adds (35 ms) and where admission control acts (75 ms).

`bench --scenario mass-expiry --sites 4 --records-per-site 2000 --rate 1000`, with `GOMAXPROCS=2`, one run each on a 32-core machine with a load average of about 70:

| reservations of 2 sites | all expired in | bookings within 250 ms, before and during |
| --- | --- | --- |
| 30,000 | 11.3 s | 99.97%, 99.48% |
| 250,000 | 47.4 s | 99.96%, 99.88% |

## Checking

The history checker orders commits by their timestamps, and no client sees that of an expiry. Small groups with records of their own allow a full search for a linearization instead.
The fault runs give two nodes wrong clocks at once and leave the drift's error behind, so the history now bounds each node's error. Two runs of 90 s with every kind of fault verified
584 groups, with 601 amendments and 343 expiries.
