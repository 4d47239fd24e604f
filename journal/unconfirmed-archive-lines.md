# Archive lines that no receipt confirms

**Problem.** Without a [receipt](bug-34-overlapping-archives.md), a record that is already freed counted as freed by this batch. Its
line stayed in the archive as if it were final, although another run may have archived a newer one.

| option | result |
| --- | --- |
| Drop the line | Tried earlier: it deletes the only copy in `TestMissingReceiptDropsDocument`. |
| Require a receipt in the service's `FreeFinished` (not built) | It breaks every existing loop, and a restore still loses the receipt. |
| **A third state, unconfirmed** | The response names the tokens, and the lines move to a marked file. Nothing is lost or claimed. |

The marked file keeps the extension `.jsonl`, so a script that reads all such files cannot miss an only copy.

**Batches across shards.** A batch went to the shard of its first token. After a restore into more shards, that shard fetched up to
1,000 remote records in turn and exceeded the deadline. The root now groups the tokens by their current shard and calls the shards in
parallel, under the same receipt.

**What remains has no fix.** After a restore, the cluster is in the same state whether this run or another has freed the record, and the other run's files may be in any directory.
Dropping the line loses the only copy in the first case, and keeping it leaves an outdated one in the second. Only the mark is true in both.
