# In a long-running call, a call that may fail alone aborted the transaction

**Found by** the model-labelled core tester, on real processes. It is [B88](bug-88-lost-alternative.md) one level down.

**Cause.** The caller's shard went on naming the shard of a failed alternative. And only a root gave up a call whose shard was silent.

**Fix.** A selector removes the callees of its losers. A root with a third of the deadline left names the silent shards to its long-running calls, and the innermost call that needs one and may fail alone is lost (`activity/longcall.go`).

**Cost.** One message of cluster version 6. Such a call fails after about 2 s of silence, even if its shard would have returned within the third second.

**Tests.** `TestLoserOfLongCallHoldsExtension` and `TestSilentShardOfNestedCallAbortsRoot`, each with a mutant.

**A regression.** The first fix sent that message below version 6 too, and an earlier release then dropped the rest of the frame. The model-labelled tester of the engine fixes found it (`TestSilentShardsSentBeforeFinalize`).
