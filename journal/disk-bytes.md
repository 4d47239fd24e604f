# Bytes to disks

## Problem

At 50,000 `mix` bookings a second, 4d098ff would write 460 MB/s before any compaction, to one disk that gives about 620.

## Where the bytes go

`fencetx bench --scenario mix --rate 36000 --warm-up 8s --duration 20s --keep-data`, three alternating runs on a dedicated 32-core AMD EPYC virtual
machine with ext4. A throwaway program decoded one node's files. "After" is 4d63152 with [compressed entries](direct-calls.md#log-bytes), so it also has
the shorter lock headers and the exact commit timestamps. Figures are bytes for each committed booking, for three replicas together.

| source | 4d098ff | after |
| --- | --- | --- |
| Locks on voyages, accounts and berths | 2,700 | 2,120 |
| The booking record in its lock | 1,320 | 1,180 |
| The booking record again, in its write | 1,110 | 1,100 |
| Writes of counters and windows | 920 | 960 |
| Commits and ends | 370 | 600 |
| Decisions, closed timestamps and entry headers | 250 | 260 |
| **Entries, as stored** | **6,670** | **4,340** of 6,220 |
| Padding of frames to 4 KiB | 280 | 330 |
| Raft's headers | 8 | 8 |
| Checkpoints | about 1,500 | about 850 |
| Writes that the kernel charges to the nodes | not reported | 5,526, 5,522, 5,563 |
| **Writes at the device**, from `/proc/diskstats` | **9,100, 9,200, 9,300** | **6,300, 6,400, 6,300** |
| Loopback traffic, with clients and TCP headers | 7,900 | 6,800 |
| Node CPU, ms; it includes all other changes in between | 0.581, 0.577, 0.575 | 0.592, 0.595, 0.588 |

We expected padding to matter, and it is 5%. Segments are never filled with zeros. The device's further 0.8 KB is probably the file system's
metadata for each sync of a growing segment. Runs on 40 separate machines reported 11.9 KB before any compression, against 7.2 on one machine. Their
booking IDs are 9 bytes longer, which explains about 0.25 KB; the rest was not examined.

## Changes

Times are from `GOMAXPROCS=1 go test -run '^$' -bench Checkpoint -benchtime Nx ./internal/storage/pebblestore` without cgo, on a shared machine with a
load average above 70. The variants ran at the same time. A booking has about 13 keys in checkpoints.

| 10 batches | CPU for a key, µs | read of a stored key, µs | size, MiB |
| --- | --- | --- | --- |
| No compression | 2.28, 2.25, 1.60 | 23, 19, 21 | 223 |
| **Snappy** | 3.06, 2.87, 2.32 | 28, 25, 20 | 142 |
| Snappy with blocks of 16 KiB | 2.79, 2.48, 2.31 | 50, 39, 34 | 139 |
| **Snappy, and a key filter that grows 16-fold** | 2.49, 2.42, 2.33 | 30, 25, 24 | 142 |

Real tables shrink more than the benchmark's, to 53%, and a stored booking from 450 bytes to 250. That reverses the [earlier choice](checkpoint-store.md),
for about 1.5% of a booking's CPU time. Pebble replaces MinLZ by Snappy in row blocks, so it is no option.

Each growth of the key filter scans the store, which was 1.7% of a node's CPU time on separate machines. The filter now reaches its limit of
`block-cache-bytes` at 1 million keys instead of 4 million.

| sublevels that start a compaction | CPU for a key after 33 batches, µs | read of a stored key just before a compaction, µs |
| --- | --- | --- |
| 8 | 3.98, 4.08 | 31, 30 |
| **16** | 3.31, 3.49 | 35, 32 |

A compaction rewrites a replica's whole next level, so its bytes grow with the square of a run's length until that level has 512 MiB. In one run of 425 s on
5 sites with 8 sublevels, compactions wrote nothing for 120 s, 1.2 times the checkpoints' bytes by 305 s and 1.6 times by the end. By arithmetic, 16 sublevels
halve that in a long run; no cluster run measured it. Overwritten records also stay on the disk twice as long. Deeper reads had been the reason against it, and most no longer block a shard.

The scrub read at 4 MiB/s and then paused four times as long. Nodes that start together therefore read together: 100 to 120 MiB/s at the device, in bursts
that lengthen with the store. After its first pass it now reads evenly at 1 MiB/s, in a fixed order. Its effect on latency was not measured.

## Codecs for entries

Entries of 29 KB from `BenchmarkEngines`, the least of nine timings on the shared machine. A booking has 2 KB, which one node compresses.

| codec | size | compression, ns a byte | decompression, ns a byte |
| --- | --- | --- | --- |
| Huffman alone | 77% | 2.8 | 0.8 |
| MinLZ | 71% | 2.0 | 0.7 |
| S2, which is close to Snappy | 69% | 2.2 | 0.7 |
| S2, better | 63% | 3.8 | 0.9 |
| S2, then Huffman | 59% | 4.0 | 1.2 |
| Zstandard, fastest | 52% | 6.7 | 1.1 |

Zstandard would save another 1 KB on disks and 0.7 KB between nodes, for about 12 µs a booking. CPU time is further from its target than bytes are.

## What remains

The goal of half is missed. A commit that refers to the value in its lock would save about 0.55 KB. That and Zstandard together would come close.
Frames aligned to 512 bytes would save 0.3 KB, but a torn write of a 4 KiB sector could then damage a synced frame.
