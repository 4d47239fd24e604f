# An incomplete intent on an assumed disk lay in no gap

**Found by** a model-labelled review of `recover --apply`, and shown by a hazard test that removed all evidence from the nodes' reports.

**Symptom.** A shard's old disk had the first write of a transaction and its vote, and lacked a later call. The commit arrived, the shard installed that part, and it reported no gap.

**Wrong guess.** The known issue said that any old disk can do this. With the reports left as they are, the same faults make `--apply` refuse, also after the coordinator's leader is lost and its
followers restart: a commit can only arrive from a remaining log, and since cluster version 9 that log has the [mark](marks-in-the-log.md) of the last vote.

**Cause.** A decision that cluster version 8 has logged has no mark. The plan took the absent mark for a complete intent. That needs an outage that spans the upgrade.

**Fix.** A report says whether a log has any entry with marks. If an assumed shard's source has none, the plan says so, and the shard reports `lost_intents` for each commit that arrives during the comparison.
A source that has marks was written by version 9, and so was every decision on a vote that it lacks.

| option | result |
| --- | --- |
| Report every commit that arrives for an assumed shard | Not built. After a power failure under load, nearly every shard has undelivered commits, so `--apply` on current disks would always leave gaps. |
| The number of votes in each commit | Not built. It changes the decision's entry and the hottest message, and old decisions would lack it too. |
| Only for logs without marks (chosen) | No cost for data of version 9. |

**Cost.** `--apply` directly after an upgrade from version 8 leaves a gap at each assumed shard with an undelivered commit.

**Tests.** `TestApplyInstallsIncompleteIntent` and `TestCommitFindsNoIntentOnAssumedDisk`, each with a mutant. The second edits the reports to look like those of version 8; no fixture has such an intent.
