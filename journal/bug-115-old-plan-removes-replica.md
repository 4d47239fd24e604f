# Damage to a node's descriptors applied an old plan again

**Found by** a model-labelled test of real processes.

**How it showed.** Long after a recovery, two nodes followed the remedy for a lost store. Both set their intact logs aside, and the advised `recover` lost 20 of 20 records.
One wrong bit did the same on one node.

**Cause.** A node applies its plan at each start, unless the stored descriptor is as new as the planned one. Nothing else showed that the plan was done.

**Fix.** Every group of a plan starts above all earlier terms, so a replica's term shows whether it follows the plan. The log and the checkpoint both have it.
Such a replica stays, and waits for a serving leader to confirm its descriptor. It also no longer counts as the group's creator.
A plan of cluster version 8 has no such term unless it may have lost commits. A replica whose descriptor is lost then stays, because Raft can repair it.

**Options.** A mark in the identity file would raise its format, and needs a moment at which every step of the plan is durable. Keeping every replica whose descriptor is lost would
keep a conflicting one on the second voter of an unfinished plan.

**Cost.** None.

**Test.** `TestLostDescriptorRepeatsPlan` in internal/consensus.
