# A lost descriptor or topology made a node discard intact replicas

## Found

By the model-labelled storage and recovery testers. One flipped bit in the table of a descriptor or of the topology, or an emptied `store/`, made a node delete a replica that had been moved to it, or discard the log of an added site's group. On three nodes the group's records were gone. A full disk printed the advice to empty `store/`.

## Cause

Absence was taken for proof in four places.

- An unreadable directory entry was replaced by the descriptor of epoch 0, which lacks the node, and rule N4 then deleted the replica.
- The replay skipped the records of each group without a loaded replica, and the next start of a replica wrote a record of term 0 after them.
- A group that the topology lacked got a new entry when it became known, without a read of the stored one.
- `datadir.Open` added the advice to every error.

## Fix

Log records and store keys are evidence of a replica (`consensus/load.go`). Only a readable entry that is not older than the log overrides them. The records of an unknown group stay in memory and in the log, and the group is loaded by the same code when it becomes known.
A replica whose descriptor was lost is deleted only after a leader that serves has sent the current one. The advice needs `ErrDamaged`.

## Twins

Also fixed: a store that is rolled back to before a move; the rewrite of the node's own keys, which deleted all tables of an unknown group that had one damaged table; the truncation of the log. `hasUnownedKeys` is gone, because such keys now load as a replica with a damaged log.

## Failed attempts and wrong guesses

The report's guard `Epoch > 0` was rejected by argument: any peer can send a logged descriptor that precedes the move. The test sends one.

## Cost

A start holds the retained records of deleted replicas in memory until the replay ends. After the loss of a store, such a replica shows as removed and damaged until its leader is heard. If no node and no record has the topology any more, the log is not truncated. No format changes.

## Tests

`TestUnconfirmedDescriptorDeletesReplica`, `TestUnknownGroupLosesItsLog` and `TestUnknownGroupLosesItsDamagedCheckpoint` in internal/consensus, each with a mutant; `TestFullDiskGetsNoAdviceToMoveFiles`.
