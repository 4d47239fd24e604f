# CPU per booking

## Problem and roofline

60,000 `plain` bookings a second on 32 cores allow 0.53 ms each, generator included. The baseline (9ce8b5b) used about 1.1 ms at 20,000 a second.

| cost at 60,000 a second | count per booking | unit cost | ms per booking |
| --- | --- | --- | --- |
| frames: 1,560 pairs, about 65 a second each | 1.7 | 37 µs | 0.063 |
| syncs: about 100 a second on each node | 0.07 | 240 µs | 0.016 |
| loop wake-ups: 500 a second on each node | 0.33 | about 20 µs | 0.007 |
| cache misses: about 20 calls, each with about 12 over the root, the leader and two followers | 240 | 0.1 µs | 0.024 |
| encoding, locking and applying: 20 calls | 20 | about 1.5 µs | 0.030 |
| generator and client | 1 | 0.03 ms | 0.030 |
| roofline | | | 0.17 |

The first two unit costs are measured (`transport.md`, `write-ahead-log.md`); the others are estimates. docs/performance.md has the current figure, which
is about 2.5 times this. `call-path.md` and `shard-data-path.md` continue this entry.

## Changes

Each row is a single pair of runs on a shared machine, where repeats differ by up to 10%, so only the large steps are certain. Figures are node CPU in ms per booking.

| change | workload | before | after |
| --- | --- | --- | --- |
| Huge pages for the heap (45c8034) | 40 sites, `plain` | 0.976 | 0.938 |
| Rings indexed by sequence number, an open-addressing index and prefetching, in place of built-in maps (58e311d) | 40 sites, `plain`, 30,000/s | 0.808 | 0.621 |
| One log entry less in a fallback, a reused store cursor, smaller replies (9f0c21b, f16f611) | the same | 0.621 | 0.600 |
| Start short tasks in turn (c60bee5, 0067003) | 10 sites, `mix`, 16,000/s, 3 processors a node | 0.641 | 0.642 |
| Resume parked tasks in turn too (321fdaf) | the same | 0.642 | 0.548 |
| For comparison, 1 processor a node | the same | 0.548 | 0.40 |

Two changes were for the tail. Checkpoints and compactions that yield to the loop (b8be2a3) took p99 from 386 to 279 ms, and staggering each
node's first checkpoints from 280 to 264 ms. `data-growth.md` and `orphans-at-scale.md` have later ones.

## What failed

| attempt | result |
| --- | --- |
| More heap growth between collections | Allocation went from 8% to 14% of CPU, because fresh memory is never in the cache, and p99 from 279 to 352 ms. |
| `GOGC=400`, on 40 machines at 30,000/s | 1.12 ms both ways; p99 520 against 406 ms. |
| Profile-guided optimization, on 40 machines at saturation | 36,178 against 36,198 a second. Inlining does not remove cache misses. |
| Coroutines (`iter.Pull`) for parked procedures, to avoid waking threads | Not built. A `Tx` may be used from any goroutine, and Go does not say which one is calling. |

We expected huge pages to be the large gain, and maps to be a small one. It was the reverse.

## What stands in the way

The profile is flat. A node at 36,000 `mix` bookings a second, on a machine of its own, by cumulative share:

| part | share |
| --- | --- |
| procedures, with their lock operations (11) and fan-outs (8) | 35% |
| messages: outcomes 7, replies 6, calls and the rest 6 | 19% |
| Raft, applying entries and timers | 14% |
| TLS and sockets | 10% |
| Go's scheduler looking for work | 7% |
| checkpoints | 4% |
| garbage collection in the background | 3% |

Outside the kernel, no source line has 2%. The largest are loads that miss the cache: a transaction's state is touched once at its call,
once when that is replicated and once at its outcome, 10 to 100 ms apart, and has left the cache in between. No allocation site has 10% of the bytes.

Next we would try decoding a whole frame before handling it, so that its lookups can be prefetched as those of outcomes are, and a form of procedure that
takes all of a frame's calls at once, without an activity object each. The second changes the public API.
