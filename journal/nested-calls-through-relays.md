# Nested calls through relays

**Decision:** each hop sends the frame of a nested call at once, within a budget, and a node's first call to a site opens the links to all shards of that site.

## Problem

On 1,000 simulated machines the bookings' p99 was [338 ms](hop-batches.md#the-thresholds-for-1000-machines), where the design's prototype had 207. A temporary patch of `loadbench` grouped the latencies by outcome.
On 300 machines, bookings that got their first berths had a p99 of 192 ms. Of the 181 bookings above 220 ms, 125 had taken a second choice at another site, and 23 had found both choices taken.

That fallback is a nested call between two shards. Their nodes usually had no link, so the call waited for a handshake. Handshake, call and reply each crossed three hops, of which two send a bundle every 20 ms.
Direct links already sent nested calls early, but bundles ignored the hint. The prototype made no nested call.

## Each change

All figures are from simulated time, one run each, with `-cores 1 -proposal-interval 20ms -records-per-site 2000`. Counts are per booking. These runs add
`-sites 8 -machines 25 -rate 5000 -warm-up 1s -duration 500ms`, and each row builds on the last one that was kept:

| change | booking p99, ms | p50 with a fallback to another site, ms | quote p99, ms | socket writes | busiest machine, writes/s |
| --- | --- | --- | --- | --- | --- |
| None | 320 | 224 | 272 | 30.7 | 2,052 |
| **The first call opens the links of its site** | 295 | 200 | 271 | 30.6 | 2,078 |
| Early bundles with only the envelopes that are queued; rejected | 267 | 174 | 408 | 32.2 | 2,252 |
| **Early bundles that hop batches and other frames join** | 260 | 169 | 310 | 32.0 | 2,218 |

**The first version of early bundles starved the hop batches.** A batch waits until a regular bundle is due, and each early bundle postponed that by an interval. The quotes wait for those batches.
Their 310 ms in the last row did not recur after a longer warm-up. We suspect the learning of their margins, and did not check that.

The report of a required failure and its acknowledgement now also count as nested messages, because a booking with both choices taken waits for that round trip. That was not measured alone. All three changes:

| cluster and load | code | booking p50/p99, ms | quote p99, ms | cancel p50, ms | messages | socket writes | busiest machine, writes/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 sites of 25, 6,000/s, 0.5 s after 2 s | before | 161/315 | 267 | 366 | 83.0 | 37.8 | 2,174 |
| | after | 156/237 | 265 | 226 | 83.9 | 39.6 | 2,378 |
| 6 sites of 18, 2,000/s, 1.5 s after 4.5 s | before | 146/234 | 237 | | 89.5 | 49.6 | 2,216 |
| | after | 146/196 | 237 | | 90.5 | 51.0 | 2,386 |

In the last row one of 3,008 bookings failed with a conflict after retries, against none before. It was not examined.

**The price is 8 to 9% more writes at a relay,** and one message a booking. A relay of 1,000 machines was already above its threshold of 3,200 writes a second, and may now send up to 400 bundles a second early.
We accept that because T9 bounds the latency and not the writes, and because a late hop gets no early bundle. Real one-core relays were not measured.

**These changes have not run on 1,000 machines.** Two such runs were stopped, because half a simulated second took over 5 minutes on the shared machine.

## Why three thresholds cannot be met

The design took its thresholds from a prototype with another workload and another layout.

| figure | threshold | the prototype | `loadbench` |
| --- | --- | --- | --- |
| Messages | 70 | 26.5 calls: 17.5 voyages, 4 puts and 5 for the quote | 33 calls, so 66 messages before Raft's 5.9 and the 6.5 batches |
| Socket writes | 8 | One relay a site | Three, as the design requires. Its own budget for each machine adds up to 11.4. |
| Links after a cold start | 40 a node | Only the cluster's sum of end-to-end links | The highest number of nodes to which one node has written |

Both count a message and a frame once at its source, and a batch and a write at each hop. So the first two rows differ in the work, and not in the counting.

We located the keys of 20,000 bookings of `mix` on 40 sites of 25 shards. A booking needs 24.0 shards and its ID's: 17.4 for voyages, 1 for the account, 1.9 for windows, and 3.7 for the records of its four berths.
Its quote needs 5, and cancels, repeats and fallbacks about 3. **The earlier floor of 71 messages was too low, and its guess that quotes repeat was wrong.** It omitted the berths' records, which hash to other shards than their windows.
The floor is 78. Placing a berth's windows with its record would save 4 messages, but would change the record format and load the shards of popular berths.

No reading of "links" passes, except the mean of the connections, which was 20 on 300 machines. A relay needs 24 connections in its site and 39 to its partners, the standby ones included.
End-to-end links are more, because the design connects each coordinator to all 1,000 leaders before it is ready.

## What remains of the tail

On 300 machines, 42 of 3,031 bookings still exceed 220 ms, and 33 of them tried a second choice. A short run overstates both causes:

- The workload sizes its windows so that 5% of first choices are taken over the whole run. `loadbench` measures the end of the run, where that share is higher: 14% of the bookings fell back, instead of 10%.
- In a run of 2.5 s, we estimate that a tenth of the taken windows still have the lock of an unfinished booking, for which the next one waits. In a run of 120 s almost none would.

A fallback also writes its record at a third shard before it claims the window, so it makes two nested calls in turn. Moving that record would change the record format.

## Not changed

| item | reason |
| --- | --- |
| One revocation for each coordinator on 1,000 machines | A larger share raised the bytes of an outage from [1.51 to 2.05 times](hop-batches.md#revocations-after-an-outage) the steady ones, against a threshold of 1.5, and goodput returned no sooner. The bookings that lose a call with a fallback still wait for their deadline. |
| Bytes on 40 nodes | `-sites 40 -rate 30000` sends 5,426 bytes a booking: 2,324 of Raft, 1,690 of calls, 646 of replies and 295 of trailers. A relative quiesce time in each call would save about 80. Only [a stronger codec](disk-bytes.md#codecs-for-entries) is of the size of the 800 that real machines need. |
