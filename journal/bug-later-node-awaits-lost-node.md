# A node that joined after a recovery waited for a lost node

**Symptom.** After a recovery, the voters of a group were replaced by empty nodes and then restarted together. Their leader waited for the evidence of a node that the recovery had given up, until the operator ran `recover` again.

**Cause.** Only the plan has the lost nodes, and a later node has no plan. The nodes with the plan do not store a lost node as absent, so that rule did not excuse it either.

**Fix.** A node without the plan asks for the lost nodes with each direct query, until one witness has them. It then asks all witnesses again, which name the lost nodes that have returned.
From there it is a node with the plan and an old disk, which the rule of the returns already covers. So no new model was written. It stores no list, and asks again after a restart.

| option | result |
| --- | --- |
| The list in every answer | Not built. With 1,000 lost nodes, each of thousands of answers would have 2 KB more. |
| Give a joining node the whole plan | Not built. It would also cure the gaps from timestamp 0, but a plan has megabytes, and its tokens and creators are not for that node. |

**Large clusters.** Above 128 nodes only linked nodes got a direct query. If all of them had joined later too, the leader still waited.
After each pass of its sweep it now also asks four random nodes, which needs no new message. A flag in the forwarded query was not built, because each answer of a pass would carry the list.
If only a few of thousands of nodes have the plan, the search takes minutes.

**Tests.** `TestLaterNodeAwaitsLostNode`, which failed before, `TestLaterNodeOmitsReturnedNode` and `TestLargeClusterAwaitsLostNode`, each with a mutant.
