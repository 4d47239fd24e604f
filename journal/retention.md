# Retention and incremental backups

Times are from a shared 32-core machine with a load average near 70. Rejected options were estimated, not built.

## Where the floor lives

| option | cost to a booking | problem |
| --- | --- | --- |
| The procedure reads a floor record beside its insert | A second lock and its log bytes | Every application must remember it, and each open hold blocks the floor from rising. |
| One floor in each shard's state | None | Backups, restores into other shards and splits each need code to carry it. |
| **One record in each of the 4,096 partitions, which the shard checks at a grant** | No allocation or message. For a UUIDv7, a parse, a hash and an array lookup | A raise writes 4,096 records, about 60 kB on each replica. |

The record's name hashes to its own partition, so backup and restore needed no code for it. A restore needed one exception: it inserts the records of old, unfinished IDs after their floors.

One floor for all IDs was rejected: `prune-keys --older-than 1h` would expire booking IDs, and the unrelated records of an application that names them by UUIDv7s.

The first version raised the floor at the start of each run. A configured rule would then write floors into an empty cluster, which a restore refuses. A run now raises it before its first deletion.

## What is finished

A record has no time, and windows and voyages have no dates. Adding a time costs every booking bytes and helps no stored one, so the operator names the past windows and departed voyages.

Deleting a past window's record would let it be sold again. An empty tombstone for each window frees half at best. Every booking already reads its berth's record, so that has the first open window.
The price is that an open hold on a berth postpones the freeing of its windows.

## Files

Appending only, with "the last line wins", loses nothing, but a sum over the lines would count a booking twice after each crash. A manifest beside each file lets the next run repeat
exactly that deletion. Dropping the line of a record that is merely locked would be unsafe, because a delayed deletion from before the crash may hold that lock. So a line goes only if its document has changed.

## Disk space

Pebble compacts level 0 at 16 sublevels, so an idle cluster would keep deleted values. Counting deletions in the store misses tombstones, which are overwrites, and a follower does not know the size of
what it overwrites. Compacting whenever a node is idle would follow every bulk load. So the freeing transaction logs its byte count, and each replica compacts its range at half of its size.

## Incremental backups

| option | cost while no backup runs | points | cost of an increment |
| --- | --- | --- | --- |
| Keep and ship each shard's log | Every logged byte stays on disk, and crosses the network once more | Any timestamp | The changes |
| A commit timestamp in each stored record, and tombstones for deletions | About 8 bytes for each of a booking's 20 writes, in each checkpoint, and a new disk format | Each backup | A scan at the shards, and the changes on the network |
| Each leader tracks the keys changed since the last backup | A set insertion for each write; lost at a failover | Each backup | The changes |
| Copy new tables of the store | None | Each backup, after an extra protocol, because checkpoints are no consistent cut | Compactions rewrite unchanged records |
| The change feed | None | None: it has events, not writes | |
| **The command compares a snapshot with its earlier files** | None: no node runs new code | Each backup | A full read, and a file with the changes |

The budget was 0.5% of the main job, which the first three are unlikely to meet. Fingerprints of whole records replace sorted merging, so a chain survives any change of the shards.
Comparing digests of key ranges at the shards would save the transfer, but only where changes cluster in the key order. It was not built.
