# `remove-node` waited for ever for a replica of a new group

**Found by** the simulator, in 1 of 900 seeds with clock faults, while a site was added and a node removed.

**How it showed.** The removal waited with "still has 2 replicas".

**Cause.** The removal replaces a voter of a group that has not started by a change of the topology, and the group had started meanwhile. Since bug-new-removal-deletes-conflicting-replicas,
a replica with entries waits for a logged descriptor after such a change, and here none follows.

**Fix.** The wait also ends when a leader that serves, and has checked the node's evidence, sends the same descriptor.

**Test.** `TestReplacedInitialVoterKeepsReplica` in internal/consensus. The seed passed with the fix.
