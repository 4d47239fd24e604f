# Observability

The requirement: metrics, logs, traces, lock inspection and a dashboard, for at most 2% of the main job. A call costs about 13 µs in
all, so the budget is about 250 ns a call, and every hook runs under the node's one mutex.

## Method

The machine was shared and loaded (load average 30 on 32 cores), so a comparison of two throughputs could not resolve 1%. I took CPU
profiles of all nodes instead (7 sites on 3 cores, `bench --scenario plain --rate 2500`, 15 s) and summed the samples in and below the new
functions. That omits indirect costs: 40 more bytes for each lock holder, 24 for each root, and the garbage collection of what the functions allocate.

| part | share of CPU time, each run |
| --- | --- |
| always-on hooks | 0.49%, 0.73%, 0.38% |
| tracing at 0.001 | 0.33%, 0.10%, 0.27% |
| one dashboard at 1 Hz and one scrape of each node | 0.54%, 0.48% |
| tracing at 1 | 21.6% |

The two runs with everything on sum to 1.37% and 1.13%. Ratio 1 implies about 0.02% at 0.001; the rest is probably the fixed cost of a
small export each second. I did not measure 40 sites or the peak rate. The alternatives below were rejected by reasoning, not built.

## Metrics

Prometheus counters and histograms are atomics, and the engine must stay deterministic and free of globals. It already had plain counters
under its mutex, so a collector converts `GetStatus` at scrape time. Durations use the local time that `Advance` has already read. A
histogram costs one binary search for each transaction and nothing for a call.

`GetStatus` visited every lock holder under the mutex, and `/livez`, `/readyz` and the dashboard all call it. Caching it would have kept the stall
and made the benchmark's cleanup times stale. Now the lock table keeps a list of holders for each (shard, coordinator, term). Its length is the count, its head
the longest holder, and the orphan listing walks it. With 105,000 holders on 7 nodes, `GetNodeStatus` over HTTP took 1.4 to 4.0 ms, against
1.1 to 6.9 ms with 400. The price: "oldest" now means longest held, and a retried transaction that is older may be missed.

A shard does not know when an orphan's transaction aborted. It knows that the release time was set one deadline ahead, so the cleanup histogram
measures from then, an upper bound. My first version missed in-doubt holders that the coordinator's answer released; a harness test found that.

## Traces

A W3C context would add 25 bytes to every call. Instead the call has one flag, and each node hashes the cluster ID, the transaction ID and the
path into the trace, span and parent IDs. An unsampled activity tests that flag twice. The tracer reads the wall clock itself, so the engine reads none.
The cost is that a trace cannot continue a client's trace.

## Hot records

A counter in each record needs a scan to find the largest, and a space-saving sketch needs a map operation for each access. Two rings of 512 events
need neither: one has every contended access, the other 1 in 16 of all accesses, and a reader aggregates a copy outside the mutex. A fixed
stride would select the same access of every booking, so the sampler steps by the golden ratio.

I first ranked by contention alone. Under a partition the table then led with berth windows at 1.5 conflicts a second; escrow
voyages are accessed far more and almost never contend. The rank is now a weighted sum.

## Inspection

- `transactions show` asks every node. Following the root's participants would be cheaper, but the transactions that matter at night have no root.
- An engineer knows the berth and often not the window. The cache has no ordered index, and one would cost every access, so a prefix search scans the
  cache's slots and releases the mutex every 1,024. With 20,000 records a site it took 4 to 82 ms end to end.
- A listing of the 50 oldest transactions took 16 to 40 ms with 105,000 holders and 20,000 roots, against 20 to 35 ms with 400 holders.

## Dashboard

`GetClusterStatus` grows with the node count, and each viewer would trigger its own gather. The serving node now gathers once per interval for all
viewers and reduces the result to one element for each site: under 16 KiB for 3,000 nodes at 40 sites (a test, on synthetic statuses). Rates are summed from each
node's own differences, because differences of the cluster's totals jump when a node restarts or misses a gather.

The page is plain JavaScript modules with JSDoc types, so `go install` needs no build step. Trusted Types without a policy make `innerHTML` throw.

Screenshots of a real partition showed two things that the assertions did not. A spike of 20,000 aborts a second flattened the goodput line, so that series
is clipped. And "orphaned lock holders" stayed 0 while about 100,000 holders waited to expire: their coordinator still had a leader, behind the partition,
and the count is defined by terms. They appear only as releases. That was fixed later: a shard reports a term whose cohort has members and less than half a deadline left,
and its holders count as orphans. A node's list of silent peers was no help, because it needs 2.5 s of the 3 s that such a lock lasts. The first 1.5 s still look like a delay (`TestPartitionHidesOrphanedHolders`).
