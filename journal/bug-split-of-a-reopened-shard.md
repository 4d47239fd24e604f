# A repeated restore omitted the records of a shard that had split

**Found by** a model-labelled tester of the fixes of the recovery, on real processes. It was a gap in the fix of [bug 119](README.md#bugs).

**Symptom.** A forced recovery took one shard back into a finished restore. The operator split that shard, and then repeated `restore` as advised. The command succeeded and reported 40,100 records, and the cluster had 36,116.

**Cause.** An addition of groups read only the first shard's marker, which said that the restore had finished. The target of the split got no marker, so it served at once, and the repeat skipped it.

**Fix.** The addition also reads the marker of each split's source, so the split waits until the restore has been repeated. Reading every shard's marker would let any unavailable shard block each split.

**Cost.** The addition needs the source's leader. Two tests of lost topology changes commit a split in a partition without it, and failed with the first version of this fix. They build their request by hand, and it now names no source.

**Not tried.** A split that has been added before the recovery, and finishes after it.

**Test.** `TestReopenedShardSplits`, with its mutant.
