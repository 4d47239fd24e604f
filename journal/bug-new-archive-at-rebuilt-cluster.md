# `archive` at a rebuilt cluster blocked the restore and left wrong lines

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** An interrupted `archive` was repeated between a rebuild and its restore. `restore` then found the cluster not empty. After another rebuild, 12 bookings had 14 lines.

**Cause.** A manifest was resumed at any cluster. That raised the floor, which writes records, and took each absent record for a freed one.

**Fix.** The manifest has the cluster's instance. It is resumed only there, or at a cluster that has finished a restore, and the check precedes every write.
A manifest of version 1 has no instance, so the time in its name is compared with the cluster's creation; no test covers that case.

**Twins.** `free`, configured rules and a wrong `--url` take the same path. An unrelated cluster that was itself restored still passes.
A backup to an existing path was refused if the old cluster's creation time was ahead of the new one's. It is now accepted if the cluster was restored from that very backup.
After the restore of an empty backup, which writes no marker, it is still refused until the file is moved (by reading).

**Cost.** One field in version 2 of the manifest, which no release has written.

**Test.** `TestRebuiltClusterFinishesFile`, `TestSuccessorOfClusterWhoseClockWasAhead`.
