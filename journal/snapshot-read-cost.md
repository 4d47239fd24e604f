# The cost of snapshot reads and decoding

## Problem

After [direct calls](direct-calls.md), on 40 machines of 3 cores with `mix` at 63,000/s, retries of snapshot reads took 2.7% of a node's
processor time, varint decoding 2.3%, and the first bytes of each message of a frame about 1%.

We expected a read to be retried once for each coordinator. Counters in `BenchmarkEngines` show 2.7 retries, because a read waits for the coordinator
with the lowest closed timestamp. It scanned a table of 26 slots 3.6 times, and walked 29 versions twice.

## Changes

These are shares of the profile of `BenchmarkEngines`, from pairs of runs side by side on a busy machine. Equal code varied by up to a point in the larger functions.

| change | function | at cc60d0a | after |
| --- | --- | --- | --- |
| Closed timestamps in a dense array, scanned with conditional moves | `findUndecidedWriter` | 1.8 to 2.2% | 0.9 to 1.3% |
| That, and one walk for a fresh read's value and writers | `readSnapshot` | 3.1 to 3.7% | 2.0 to 2.2% |
| A varint is decoded from one word, and a short byte string without a call | `GetUint` | 2.6 to 2.9% | 1.7 to 2.5% |
| | `GetBytes` | 1.5 to 1.7% | 0.8 to 1.1% |
| A frame is prefetched ahead of its decoder | `GetMessage`, with the prefetch | 1.4 to 1.7% | 1.3 to 1.7% |

The last row shows no gain. It is meant for frames that another core has written, and no run here had those, so its effect there is not measured.

Three alternated runs of `mix` at 36,000/s on 32 cores, with one processor for each node:

| | cc60d0a | with these changes |
| --- | --- | --- |
| node CPU for each booking, ms | 0.601, 0.592, 0.557 | 0.584, 0.570, 0.560 |
| `readSnapshot` | 1.8, 1.8, 1.7% | 1.3, 1.7, 1.2% |
| `GetUint` | 2.2, 2.3, 2.7% | 1.9, 1.7, 1.6% |

The shares suggest a gain of at most 1% of a node. The totals are too noisy to confirm it.

## Rejected

| option | result |
| --- | --- |
| A read remembers its next two writers, and moves to their queues without a scan | Retries took 4.8% against 4.4%. Checking that a writer is still undecided misses the cache too. |
| Prefetch the last holder of the list that a grant joins | `PrefetchGrant` rose from 1.0 to 1.2 or 1.7%, and `linkHolder` stayed near 0.8%. |
| Prefetch four keys of a sequence instead of one | On 32 cores, sequences fell from 2.8 to 2.0% of a node, and the prefetch rose from 2.0 to 2.7%. |
| Sequences as direct calls | Not built. Calls that are not direct take 4.2% of a node, of which 2.5% is records and locks and would remain. |
| A transaction of six cache lines instead of seven | Not built. Its prefetches take under 1% of a node, so the estimate is 0.1%. |

Prefetches already take 4.9% of a node, and in these trials a further one only moved the stall. What remains is to touch fewer cache lines,
which needs the lock slots of [direct calls](direct-calls.md).
