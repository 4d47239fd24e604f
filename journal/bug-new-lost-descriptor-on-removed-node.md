# The simulator expected a descriptor that only removed nodes had kept

**Found by** fresh simulator seeds at 5778290: 347163798952764.

**How it showed.** "after 1m30s without faults, group 8 has descriptor {Epoch:14 ... Learners:[5]}".

**Wrong guess.** The leader never removed the learner. In fact every member of the cluster had epoch 13, with its placement and no learner.

**Cause.** The simulator's check. Nodes 1 and 2 committed epoch 14 while the third voter was down. 0.6 s later both returned to old disks, and all nodes lost power. Only nodes 4 and 7, which had been removed from the cluster, kept epoch 14. No member pulls descriptors from a removed node, which an operator may switch off at any time. The simulator took the newest descriptor of any node for the group's.

**Fix.** Once a group has lost the disks of a quorum, a removed node no longer raises its expected descriptor. A member still does, and so does a removed node for any other group. The system is unchanged: such a removed node keeps the lost descriptor.

**Test.** `TestLostDescriptorOnRemovedNode`.

A model-labelled reviewer showed that this exemption also hid a disagreement between descriptors from after the loss. It now covers only versions from before it, and the test has that case.
