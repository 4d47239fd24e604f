# A node that failed during `recover` stopped the whole cluster when it returned

**Found by** a model-labelled test of real processes.

**How it showed.** The first node stored the plan and crashed. The operator repeated the command without it, and the cluster served. When that node started again, every node stopped.

**Cause.** The frozen nodes had not heard of the first plan, so the second had the same counter. Two generations with equal counters stop each other.

**A withdrawn fix.** A command that found a frozen node raised its counter by the number of lost nodes. A model-labelled test interrupted such a repeat, and ran the next command with fewer lost nodes.
The plan that had never served then had counter 3 against the cluster's 2. `status` advised discarding all six serving nodes, and `discard` succeeded. That is worse than a tie.

**Fix.** A freeze stores a *reservation*: the plan's counter and a digest of its nodes.

1. A plan reaches its first node only once all its nodes have that reservation.
2. A command with other nodes takes a higher counter. One with the same nodes keeps it, because it sees any plan with that counter. An emptied node counts as another.
3. A node that gets a plan below its reservation stores it and stays frozen. The command that completes such a plan then starts a further generation.
4. `discard` at a stopped node needs two answering nodes of the later generation. One alone has never served.

The first three give the property that `test/model/freeze_test.go` checks in 109,260 states: no node serves in a generation that another plan for that node supersedes. Each omitted rule has a counterexample.
The fourth is for the case that ended the first fix, in which the last command shares no node with the interrupted ones. No counter can order those.

| option | result |
| --- | --- |
| Skip exactly one counter | Cures a single interruption. The unfinished plan still wins if the last command completes an earlier plan. |
| Reserve a new counter at every freeze | Not built. Each plain repeat would raise the counter, and so make the case of rule 4 likelier. Two equal overlapping commands would restart each other. |
| Refuse a plan below the reservation | Not built. The operator would have to give up the node that has applied it, which may have a group's only data. |
| Name the replaced plan, and keep the counter | Not built. The returning node could not be discarded, and a node that joins later would not know the name. |

**Cost.** One more write of the identity file at each freeze, and a field in it. `discard` waits up to 2 s for silent nodes.

**What remains.** Two interrupted commands with different nodes, and then a recovery of only the other nodes, still stop that side when the node with the plan returns. No data can be discarded, and one more `recover` continues it.

**Tests.** `TestRepeatReusesCounter`, `TestEmptiedNodeReusesCounter`, `TestCompletedPlanServesBelowReservation`, `TestOverlappingCommandTakesCounter` and `TestUnfinishedPlanPermitsDiscard`, each with a mutant.
