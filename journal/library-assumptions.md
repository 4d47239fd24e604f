# What the code assumes about Raft, Pebble and the operating system

Each assumption was compared with the source of the pinned version. Compare them again before an upgrade of either library.

| library | the code assumes | source |
| --- | --- | --- |
| raft 3.7.0 | Votes and append acknowledgements, the leader's own too, leave only as responses of a storage append, so the host can hold them until its log is synced. | `raft.send`, `appendEntry`, `newStorageAppendMsg` |
| | A node that is never ticked ignores vote requests while it knows a leader, until `ForgetLeader`. | `raft.Step`, `stepFollower` |
| | A replica that starts with a vote for itself grants no other in that term. | `canVote` in `raft.Step` |
| | A heartbeat's commit index is taken unchecked, so the host drops one beyond its log. | `handleHeartbeat` |
| | A local configuration change can commit entries at once, so each step that resets a follower's progress keeps a real quorum. | `switchToConfig` |
| | An unavailable snapshot changes no progress. | `maybeSendSnapshot` |
| Pebble 2.1.7 | `Ingest` returns after the directory and the manifest are synced. The table's writer syncs the table. | `DB.ingest`, `fileBufferedWritable.Finish` |
| | A failed manifest write calls `Fatalf`, and a failed compaction `BackgroundError`. | `version_set.go`, `compaction.go` |
| | A manifest's marker is replaced before the directory is synced, so the store syncs it first. | `atomicfs.Marker.Move` |
| | `Open` does not delete a table because of a manifest edit that is not yet durable. | `open.go`; `TestPowerLossAfterKillKeepsWhatOpenHasRead` |
| | A damaged manifest record is taken for the manifest's end, so the store keeps a mirror of the manifest. | `version_set.go` |
| operating system | The log's sync is `fdatasync` or a write with `RWF_DSYNC` on Linux, and `F_FULLFSYNC` on macOS. A new segment's name is synced before its use, and a failed sync is never retried. | Pebble's `vfs`, Go's `internal/poll` |
