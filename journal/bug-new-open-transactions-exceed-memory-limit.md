# Open transactions with large writes exceeded the memory limit

**Found by** the model-labelled tester of lock and memory fixes.

**Symptom.** Three nodes have a limit of 512 MiB. 400 transactions begin, each writes 1 MiB, and 64 threads commit them.
Resident memory reached 841 MiB if each first wrote one byte (A), and 601 MiB otherwise (B).

**Cause.** A: `checkLimits` classified a transaction as small without the value to be written.
B: the [exemption of open transactions](bug-new-full-heap-refuses-open-transaction.md) filled the heap to 70%, which leaves too little for the commits.

**Fix.** A: the value counts from the second operation at a shard. The first is still exempt from `max-shard-bytes`, as
`TestFullHeapRefusesOnlyNewTransactions` requires. B: above 55%, a first write of more than 4 KiB is exempt only within 2 MiB of growth for each shard, and only
if its transaction began at most 1 s before the shard's last large write. The same test requires that for a write whose `Begin` raced with the pressure.

**Failed attempt.** The 2 MiB alone reached 560 MiB with 24 shards.

**Cost.** At a full shard or from 70%, a large write after a small lock gets `conflict`. From 55%, most large first writes get `overloaded`.

**Tests.** `TestLargeWriteAfterSmallLockIsLimited` and `TestHighMemoryPressureBoundsLargeFirstWrites` failed without the fix.

**[Fixed later](bug-138-requests-exceed-memory-limit.md).** With 24 shards the sum of `max-shard-bytes` exceeds 70%, and A reaches 611 MiB during the commits.
Refusing large interactive transactions from 55% gave 429 MiB. It was not kept, because it lowers a documented limit.
A bound on the memory of concurrent commits was not tried.
