# Sequences, one-round repeats and compiled JSON

## Problem

In profiles of `mix` at 63,000/s on 40 machines of 3 cores, procedures took 21% of a node's CPU. A third of that ran on the shard executor, which was the busiest
thread: a booking called a procedure at each shard where it had more than one operation, and took a window in a subtransaction of that. A repeat took two
wide-area rounds. An application with JSON structs and an idempotency key reached at most half the goodput of the built-in booking.

## Several operations at one shard

| option | verdict |
| --- | --- |
| One call for each operation | Not built. It adds about 6 calls to a booking's 19, and two `Add`s of one voyage become siblings, each uncertain about the other. |
| The root tries the second choice | Not built: a second round for every fallback. |
| Claim both choices at once and cancel one | Not built. Every booking would lock a window that it does not need, and report a failed child to all its shards. |
| `Batch` merges the steps of a shard by itself | Not built. An interrupted step would undo its neighbours, which are promised to fail by themselves. |
| An explicit sequence, with a procedure that runs only after a lost insert | Chosen. |

The fallback tries all later choices from the first choice's shard. It used to call the next choice's shard even if that was its own, which cost two log entries.

`BenchmarkEngines` at 50,000 bookings went from 175 allocations a booking to 149 with sequences. Recycling the lists of one-shot roots, and a scratch buffer for
step results, brought it to 131. The root itself is not recycled, because user code may keep its `Tx` or context. The run is shorter than a second of simulated
time, so it includes the filling of the pools.

The first version recycled the list of participants before the releases were sent. The fixed seeds and the library's and freight's tests passed, because a waiter's
inquiry releases the locks too. One of 400 fresh simulator seeds failed. `TestReadLocksAreReleasedWithoutAnInquiry` now covers it.

Not built: encoding a fan-out straight into the outbox, since starting calls was 1.6% of the profile; and lazier decoding of decisions, since applying them was 0.4%.
What remains at the root is spread thinly over about 15 KB (estimated) that each booking leaves for a round trip and finds evicted from the cache.

## Rounds

Freight clients drove the engines of `BenchmarkEngines` with 60,000 bookings of `mix` at 20,000/s, without quotes, and with 10% of first choices taken. Times
are simulated, so they have the round trips and the batching but no processor or disk time.

| request | count | before: p50, p99 (ms) | after |
| --- | --- | --- | --- |
| First choices | 47,700 | 116, 131 | 116, 131 |
| Fallback at the same site | 4,700 | 124, 229 | 116, 203 |
| Fallback at another site | 5,200 | 121, 219 | 121, 220 |
| Rejection in the first round | 2,600 | 120, 221 | 117, 206 |
| Repeat | 540 | 214, 327 | 118, 218 |
| Uncertain stock, then committed | 80 | 442, 515 | 220, 317 |
| Uncertain stock, then rejected | 65 | 384, 502 | 218, 328 |
| All: p99, p99.9 | 60,946 | 218, 456 | 180, 341 |

**The p99.9** was the bookings whose stock was uncertain: an attempt, a snapshot and another attempt. Waiting in the second attempt takes two rounds, but if every
request for a popular sold-out record waited, they would queue with its refunds. In the table, a node let one booking in 250 ms wait for each record. Ten others took three
rounds, and 24 repeats that conflicted or waited took about 470 ms. A second attempt that does not wait was not built: the same transactions are often still open.

That rate limit was too generous. A booking now waits only if its node has seen no uncertain outcome of the record for 250 ms. In `sell-out` on 6 sites at 1,500/s,
with the three builds side by side on an overloaded machine, the bookings' p99 was 1,245 ms without waits, 1,469 ms with the rate limit, and 945 ms now. An earlier
pair of runs gave 986 ms without waits and 2,345 ms with the rate limit. The table's last row is now 181, 375.

**A repeat** needs the choice that each berth request took. Reading the fallback records in the first round would cost every booking two more locks. Instead a
claim stops at a window with the booking's own ID. If it finds a free one first and only one choice is left, that is the answer. The error is recorded, which
gives it a timestamp and confirms the coordinator's term.

## JSON

A strict decode was `json.Unmarshal`, a `json.Marshal` and a comparison. An idempotency key decoded the input into maps, and each member once more.
`DisallowUnknownFields` alone misses repeated members. Now a plan for each type handles regular values in one pass. It passes a time, map or float to the general
codec, and gives up on anything irregular, so the rules and errors exist once. A random test and a fuzz target compare the two byte for byte.

`BenchmarkOrder` (1 KB; one run on a loaded machine):

| | general | compiled |
| --- | --- | --- |
| Encode | 11 µs, 102 allocations | 3.6 µs, 1 |
| Decode | 27 µs, 46 | 8.5 µs, 6 |
| Canonicalize | 107 µs, 647 | 12 µs, 7 |

In the engines alone, a booking of `application` still takes 2.1 times the CPU of one of `plain`, and 557 allocations against 108. Each of its 19 calls has a task
and a tree, where the built-in booking has operations.

## Whole cluster

40 sites on 32 idle cores at 20,000/s, one run of 8 s each, 7fce0de against 2f78607. The latter still had the rate limit, and also has the shard's direct calls
and changes to batching, so the gains in CPU are shared. At this rate the fixed cost of frames and syncs is large, which flatters the ratio of `application` to `plain`.

| scenario | node CPU a booking (ms) | bookings' p50, p99, p99.9 (ms) | bytes between nodes |
| --- | --- | --- | --- |
| `plain` | 0.83 to 0.79 | 156, 192, 270 to 149, 178, 246 | 6,251 to 6,257 |
| `application` | 1.38 to 1.05 | 289, 5,005, 5,038 to 158, 207, 261 | 13,215 to 13,322 |
| `mix` | 0.98 to 0.92 | 158, 201, 435 to 153, 195, 284 | 7,537 to 7,520 |

The repeats of `mix` went from a p50 of 283 ms to 155, and a p99 of 550 ms to 520.
