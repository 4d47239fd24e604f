# An export lacked commits, and `discard` deleted their only copy

**Found by** model-labelled tests of real processes after forced recoveries, and a review.

**How it showed.** `export-replicas` exited with 0 in three cases in which its file was incomplete. After one wrong bit in a stopped node's log it had 5 of 50
acknowledged records. For a damaged set-aside replica it had none. While copies were pending it had one replica of four. `discard --accept-loss` then deleted everything.

**Cause.** The export used the rules of a serving replica, which applies nothing after a lost entry or to a damaged checkpoint, and took that stop for the end.
It listed only finished copies. Nothing connected a discard with an export, so it also deleted a directory that had stopped since, or newer gaps.

**Fix.**

- The export restores what is readable of the checkpoint, skips damaged key ranges, and applies every run of entries. A replay used to keep only the last run after a loss, and now keeps all.
  A shard's writes refer to earlier grants by their distance, so the shard empties its slot log at each loss; it would otherwise export another record's value.
- The export fails for each damage mark, and for data of a group that it cannot open. A copy marks the damage that makes it omit keys.
- The export and the discard wait for pending copies, which `status` lists.
- A complete export ends with *receipts*, which are hashes of what it has covered. The command confirms them to the node once its file is durable. `discard` refuses anything without a
  receipt, also with `--gaps`, unless it gets `--without-export`.

**Options not taken.** A `discard FILE` would need no state in the node, but would break the documented pair of commands. A node that counted the end of its stream as an export
would trust a file that a full disk had cut short. Receipts on disk would survive a restart, but need a format and free space.

**Wrong guess.** Failing while a copy is pending seemed enough, but every script would then have to repeat the export.

**Cost.** A restart between the two commands needs another export. A script that discards without an export needs the new flag. The export applies a log twice.

**Tests.** `TestExportOmitsDamagedReplica`, `TestExportOmitsDamagedSetAsideReplica`, `TestExportOmitsPendingCopies` and `TestDiscardDeletesUnexportedReplica`, each with a mutant,
and `TestPartialTransactionIsReportedUntilDiscard` for gaps. The tests of the recovery fixtures no longer repeat the export or the discard.
