# Only a command creates a cluster

Empty nodes cannot tell a first start from the loss of their disks ([the proof](bug-12-new-instance-beside-data.md)), so `fencetx bootstrap` decides. These options were compared by argument.

- **Freeze every node, then apply a plan.** Rejected: in an existing cluster, it would keep an emptied node from rejoining. So a node may join the new instance before its plan arrives, and accepts the plan late.
- **Store all tokens at every node.** Rejected: 72 MB for 3,000 nodes.
- **Store them at the first member, until all nodes have their plans.** Chosen. That directory accepts one instance, so it also decides between concurrent commands. A test counts 6,001 requests for 3,000 nodes. The tokens are dropped at the end, so that a repeat gives no plan to a copy of a directory from before the creation.

A wrong guess was that the detection of unknown peers could go too. A leader on a disk from before `add-node` still needs it to wait for that node's evidence.

An operator can still bootstrap new machines from an outdated cluster file while every added node is down. No rule can refuse that, because the nodes see what they saw at the first start. It is now a decision, and the added nodes keep their directories.

**Wrappers.** `dev` remembers its bootstrap in a file, so it never creates a second cluster in one directory. `fencetxtest` creates a cluster whenever all its nodes run empty, because tests of applications wipe a cluster on purpose. The Kubernetes manifests have no Job, which would be automatic creation again.

[Blank replicas and add-site](blank-replicas-and-creators.md) apply the same rule to single groups.
