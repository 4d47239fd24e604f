# A replaced member deleted the only copy of a commit

## Found

Suspected from reading, as a twin of bug-13, and shown on simulated nodes. Two voters returned to old disks, were falsely declared current, and replaced the third, which was down.
On its return the third deleted its replica, and then reported the loss that this replica could have undone.

## Cause

Rule N4 deleted a replica as soon as a descriptor with three voters lacked it.

## Fix

A voter that learns of its demotion from another node keeps its replica until a serving leader has found the node's evidence in its history.
If the group has a loss, `recover` offers the removed replica and needs `--from`.

## Twins

The state is not stored, so every replica that starts as a non-voter waits too.

## Cost

A removed replica stays while its group has no serving leader. No format changes.

## Tests

`TestRemovalDeletesLastCopy` in test/hazards, with a mutant.
