# A repeated `recover` replayed every log, and forgot which replicas were current

**Source.** A model-labelled review of the code. **Verdict.** Reproduced on three engines, not on processes, and fixed. It erred on the safe side: the repeat took current disks for possibly old ones.

**Cause.** Only a running engine knows whether a replica has recovered since its start. The freeze kept that in a local variable until the log was replayed, so a timeout in between lost it.
Each repeat also replayed the log again, although the report of an earlier replay was cached. A replay that took longer than `--timeout` therefore failed every time, while the cluster stayed frozen.

**Fix.** The node keeps its engine's last report with the token of the freeze. A repeat takes the cached report of the directory, and so continues where the first command's replay has ended.
[Each step's own timeout](bug-143-recovery-waits-for-one-node.md) names the slow node.

**Cost.** One more report in the memory of a frozen node. A node whose process restarts still forgets the states, as it must.

**Test.** `TestRepeatedFreezeForgetsRecoveryStates` in internal/engine, with a mutant.
