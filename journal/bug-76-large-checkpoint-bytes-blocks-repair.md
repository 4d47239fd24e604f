# With a large `checkpoint-bytes`, a snapshot restarts for ever

**Found by** the model-labelled storage tester: at 1 GiB, 42 transfers in 60 s, and the node never became ready.

**Cause.** A chunk was 1/128 of that setting. The sender reads 2,048 pairs or paces 256 KiB in a tick, and counted that time as the receiver's silence, which ends a transfer after 1.5 s.

**Fix.** A chunk has at most 256 KiB, as by default. The timeouts also stand still while the receiver has acknowledged everything and the sender has more to read. The cap alone
would not do, because a checkpoint of the previous release has its machine's state in pairs of the former size. No cost.

**Test.** `TestSnapshotWithLargeChunksNeedsOneTransfer` has a case for each half.
