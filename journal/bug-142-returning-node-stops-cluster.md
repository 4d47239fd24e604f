# A node that failed during `recover` stopped the whole cluster when it returned

**Found by** a model-labelled test of real processes.

**How it showed.** The first node stored the plan and crashed. The operator repeated the command without it, and the cluster served. When that node started again, every node stopped.

**Cause.** The frozen nodes had not heard of the first plan, so the second had the same counter. Two generations with equal counters stop each other.

**State.** Open, as `returning-node-stops-cluster`. Both sides stop and keep their data, and `discard` refuses.

**A withdrawn fix.** A command that found a frozen node raised its counter by the number of lost nodes. A model-labelled test interrupted such a repeat, and ran the next command with fewer lost nodes.
The plan that had never served then had counter 3 against the cluster's 2. `status` advised discarding all six serving nodes, and `discard` succeeded. That is worse than a tie.

**Options.**

- Skipping exactly one counter cures a single interruption. The unfinished plan still wins if the last command completes an earlier plan, or shares no node with the interrupted one.
- A counter that each freeze reserves changes the identity file's format. Not tried.
- A repeat could start a second generation once every node has applied its first. Not tried.

**Test.** In internal/cluster/recovery, `TestRepeatReusesCounter` is expected to fail, and `TestUnfinishedPlanPermitsDiscard` fails with either rule that skips counters.
