# `remove-node` waited for ever for a replica of a new group

**Found by** the simulator, in 1 of 900 seeds with clock faults, while a site was added and a node removed.

**How it showed.** The removal waited with "still has 2 replicas".

**Cause.** The removal replaces a voter of a group that has not started by a change of the topology, and the group had started meanwhile. Since bug-new-removal-deletes-conflicting-replicas,
a replica with entries waits for a logged descriptor after such a change, and here none follows.

**Fix.** The wait also ends when a leader that serves, and has checked the node's evidence, sends the same descriptor.

**Test.** `TestReplacedInitialVoterKeepsReplica` in internal/consensus. The seed passed with the fix.

Fresh simulator seeds found it again in 4 of 11,717 on 57c3b73: the removals of 709086618382386 and 709086618382791 never ended, and 709086618386845 left the replica on a removed node.
With the fix enabled only 40 s after a node's start, each reached the same state, then deleted the replica and passed.
So did 709086618392364, where the replaced voter had led.

**Twin.** A node that was also removed still kept the replica. It waited for the check of its evidence, which the leader ignores.
This is open as `removed-initial-voter-keeps-replica`. 01c4abd accepted the descriptor of any serving leader, and was undone: the model-labelled tester of replica deletion
showed that the node then [deleted the only copy](bug-new-removal-restarts-started-group.md) of a commit. `TestReplacedInitialVoterDeletesReplicas` in internal/simulation covers a member and a removed node on whole engines.

## A removed node without evidence

**Found by** the model-labelled tester of the removal fix. It is a regression of the first fix above: a removed node deleted the only copy of a commit in 5 of 5 runs, which 57c3b73 kept.

**Cause.** The node had crashed before it stored any evidence, so the new leader's mark counted as a confirmation without any check.

**Wrong guess.** The node's confirmation on its own authority seemed to be the cause. Without that, the script still showed the deletion.

**Fix.** A leader's mark confirms nothing at a removed node. The script's replica stays in 2 of 2 runs.

**Test.** `TestRemovedVoterWithoutEvidenceKeepsReplica` fails without the fix.
