# Network delay and the cleanup bound

## Delay was taken for clock error

The monitor compared its clock with the reading in each frame, which is old by the frame's delay. With 4 s on most links, a correct node slowed its clock to
an eighth, and a lock stayed for 6.5 s. Queues at relays made nodes rewind.

| option | result |
| --- | --- |
| A higher threshold | Some delay exceeds any threshold. |
| Subtract half the round trip | Wrong for a delay in one direction. |
| Each frame echoes the offsets that its sender measured, and only a proven error counts | Chosen, for three varints a frame. The lock goes after 2.97 s, and 300 ms at every relay causes no rewind, against 37 to 53. |

Three other comparisons had the same flaw, found by reading and confirmed by tests. A growing delay looked like a fast local clock. Delay counted as wall-clock
skew. And a node that had restarted behind a delay took the delayed peers for level, and refused the first one whose link recovered.

## A vanished client

An interactive transaction was extended until its abort, 3 s after the last renewal. If the coordinator was lost just before that, the locks stayed for 3 s more.

| option | result |
| --- | --- |
| Abort 2 s after the last renewal | Breaks clients that renew within the documented 3 s. |
| A release time for each member of a cohort | Makes each round as large as the membership. |
| Leave the cohorts 1.8 s after the last renewal, and rejoin with the next | Chosen. The longest release is 4.76 s after the renewal, and a client that renews every 2.9 s keeps its transaction. |

The Go and TypeScript clients renew every 0.5 s, so they never leave. A client that renews less often than every 1.8 s costs each shard two log records a renewal,
and its transaction has less time to survive a shard's failover.
