# A node that failed during `recover` stopped the whole cluster when it returned

**Found by** a model-labelled test of real processes.

**How it showed.** The first node stored the plan and crashed. The operator repeated the command without it, and the cluster served. When that node started again, every node stopped.

**Cause.** The frozen nodes had not heard of the first plan, so the second had the same counter. Two generations with equal counters stop each other.

**Fix.** A command that finds a frozen node raises its counter by the number of lost nodes. Only a lost node can have a plan that the command does not complete,
so each such repeat names more nodes than the command before it.

**Options.** A counter that each freeze reserves is exact, but changes the identity file's format. The chosen rule misses one case: a command that was itself a repeat is interrupted,
and the next one has as few lost nodes because another has returned. Both sides then stop as before, and keep their data.

**Cost.** Generation counters may skip values. If both sides of a partition are recovered, and one command is repeated, only the other side stops when they meet.

**Test.** `TestRepeatReusesCounter` in internal/cluster/recovery.
