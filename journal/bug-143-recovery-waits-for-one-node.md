# A stalled disk or a slow export kept the cluster frozen

**Found by** a review, and model-labelled tests of real processes.

**How it showed.** `recover` froze all nodes, waited for its whole timeout, and blamed the healthy node of `--url`. One node had a stalled disk, or a slow reader of `export-replicas`. Naming the stalled node in `--lost` did not help.

**Cause.** A step had only the command's timeout, so its error never reached the operator. The command waited as long for a lost node. The export sent its messages while it held the storage, and the wait for that ignored its context.

**Fix.** A step gets half of the remaining time, and its error names the node. A node in `--lost` gets 5 s. A freeze or a plan interrupts the export of a directory, which sends from another goroutine than the one that holds the storage.
The export caches the node's report first, so that `status` does not wait for it.

**Option not taken.** A fixed timeout for each step would leave no way to wait for the replay of a very long log.

**Cost.** With the default `--timeout`, a stalled node is named only after 2.5 minutes. An interrupted export must be repeated.

**Test.** `TestRecoveryWaitsForStalledNode`, with a mutant.
