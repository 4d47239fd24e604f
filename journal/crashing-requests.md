# A request that crashes its node

## Problem

A panic on a plain goroutine of a procedure ends the process, and Go cannot intercept it. In a model-labelled trial, one such request killed 4 of 6 nodes, because the client repeated it at each of its URLs.

## Options

| option | verdict |
| --- | --- |
| The node records the procedure from its crash report, and the cluster refuses it | The report is read only after a restart, or by a second process for each node, and the retry arrives within 10 ms. One bad input would also disable the procedure for everyone. |
| No repeat after a lost connection | Every crash or failover would reach callers as an unknown outcome. |
| Stop once two different nodes were lost during one request (chosen) | One failure stays invisible. A request that happens to be in flight at two crashes gets an error, and its caller may repeat it. |

Only a closed connection counts. A silent node is a partition or a failed machine, which no request causes.
A node also reports the loss of the coordinator to which it had forwarded the request; otherwise one surviving node would pass the request to every coordinator in turn.
The first draft named a node by its URL in the client and by its name in a forward, so one crash could count twice. The Go client now uses names. The TypeScript client knows only URLs, so it counts the two kinds apart, and can lose three nodes.

The guess that a crash at a called shard needs no rule was wrong, because its nodes restart. The [later fix](bug-135-crashing-procedure.md) is in the nodes.

## Short-lived server certificates

A stock client cannot learn that a node was removed, so only an expiry ends the node's certificate. Nodes cannot renew each other, because a removed node would have held the signing key too.
`init` therefore renews the members' certificates from the deployment's CA, and the nodes reload them. The default stays long, because a short one would take down any cluster whose operator has no scheduled job.
