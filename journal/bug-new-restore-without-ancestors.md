# A cluster without recorded ancestors continued an unrelated chain

**Found by** a model-labelled reading of the code, and reproduced on processes.

**How it showed.** Nodes of ed2b799 restored a backup of one cluster. `backup --incremental` then added their records to another cluster's directory, as its latest point.

**Cause.** Those nodes refuse the request that stores the [ancestors](bug-new-unrelated-cluster-resumes-archive.md), and any metadata record in a batch. Unknown ancestors counted as related.

**Fix.** Every release stores the restored backup's ID. If a cluster has no ancestors and the chain's are known, that ID must be in the chain. A single file needs no such rule, because the replaced backup stays as `FILE.ID`.

**Cost.** A true successor needs a new directory if an earlier release restored it from a backup outside the directory's last chain. It still refuses its predecessor's `.pending` files.

**Test.** `TestRestoreWithoutAncestorsContinuesChain` fails with its mutant. On processes the command now exits with 2, and still succeeds after a restore of the chain's earlier point.

**A twin,** found by the model-labelled tester of the membership fixes on processes. After one increment of such a true successor, the directory accepted any restored cluster, and a cluster restored from it
continued any directory. Only the last header was consulted. Its ancestors now follow from the restored backup's header in the chain, for an increment and for a restore. `TestChainForgetsKnownAncestors` fails with its mutant.
