# A table without checksums is adopted, and a slow replica is never compared

**Found by** a model-labelled reading of this journal, which recorded both as limits. Both were reproduced: the first in the store's tests and on real processes, the second in the consensus tests.

## A table without a checksum file

**Cause.** The scrub computed new checksums from any table that passed Pebble's checks, and reads trusted it meanwhile. A table and its checksum file are written together, so one fault can lose both writes.

**Fix.** The checksum file has a mirror, and a table with neither is damaged. Tables of release 0.1.0 are adopted once, at the start that creates the file `CHECKSUMMED`.

**Rejected.** Without the mirror, one damaged checksum file would cost a replica its checkpoint, against the manual. Pebble's manifest cannot identify a table: an earlier one often has the same size and bounds.

**A wrong assumption.** The first version relied on Pebble's sync of the directory before each manifest edit, and `TestCrashAtEachSyncKeepsWholeBatches` failed in 2 of 5 runs with the race
detector. Pebble omits that sync if it has created no table since the last one, so a compaction's checksum files had never been certain to survive a power failure. Adoption had hidden that.
The store now syncs the directory itself: `TestCrashLosesChecksumsOfCompaction`.

**Cost.** One more small file and sync for each table, and a sync of the directory for each table of a compaction. The first start on a store of 0.1.0 reads all tables. The previous release ignores the marker, and removes a mirror whose table is gone.
Content that was already stale before a table had any checksums is found only by digests.

**Tests.** `TestUnverifiableTableIsAdopted` with its mutant, `TestScrubRestoresEitherChecksumFile`, and on real processes `TestTableWithStaleContentIsNeverServed`. An earlier script waited
for two tables of equal size, and no longer found them. That test rewrites each table without the bookings' keys and pads it. With adoption enabled again, a booking was made twice.

## A slow disk

**Cause.** A replica omitted a digest entry during a checkpoint, which on a slow disk is always. One that did compute a digest finished after the others had replaced theirs. A node also
always hashed its first group first, so that later ones could starve.

**Fix.** After an omission, a follower stops applying at the next digest entry until its checkpoint is durable, and a leader starts no checkpoint between the proposal and the entry. The leader
doubles the interval while a reachable, recovered voter owes its digest. A node hashes its oldest scan first; that part has no test of its own.

**Rejected.** A history of digests does not help two slow replicas that scan at different entries.

**Cost.** Such a follower applies entries later by up to one checkpoint's duration. It acknowledges them as before.

**Tests.** `TestBusyFollowerOmitsEveryDigest`, `TestBusyLeaderOmitsEveryDigest` and `TestLateDigestIsNeverCompared`, each with its mutant.
