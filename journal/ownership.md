# Ownership of records, and old shard maps

## Problem

Before splits, the shard of a record followed from the cluster's creation, so no shard checked what it was asked for. With splits, a client, a node or a
running transaction can have an old map. It could then write a record's abandoned copy, or list a range without the half that has moved.

## Where the map lives

The options in this entry fell to the reasoning in their rows. Only the chosen ones were built.

| option | why not, or why |
| --- | --- |
| Each shard's descriptor has its range, as a hint (the first design) | Descriptors spread one by one, so a directory can have the source's new range without the target's. Every reader would have to detect holes and overlaps, and clients get no descriptors. |
| One change of the topology moves the records (chosen) | Every version is an exact partition by construction. Frames already carry changes ahead of their messages, and clients already fetch new versions. A move needs the first shard for its publication, but not to serve. |

Exact coverage then needs no union of ranges. A reader takes the owners of one version, and each confirms one number, its epoch.

The first interface wrote both ownership records and the topology in one transaction, and let a pending write of the record block the range. It lasted seven minutes:
the locks of open holds must move in the same step as the owner, which no wide-area transaction can do ([splits](splits.md)). The record is now written through the log, and the
move is published afterwards. For the same reason the epoch is not the cluster's count of moves: two shards can cut at once, before either knows its number.
The timestamp of the acquisition is not stored, because the target already refuses every timestamp below its oldest version.

## What a shard does with a record that has left

| option | why not, or why |
| --- | --- |
| Answer `wrong_shard`, and let the client retry the transaction | A hold cannot be retried, and keeps its map for hours. Between the cut and the publication no newer map exists, so retries would spin. |
| Answer `wrong_shard`, and let the caller repeat the operation | A sequence may be half done, a procedure has already run, and the caller would need a wait for the topology. |
| The former owner forwards the operation as a call (chosen) | A handover already turns an activity's operations into calls, so nesting, votes and required failures needed no new rule. It costs one round trip between the two leaders for each operation of a stale caller. |

Range reads and index reads are forwarded in the same way: a shard with a later epoch reads its own part and the shards that have split from it since. That also keeps the cursors of
an archive run valid, which name a shard for minutes. Scans and backups are not forwarded, because their later pages address each view directly. Their pin fails, and the client pins again.

## Metadata does not move

Some metadata records were located by the hash of a name, and a moved partition or range would have hidden them.

| record | now located by | wrong result otherwise |
| --- | --- | --- |
| The restore marker's master copy, `legacy-id`, `ancestors` | The cluster's first map | A restored cluster forgets its lineage, and refuses its predecessor's archive. |
| An archive's receipts | Each former owner of the first record, newest first | A resumed run reports freed documents as unconfirmed. |

A receipt shares its shard with its first record, so that a forced recovery loses both or neither. That does not hold for a file that is unfinished while this record moves.

## Cost

A shard that has never split computes no hash: no version of the map routes a foreign record to it. Its check is two loads and a comparison.

`bench --scenario mix --rate 30000 --records-per-site 10000 --warm-up 5s --duration 25s`, the commit with the checks against its parent, in turn on one 32-core virtual machine:

| commit | CPU seconds of a run | seconds that the CPUs waited for the host |
| --- | --- | --- |
| parent | 820, 708, 707 | 132, 276, 228 |
| with the checks | 742, 716, 719 | 286, 201, 178 |

The medians differ by 1.6%, inside the parent's range, and the listed nodes used 0.43 to 0.48 of a core with either commit. The host was too busy to resolve a smaller difference.

## What the random runs found

The simulator splits shards in 40% of its seeds: under faults, beside a restore, and while two or three disks are lost. It keeps addressing 40% of the records at their former shards.
The first 100 seeds with splits had two failures. After the changes below, 146 further seeds with 649 splits passed.

| seed | finding | change |
| --- | --- | --- |
| 238 | A target lost all its disks after the move was published. It then owned its range by the topology, without the copy, and reported no gap, because no coordinator had ever sent it those commits. The same happens if it loses only the last page. | A target without its ownership record logs `lost_records` for every coordinator. The gap of a damaged target ends at the present. |
| 66 | The final read timed out, because one call forwarded hundreds of reads in turn. | The final read uses the newest map, as a client's next transaction does. |

Reading the code found three more, before any run:

- The timer service took the due times of copied timers while the target's scans still omitted them, so they would never have fired.
- A forwarded operation at the limit of nesting would have failed with `invalid_argument`, which a keyed run records as final.
- A client of an earlier library numbers groups by their sites. After a split and then `add-site`, it would have written one site's records to another. Nodes refuse it in exactly that case.
