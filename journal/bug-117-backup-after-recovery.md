# The backup after a forced recovery destroyed the one with the lost commits

**Found by** model-labelled tests of the operator's commands on real processes.

**How it showed.** After `recover --accept-loss`, the runbook's `backup FILE` replaced the only copy of 8 of 52 records, without a warning. If the remaining disks were old,
it was refused instead, for as long as they were old. Nodes that the recovery had left out could replace the backup of the side that continued.

**Cause.** A recovery keeps the cluster's instance and may set the clock back. The header had no generation, so backups of one instance were ordered by timestamp alone, and a later one counted as having all earlier commits.

**Fix.** The request that pins a whole cluster returns the generation, and the header stores it. Backups are ordered by its counter and then by timestamp. Only the same or a higher generation succeeds a backup,
and a higher one keeps the old file as `FILE.ID`. Object storage used to refuse where a file gets a second name, which would have stopped scheduled backups for good. It now copies the object.
A continuous backup already stored the generation of each point.

**Options not taken.** The client's description of the cluster could carry the generation, but a client may outlive it, or ask a node of another side than the snapshot's.
Keeping the old file only after a plan that admits a loss would trust disks that `--apply` merely assumes to be current.

**Cost.** One more file after each recovery, also after one without a loss. The two new fields are optional, so earlier releases still restore the file. The first backup of an already recovered cluster also keeps its predecessor.

**Tests.** `TestBackupAfterRecoveryReplacesLostCommits` and `TestOmittedGenerationReplacesBackup`, each with a mutant, and `TestReplacedObjectKeepsMissingCommits`.
