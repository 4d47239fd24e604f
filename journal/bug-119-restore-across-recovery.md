# A forced recovery left the shards with different states of a restore

**Found by** model-labelled tests of real processes.

**How it showed.** A recovery from a replica that had failed during a finished restore closed that shard again. The advised repeat of `restore` then closed all other shards, failed its comparison,
and left 40 commits unreadable for good. And a shard that `--accept-empty` restarted during a restore served without its records, after which the repeat was refused.

**Cause.** The restore read one shard's marker, and took the others for copies. A shard's gate read only its own, which a recovery can remove or take back.

**Fix.**

- The restore reads every marker. If one says `finished`, it closes, writes and compares only the shards whose marker is unfinished. Otherwise the most advanced marker counts.
- Each shard checks its own marker before it takes a batch. A repeat therefore cannot insert a record again that an application has deleted, even from an earlier release's command.
- If some replica reports a started restore and none a finished one, the plan names it for each shard that may lose commits. Such a shard without a marker is closed from its first call, and its leader logs the marker.

**Options not taken.** Opening a shard that has lost a restore's end needs no backup, but serves an arbitrary part of its records, although the file has all. Refusing `recover` during a restore leaves only a rebuild.
Closing every shard of the plan would also close those that release 0.1.0 left open during an unfinished restore, after a recovery that loses nothing.

**Cost.** Each change of the markers takes one more round trip. A shard that has lost a restore's end stays closed, and prevents backups, until the same backup is given again.
A restore that was only prepared closes no emptied shard; it has written nothing, and its repeat checks that the cluster is still empty.

**Tests.** `TestRepeatedRestoreClosesServingShards` and `TestEmptiedShardServesDuringRestore`, each with a mutant.
