# Change feed

## Problem

Billing could not learn of a booking, and a procedure had no safe way to cause an effect outside the cluster. A feed has to be in commit order across all
coordinators, survive every change of membership, and cost a booking almost nothing, because it is always on.

## Where the changes are

Only the last option was built. The others were rejected by counting their work.

| option | work for each booking | other properties |
| --- | --- | --- |
| An outbox record at a shard | A call, a lock, a record on three replicas, and its deletion later | Cursors depend on shards, so a split must translate them. |
| Decode the shards' logs | None until somebody reads | A booking is 20 deltas in 18 logs, which would have to be retained, read and joined. |
| A record for each change at the coordinator | A key, a filter probe and a table entry on three replicas | |
| A record for each log entry | A fifteenth of that at 1,500 bookings a second, and all of it under a light load | |
| **Events in the decision's entry, stored in segments of 128 KiB** | One copy on each replica; no message | One key for about 900 bookings. Snapshots, repair and digests need no new code. |

Digests compare the replicas' stores, so segments end and are deleted only by records of the log. A leader's own retention settings therefore apply to all.

The feed has events and not writes. The coordinator never sees the writes of a remote procedure, and a consumer needs the booking, not its deltas. A freight
event repeats the booking's content. An event with only the ID would be smaller, but a reader would find later content after an amendment.

## Cost

`mix` at 40,000/s on 40 sites and one 32-core machine, 15 s, alternately without and with freight's events, which were then copies of the booking's record.
The host withheld processors in one run of each, for over 290 s in total.

| for each booking | without | with |
| --- | --- | --- |
| Node CPU, ms | 0.479, 0.464, 0.679 | 1.880, 0.474, 0.491 |
| Bytes between nodes | 5,066, 5,090, 5,413 | 8,590, 5,660, 5,567 |
| Bytes to disks | 3,938, 3,951, 4,022 | 7,086, 5,199, 5,196 |

A third more on the disks was too much. The encodings that followed, of which the last is in use; its CPU and disk bytes were not measured again:

| encoding | retained bytes | further bytes between nodes, in `BenchmarkEngines/mix` |
| --- | --- | --- |
| The booking's record | 369 | 442 |
| Sites without the prefix of the previous one | 32% fewer, but only 6% after Snappy | Not built |
| Names as the number that ends them | 155 | 272 |

## Who merges

| option | result |
| --- | --- |
| The client | A stock gRPC or JSON client cannot. |
| Any node, with no state | The busiest coordinator ends each page, so most of what the others sent is fetched again. Every small page costs a wide-area round. |
| **Any node, which keeps the unread changes for 5 s under the cursor** | Each change is fetched once, and the next batches arrive while the consumer works. Another node needs only the cursor. |

Coordinators close timestamps only when a reader asks, so a cluster without consumers logs nothing more. A page at the end of the feed takes two rounds: one finds the
last changes, and one closes their timestamps everywhere. One round would lower the lag, but a read after a booking could then miss it.

## Added coordinators

Relying on the topology that frames carry was the first plan. It fails in two ways: the feed would wait from `add-site` until the new node starts, and two replicas that
learn of the site from a cluster file can commit with clocks below a reader's cursor. An announcement in the anchor's log, which the new coordinator requests, solves both.

## Wrong guesses

- A reader that starts exactly at the oldest change would lose the race with the next deletion, on a cluster that is at its size limit. Deletion therefore trails the
  advertised start by an eighth.
- An executor's copy of the clock lost the wall clock in each step without input, so over 1% of the commit times were in 1970. No test looked at them
  closely enough; the benchmark's lag of a day showed it. The simulator now checks them.
- The simulator's check assumed that nothing commits after its last read. A root that an outage has isolated can.

## Speed of consumers

These figures are from one 32-core AMD EPYC virtual machine, and an encoding of freight events that was 2.4 times as large. With 40 sites at 10 to 80 ms and 58,000 commits a
second, one Go consumer had a lag of 209 ms at the median, 285 ms at p99 and at most 353 ms. Events cost `mix` about 2.5% of its CPU, which is within the
[noise of those runs](#cost). In the current encoding they add 5% to the bytes between nodes.

| one consumer of a backlog, 3 sites | page of one change | changes a second in full pages |
| --- | --- | --- |
| Go | 1.5 ms | 171,000 |
| gRPC | 1.2 ms | 62,000 |
| HTTP/JSON | 1.3 ms | 12,000 |
| TypeScript, on a busy machine | 8 ms | 11,500 |
| `fencetx changes`, on a busy machine | 0.12 s for the process | 31,000; 7,100 with `--json` |

The first three rows have bookings of 20 slots. The last two read the bookings of a 3-site `plain` run from the store, after a restart. Each figure is one run.

```sh
fencetx bench --scenario plain --rate 60000 --warm-up 5s --duration 20s --feed-consumers 1
go test ./freight/freightservice -run '^$' -bench ReadChanges
```
