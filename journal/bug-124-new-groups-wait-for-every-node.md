# After a bootstrap, every group waited for every node

## Found

By model-labelled runs on 480 machines, where two of three new clusters never served. On 132 processes, one node that paused just after `bootstrap` stopped 27 groups without a replica on it, and all 76 in an earlier build.

## Cause

A leader may omit the evidence of a silent node only if a voter is continuous, and a voter became continuous only under a leader that served. So every first leader asked all nodes, without a timeout.
`add-site` did not have the problem, because its change names the processes that create the groups.

## Fix

A voter is a *founder* if its process reported to the command before the instance existed, and it knows only the group's initial descriptor. It says so in its answer to a leader's query.
Two founders among three voters leave at most one old disk, so the leader serves after the usual 600 ms.

The report carries a random process ID, and the plan returns it. The first member keeps all IDs in memory, so that a later step of the command can name a node whose plan was lost.
No directory stores them, so no format changes.

## Options

| option | result |
| --- | --- |
| A founder is any process that started on an empty directory | It passes the script. But the model finds a loss in 12 steps: two voters return to copies of their empty directories, and a repeated bootstrap gives them plans. |
| Name the link's incarnation, as `add-site` does | A plan restarts the engine, which draws a new one. |
| A new token at each start of an empty directory | A power failure during the bootstrap would leave every replica blank. |
| **A process ID in the plan** | Chosen. The model has 24,294 states, and each of its three clauses is necessary. |

## Cost

One message kind, and two fields of the admin API. If two voters of a group restart before its first leader serves, that leader still waits for every node, as safety requires.
The same holds if the first member restarts before they have their plans.

## Tests

`TestNewGroupAwaitsAllNodes` and `TestCopyOfEmptyDirectoryIsFounder` in test/hazards, each with a mutant, and `TestFoundersHideNoLoss` in test/model.
`TestUnannouncedCoordinatorCommitsEvent` used the wait to delay a leader, and now restarts the nodes to get it.
