# A quote with a staleness of 500 ms omitted a commit that was 1.1 s old

**Found by** a model-labelled tester of the core, on real processes.

**Symptom.** The quoting node was cut off until 0.2 s after the request. Either its clock ran at half speed, or in `eager` another node's clock had stepped forward by 1.8 s. The quote succeeded without a booking that had been acknowledged 1.1 s earlier.

**Cause.** Without a recent copy, the snapshot takes the node's clock minus 250 ms, and runs as a fresh one only after a pause, a start or a step of that node. Every rule asked why the node's own clock might be behind, and these two causes were missing.

**Fix.** A check that needs no cause. The replies of the shards raise the node's clock, so at the end the node knows how old the timestamp was, by their clocks, when the request arrived. Above the limit it answers `unavailable`, and the retry has the raised clock.

The tester then found a second cause. `status` reported doubt for a skew above the bound, and the copies did not, so for about 10 s a node with a slow clock reported doubt and still answered from them.
Both now use `Clock.IsInDoubt`. A node with such a skew reads at the shards.

**Options.** A fresh snapshot whenever no copy is recent would replace the rules on pauses. But a snapshot whose timestamp comes from one shard's copy would still read another shard whose clock is ahead, and stale reads of other records would always wait for writers.
The rules on pauses stay, because after a pause of all nodes no clock is ahead.

**Tests.** `TestStaleSnapshotUnderSlowClock` and `TestCopyUnderReportedSkew`, with their mutants. Six mutants of the rules on pauses now also remove the new check, which had become a second defence.
