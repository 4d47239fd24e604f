# An empty node that a recovery had frozen could not rejoin

**Found by** model-labelled tests of real processes.

**How it showed.** A recovery froze a node with an empty directory, and its repeat left that node out. It stayed frozen, and `discard` refused it. Only another recovery of the whole cluster helped.

**Cause.** `discard` needs a generation that supersedes the node's, and none supersedes that of an empty directory.

**Fix.** A frozen, empty directory may be discarded once a member is active and no applied plan names its token. It needs no export. `status` advises that.

**Option not taken.** Such a node could join by itself, but it would then have to ask its peers for their plans, which only the command does.

**Cost.** None. Two waits that were reported with this bug remain: a shard with a lock of a site whose addition the recovery has lost, and a leader on a node that has joined without the plan.

**Test.** `TestFrozenEmptyNodeRefusesDiscard`, with a mutant.
