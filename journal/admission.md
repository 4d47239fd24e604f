# Admission control

The single gate of this entry was replaced: see [flow control](flow-control.md).

## Problem

With 20,000 `plain` bookings a second offered to a machine that other work had left too little CPU, goodput fell to 655 a second. Queues
grew until heartbeats were late, leaders were replaced, and every retry added a whole fan-out. The only limit then was 100,000 running
transactions a node.

Most of the work of a booking is at 5 to 30 other nodes, so the CPU of the node where it starts says little.

## Options

| option | result |
| --- | --- |
| A fixed limit on active transactions | Not built. The right value depends on the round trips, the processors and the procedures. |
| Shards refuse calls | Not built. One refusal wastes the work of up to 29 other calls, and hits wide bookings hardest. |
| Adapt the limit to the transactions' latency | Not built. Lock waits, slow procedures and far sites would look like overload. |
| Adapt it to the mean queueing delay of calls (13937d3) | 26,000 a second at 36,000 offered, in a single run on a shared machine. On separate machines it failed: one slow node among 40 is 2.5% of the calls, but is in 44% of the bookings. |
| Adapt it to the delay of each transaction's slowest call (35a8139) | On 40 machines of unequal speed, 30,000 offered gave 23,618, 27,031 and 24,595. |

Queueing delay is a call's duration, less the time that its procedure ran or waited for locks, less the minimum on that path in the last 10
to 20 s. Batching alone makes it about 35 ms. The target was 90 ms, and is now 75.

## A stable limit

The limit grew by 10% every 100 ms until the delay passed the target. A transaction reports its delay when it ends, about 250 ms after its
admission, so the limit overshot, and was then cut several times for one queue. In overload it swung between 330 and 1,280 about every 2 s.

The limit now follows an estimate from the transactions that finished in the interval: their summed duration divided by the interval, which is the concurrency
that they met, scaled by their delay. Both figures describe the same moment, so the lag no longer matters. While nothing waits, the limit rises to
about twice the active count, so healthy traffic above the base limit of 512 does not queue in a short stall.

| `overload`, 12 s at three times the rate, one run each | limit of one node | goodput a second |
| --- | --- | --- |
| Before, 72,000 offered | 159 to 1,283 | 33,900 to 44,900, by second |
| After, with a faster engine and generator, 114,000 offered | 469 to 889 | 46,200 to 49,700, by 2 s |

A model of four gates before one queue (`model_test.go`) and the fault scenarios showed three defects of the first version.

| defect | cause | change |
| --- | --- | --- |
| The delay reached 390 ms in two minutes of overload | A stable queue never empties, so it became part of the minimum. The oscillation had emptied it. | Every 8 s of the fence clock, all overloaded nodes withhold half of their released slots for 300 ms. Halving the limit instead made waves on long paths. |
| After a cut-off, a node admitted nothing for 2.5 s | Its slots waited for the lost sites, so none finished and the estimate was zero. | The limit grows while most slots are stuck and the others see no delay. |
| Gates get unequal shares, down to about half of the mean | Their minimums differ by a few milliseconds. | A constant and a square-root term both helped little. The total is above 90% of the capacity, so it stays. |

A delay that the load does not cause, such as a host that takes half of the processors, still lowers the limit far: to 1,500 bookings a second in one run.

## The generator in overload

The slow recoveries of `overload`, up to 8.85 s, were mostly the generator's. Beside 40 saturated nodes it got about 6 processors and sent 115,000 of 152,000
operations a second. It was 4 s behind at the end, and went on overloading the cluster. Near the 5 s timeout it sent only requests that expired.

Our first guess was that one goroutine could not wake the workers fast enough. Waking them from several (c584707) changed nothing by itself: the threads were
waiting for the operating system. The scenario now runs the nodes at a lower priority, drops arrivals that are 500 ms late, and is invalid unless 95% are sent.
It sent 58% with that alone, and 95% after the changes in garbage-collection.md.

## Wrong guesses

- A minimum seemed safe to trust. A node that stalls leaves most of the stall out of its local time, so a call that spanned one looked
  shorter than its round trip, and every later call looked late. 7d528da keeps such calls out of the minimum.

docs/performance.md has the `overload` figures.
