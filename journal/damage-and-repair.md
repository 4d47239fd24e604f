# Damage and repair

## Problem

Model-labelled checks of release 0.1.0 found three failures. A table with an earlier table's content passed every checksum, and a sold slot was sold
again. One wrong bit in Pebble's manifest gave an older store, and the node discarded its intact log. One wrong bit in a table stopped the whole node,
so three bits in different shards stopped the cluster. The options below were compared by reasoning, and only the chosen ones were built.

## Finding a wrong table

| option | verdict |
| --- | --- |
| A running digest of all records in the checkpoint's manifest | Each write must read the old value. A check reads the whole store, so a restart waits or serves unchecked data. |
| A checksum in each value | An earlier value has a valid checksum, and an absent key has none. |
| The table's number in its properties | Finds a replaced file, but not one lost block. |
| **A checksum for each page, in a second file that includes its own name** | Each read is checked when it happens. It costs one sync for each table, and 1 MiB of memory for each GiB of open tables. |

`BenchmarkCheckpoint` at `-benchtime 6x` on three processors of a busy machine took 1.68 / 1.93 / 1.90 µs a key before and 1.54 / 1.86 / 2.21 µs after, in
alternating runs. A cold read now covers whole pages, which was not measured.

A table without a valid checksum file is adopted if it passes Pebble's checks. That covers the old format with no special case. A lost write together with
a damaged checksum file is then left to the digests.

Digests need all replicas at one index, and checkpoints are deliberately out of step. So a log entry requests a checkpoint, and each replica scans that.
At first this was an extra checkpoint, which added tables and brought compactions forward. The leader now sends the entry when its own checkpoint is due.
Only records are hashed, because a machine's state has the local clock.

## Confining it

| option | verdict |
| --- | --- |
| A Pebble database for each replica | Every store would need a migration, and descriptors would lose their order with checkpoints. |
| Excise the table's key range | Also drops the intact tables of that range before a repair exists, and Pebble must read a table that is excised in part. |
| **Record the range, and replace the file with an empty table** | Compactions continue and nothing else is lost. Pebble has no call that evicts a file from its caches, so the database is reopened. |

The replacement is padded to the original size, because Pebble's statistics job calls `Fatalf` on another size even with `DisableConsistencyCheck`.
A missing table was expected to fail `Open`. With that option it fails `SSTables` instead.

A check of the manifest alone would have turned one wrong bit on each node into a restore from backup. A mirror costs one sync for each batch and makes it harmless.

`Fatalf` must not return, and Pebble calls it with its locks held after a failed manifest write. The file system wrapper therefore hides that error from Pebble,
fails the store and freezes the files. The database then closes normally.

## Repairing a replica

Deleting the replica would have been simplest, but makes it an empty disk: two damaged checkpoints would then lose commits that both logs still hold. A damaged
replica keeps its log and votes instead. That created a deadlock when it has the longest log, so its peers copy that log as they copy a learner's. 4 of 1,000
random seeds then found a second one: the peer asked for entries from its commit index, which the damaged replica had dropped and could not replace with a snapshot.

The simulator found that a repair never started under load. A leader waited for a checkpoint that its log in memory continued, but it retains no entries for a
follower whose log is current. Such a follower needs none.

The same copy closes gaps in logs. Entries after lost records stay detached until the gap is filled, so three logs with different gaps repair each other.

## The shared log

A group without a quorum has entries that no checkpoint can include, and so retained the log of all groups. Putting them into the checkpoint would have changed
its format and the snapshots. Writing them to the end of the log again changes neither. With two of five nodes stopped and 2 GiB written to another group,
the log stayed as large as that of an unaffected node.
