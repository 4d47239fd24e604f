# Measuring tails, uneven traffic and slow machines

## Latency by stage

| option | cost | decision |
| --- | --- | --- |
| Trace events on every node, joined afterwards | A clock read and a log line for each sampled event; needs synchronized clocks | Rejected. It does separate frame waits from log waits. |
| Stages in each response | A change of the client stream; nothing for gRPC and JSON | Rejected. |
| Sums at the root, for all attempts and for late ones | One comparison for each reply, one map lookup for each commit, no clock read | Kept. |

The sums are for each procedure, because a cancel takes two rounds and would fill the late class. On 4 sites with one node running 10 ms in
every 100 for a third of the run, that node was last for 43% of bookings and 77% of the late ones.

## The generator's lag

A generator that joined a primary never reserved its heap, so it collected at the nodes' pace, every 20 s or sooner. It also ignored the
overload's limit on lag. Both are fixed, and idle workers beyond 16,384 now end.

With a collection forced every 3 s at 10,000 bookings a second, marking took 20 to 40 ms on 32 shared cores and 95 to 425 ms of CPU, for about
25 MB of live heap and 8 to 26 MB of stacks. Lag was 7 ms at p99 and at most 34 ms (one run, load average 86; the cluster refused most requests).

On machines of 6 cores at 21,000 bookings a second each, a generator allocated 2.9 KB a booking and collected every 17 s. One traced collection took 91 ms, and
lag reached 125 to 370 ms. Three runs of ten were void. The reserve now covers a minute.

Wrong guess: that a distant heap goal prevents assists. They were up to 45% of the marking, probably because each of thousands of goroutines owes
a minimum assist at its first allocation. Only a client without a goroutine for each request would remove that; it was not built.

## A slow processor on a remote node

| option | decision |
| --- | --- |
| SIGSTOP and SIGCONT from the benchmark | Works only on its own machine. |
| Sleeps in the loop and executors | The client port, the log and the collector would keep their speed. |
| A CPU quota of a control group | Needs privileges. |
| One-shot kernel timers that stop and continue the node | Kept. Linux only, and at most 3,000 pauses. |

## Readings of `uneven`

- Moving keys used to remove the voyages that sell out. Their ranks now stay fixed while the others rotate, so the 2% of rejections remain.
- Both exhausted voyages get the same slot count in a booking. Otherwise the first to sell out leaves stock in the other.
- A request counts as exhausted by its scheduled time, not by observed rejections, so that all generators agree. In a serial model the first
  shortage is at 47.5% to 53% of the run for the account, and 31% to 36% for the voyages (`TestUnevenRecordsRunOutOnTimeInASerialModel`).
