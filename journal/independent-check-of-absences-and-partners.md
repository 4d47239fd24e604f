# An independent check of suspensions, absences and partners

A model-labelled review by a tester who wrote none of these changes. It read the code behind each promise and aimed scripted interleavings at it. It ran no sweep.

## Finds

Each was shown in the simulator, not on real processes, and has a test and a mutant.

| find | why | change |
| --- | --- | --- |
| A group served a lost state although every surviving node had heard the absent node's return. | Those nodes stored a second absence 10 s after its next failure, which matched the first one on the old disks. The study had asked that "later marks exist elsewhere", and the code lacked that clause. The existing test passed only because its leader was elected within those 10 s. | A fixed witness stores an absence only with a mark from after the failure. |
| A loss was never reported although a node with a replica had received the leader's frames. | The node had got its replica while it was absent at the leader's node, behind a one-way cut. So those frames had no marks. | A replica ends an absence. |
| Above 128 nodes, a running fixed witness without replicas got no marks from a new leader. | Without a full mesh, silence is normal, and the leader's node had stored it as absent. | The leader probes it. |
| Two leaders had one term after empty disks at the witnesses, one at a time, and then at one voter. | The partner had missed the end of a suspension, and the witnesses had forgotten it. The manual counted a witness only "until the suspension ends". | While the partner is suspended in turn, the voters repeat the end. The manual counts a witness until both partners have the end. |

The repeat goes to the witnesses of the open suspension, which are usually those of the earlier one. It narrows the case and does not remove it, because a witness has no recovery that would show when it is repaired.

## The case that stays open

The model of the absence has 11,090 states, and each of its five clauses is necessary. It reaches a stale state only if the old disks are from an absence that has ended, and the fixed witness has not heard from the node since its last mark.
Every running node is then in the state of a history in which that node never returned, so no rule can serve in the one and wait in the other.

| option | result |
| --- | --- |
| Store the absent node's incarnation, and require that all agree | A partition changes no incarnation, and nodes without a link to it would disagree for ever. |
| Give a returning node no mark until a majority has stored its return | The members still commit, and the same loss would then never be reported. |
| **State the case in the limits** | Chosen. The loss is reported when the node returns. |

The model has the members as one party, and omits membership changes and evidence that passes through a third node with an old disk.

## Read without a find

Suspension across a replacement, a split, a forced recovery and a clone, and the release of a voter that flaps. The existing tests cover the replacement and the clone.

## Changed tests

| change | verdict |
| --- | --- |
| `TestSuccessorExtendsWithinInheritedLease` lets its read fail | A refusal is a right answer, and its mutant is still caught by an inconsistent view. |
| `TestCheckpointAfterFailedApply` | The same assertions, in ten phases instead of one. |
| The tests of the recovery planner | Only a constant's name and a field's type changed. |
| The allowance for slow disks in `health` | It changes the product and no test. A disk up to 1.5 times as slow as its neighbours' no longer makes a node late. |
| Seven mutants that remove two defenses | Weaker: a regression of the first defense alone would pass their tests. Three of those defenses now have a mutant of their own, with a witness that has no replica. `reply-without-evidence`, `leader-serves-before-evidence`, `successor-extends-within-inherited-lease` and the one in `revocation.mutants` do not. |

## Partners

Six processes from `init` ran with TLS and two partners' tokens. One partner made 88 requests for the other's data over JSON at each of several nodes, with and without a coordinator: every freight method that names a booking,
an account or a hold, repeated IDs and keys, cursors, the feed, ranges, indexes, and composed procedures in runs, children and snapshots. A smaller set used the Go client and the gRPC port.
None showed or changed anything, before or after a split, and the JSON set also ran during one.

A revoked token stayed refused after a kill, on a node that was down during the revocation, on an older copy of its disk, and after a restart of all nodes.
A node that had missed the revocation and started alone answered one request with status 500 instead of 401, until its neighbours returned. The manual promises the refusal only from then on.

Snapshots are forwarded only in a cluster with relays, so that path was read and not run: it uses the same message as a forwarded transaction, which has the principal.
