# Flow control for each destination

**Decision:** a window of unacknowledged calls for each shard, kept by the caller. It replaced the [single gate](admission.md) in 2bd2101.

## Problem

One limit for each node made every transaction pay for any slow shard. Lock waiters took all its slots, and it grew when replies stopped.
With finite processors and links (91bd969), the simulator reproduced the collapses of real clusters and found more.

## Options

| option | verdict |
| --- | --- |
| One gate for each node | Measured below. |
| The shard grants credits | Not built. A shard cannot see the queue of a link or a relay. |
| Each shard admits a fraction of the transactions | Not built. A spike fills the queue before the fraction follows. Its shared random priority was kept. |
| Each call returns its own credit | Not built. Lock waiters would hold credit, and aborted calls would return theirs while they still queue. |
| **The caller's window, with cumulative acknowledgements and probes** | Chosen. It needs no state at a relay, so it works over any number of hops. |

`go test -v ./test/overload`: 8 simulated sites, 1,000 transactions a second, resources at 1.3 times that. Goodput a second, one seed. The gate's rows
with limited processors had an earlier cost model, in which every message cost as much as a call. The first windows collapsed under it too, so they are left out.

| case | gate | windows (57838b7) |
| --- | --- | --- |
| 4 to 8 s after all relay links stall for 3 s; for 10 s | 18; 44 | 921; 978 |
| The same after a site behind relays is cut off; stalled | 991; 888 | 940; 924 |
| The same with limited interfaces, and with [bulk lanes](bulk-data.md) for the windows | 116; 409 | 972; 869 |
| Refused among 100 a second, beside 8,000 calls that wait at a shard | 40% | 0 |

With the windows, at three times the rate: goodput is 1,556; a rush for four records leaves the others 962; a credential with 300 a second keeps 287 beside one with 4,000;
and fan-outs to 12 of 16 sites get half the goodput of those to 3.

Real processes, on a shared 32-core machine at load averages of 50 to 90, one run each:

| case | result |
| --- | --- |
| 24 nodes, relay links at 1.5 times their traffic; from 5 s after a stall, a cut, a paused relay, a spike | 112, 98, 94 and 94% of the baseline. 0.1.0 stayed at 0 after the stall. |
| One of 6 nodes runs 10 ms in 100, or has 250 ms of delay | No booking failed. |
| `overload --few-voyages --rate 3000`, 8 nodes on two cores in all: goodput, and that of the other voyages | Gate: 211 and 71%. Windows: 123 and 64%. With one retry hint for all windows of an executor: 136 and 73%. |
| The same at 4,500, which already saturates the two cores (void) | Gate: 34 and 12%. Windows: 16 and 11%. |

The last two rows are a loss. The builds differ in other changes too, but the likely cause is that a window refuses a transaction only after its procedure has planned its calls.
Where clients' requests and shards compete for the same cores, that takes their capacity. A refusal before the procedure starts, by a predicted destination, is not built.

`BenchmarkEngines/mix` has 119 allocations and 53 KB a booking before and after 2bd2101. Its time was not measured on a quiet machine.

## Feedback loops that the simulator found

| loop | change |
| --- | --- |
| The burst of an idle destination returned whenever the delay dipped, and was seconds of a slow node's work. | It returns over 5 s. |
| The loop waited for an executor whose input was 200 ms old. That stopped its heartbeats and its followers. | It waits only after 200 ms without a step, or for input of 1.5 s. |
| A checkpoint made the loop execute the whole backlog, which caused elections. | It waits only for the entries of a leader. |
| The full window of a lost leader admitted no call, so nothing revealed its successor. | Each such refusal asks the replicas. |
| Probes returned the credit of procedures that still queued for a task. | The answer queues behind them, and their delay is measured apart. |
| Forwarded requests, and calls that waited for a leader, took no credit and arrived all at once. | Both count. |
| A saturated link looked like a slow node, which then forwarded more over it. | Only a steady delay on all of a node's links counts. |
| The queue after a fault became part of the lowest round trip. | That rises by at most 150 ms in 3 s. |

## Wrong guesses

- **Windows alone isolate a rush for a few voyages.** Those bookings also call up to 29 other sites, so they overload all of them. They now get a lower priority, by a sketch
  of each record's share before and during the overload. The share alone would punish a popular account.
- **One window for each node is enough.** With several executors on a node, an idle one returned the credit of an overloaded one.
- **A steep reduction of the headroom keeps queues short.** Over 100 ms of delay it oscillated with a period of 0.9 s. It now takes 160 ms, and the queue in an overload is about 150 ms.
- **A retry budget should cover every retry.** By calculation it would add seconds after each failover, so three retries are exempt.
