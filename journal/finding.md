# Range locks, affinities and indexes

## Problem

A procedure could not read a range under a lock, keep records on one shard, or find records by content. A booking has 19 terms (18 voyages and an account), and
listing by them could cost `mix` about 1.5%, which is 7 µs a booking over three replicas. Figures are from a 32-core AMD EPYC virtual machine without other work, unless they say "busy".

## Range locks

| option | why not, or result |
| --- | --- |
| Next-key locks | Every insert would need its successor, so the hot path would need an ordered cache. |
| Validation at commit | An orphan could see a phantom before its validation, and a reading shard would need a vote. |
| A second lock table for intervals | Nesting, sweeps, logging, restoration and wound-wait would each exist twice. |
| **A shared lock on a record that names the range** | All those rules apply unchanged. A write first gives the range's holders a shared lock on its own record. Without a range lock, a write costs one nil check. |

Only the last was built. Its implied locks would accumulate under refused writes, so each inspection drops those without a waiter. A range lock never waits: the read stops at a
record with a writer and takes an ordinary lock there, which also keeps a stream of readers from starving a waiting writer.

The simulator found one livelock. A commit in steps removed an implied lock, and the waiter created it again before the next step. A transaction now implies no lock once its commit has begun.

## Affinities

A tag inside the name, as in Redis Cluster, would move any existing record whose name has the tag's syntax, because names are arbitrary bytes. A field of `Key` with two new key spaces
moves nothing. An affinity hashes like a name, so new records can join one that 0.1.0 stored.

## Listing

`go test ./internal/engine/index -bench Checkpoint -benchtime 12x` writes 360,000 records with 19 terms each to Pebble. Its figures are for one replica, and omit later compactions.

| design | added CPU for each record | added bytes | share of a booking's 460 µs, with three replicas |
| --- | --- | --- | --- |
| A store key for each term, derived at checkpoints | 19.4 µs | 414 | 13% |
| A record for each term, written by the booking or by a consumer of the feed | Not built: the same keys, plus locks and log entries. A consumer is also not fresh. | | above 13% |
| An index in the leader's memory, built at first use | Not built: none until then. By arithmetic 225 MB a shard at 100 million bookings, and a pass over them all after each failover. | | |
| **Segments of hashed postings, derived at checkpoints** | 1.1 µs, and 0.49 µs for freight's function | 98 | 1.0% |

The cost of the store is by key and not by byte, so a segment has one key for each of 4,096 buckets. On the busy machine the first version added 2.6 to 3.5 µs before any write, and freight's function 1.1 to 1.4 µs. I had estimated 40 ns
a posting, and it took 115: a CRC-32C of a short term, a cache miss for its bucket, and that bucket's growth. A multiplicative hash, a counting sort and a decoder that only skips removed those.

Three alternating runs of `mix` at 40,000 a second, with a checkpoint every 8 s, could not resolve the difference, because the host's steal time varied more. Node CPU a booking was 7.10, 0.522 and 0.528 ms
without the index, and 0.533, 0.459 and 0.462 with it. Disk bytes a booking rose from 5,130 to 5,550.

Results are in the order of a hash of their names, because a posting then has its own sort key and a cursor is valid on every replica. Name order would need a lookup in every segment for each page.

## Free windows

Window names have decimal numbers, so the names from `480` to `499` include `4800` to `4989`, and so on without bound. A read of each window's key costs exactly the windows examined, and needs no ordered
cache. Freight therefore uses no range read.

## What remains

| gap | size |
| --- | --- |
| A shard passes over a term's whole bucket for each page | Ten candidates take 0.05 ms at 30,000 records, 0.14 to 0.26 ms at 300,000, and 5 to 7 ms at 2.5 million, just after they were written. |
| An index cannot be read under locks | Writers would have to derive and lock their terms. |
| A rare term that shares its 28 bits with a frequent one reads that one's records | By arithmetic, about 13 of 1.8 million terms at 100 million bookings. Its pages are short, and correct. |
| Range reads are ascending and shared | The store's iterator has no reverse step. |
| The cost to `mix` of frequent listings or range reads | Not measured. |
