# An index build has an unstated byte limit

**Found by** the model-labelled field tester. A new index over 600 records of 512 KiB answered `index_building` for 17 and 32 s. The manual promised an answer up to 262,144 records.

**Cause.** A build, and a read of what it has yet to add, also stop after 128 MiB of values. They count every record with an affinity, because no seek can skip those.

**The promise is withdrawn, and the code is unchanged.** An exact answer needs the index function's result for each record that is not indexed yet. 262,144 records can have 256 GiB.
Even at 5 GB/s that takes 55 s, and a snapshot has one deadline, 3 s. In a build the same scan would hold up a checkpoint, and a shard starts no call once two more are due.
A higher limit would pass the tester's case and move the same threshold. These figures are arithmetic, not measurements.

The manual now states both limits. The refusal is retryable, and no answer is wrong.

**Test.** `TestReadIsRefusedOnlyAboveTheByteLimitOfABuild` requires the stated limits, and the refusal above a smaller one.
