# A group never committed again while its leader had a digest entry pending

**Found by** fresh simulator seeds: 709086618381408 on 57c3b73, 1 of 11,717.

**How it showed.** One follower was cut off, and the other restarted on an old disk. After 90 s without faults the leader had commit index 105 and last index 444.
Both followers answered its heartbeats, so it kept its term. No data was lost.

**Cause.** A deadlock. After an omitted digest, a leader starts no checkpoint between the proposal of the next digest entry and its commit. That commit needed a follower,
each follower needed a snapshot, and the snapshot needed a checkpoint, because the log in memory started after the last one.

**Fix.** A checkpoint that a snapshot or a repair requests does not wait for the digest entry. The other conditions that postpone a checkpoint need no commit.

**Cost.** The leader may omit that digest too.

**Test.** `TestPendingDigestBlocksSnapshot` in internal/consensus, with the mutant `pending-digest-blocks-snapshot`. On 57c3b73 with the fix enabled only from 40 s on,
the seed reached the same deadlock, sent both snapshots at 40.06 s and passed. It was not run on real processes.
