# A fault run of 10 minutes could not finish

**Found by** `test/faults/run 10m` at 57c3b73, in all three variants.

**How it showed.** "read the final state of probe 8638: ... context deadline exceeded", and no verdict on the history.

**Wrong guess.** The error names a record that the read waited for, so it looked like a lock that stayed. The history shows otherwise: 8,607 final reads committed at a steady 440 ms each, and none failed before the minute ended.

**Cause.** The load generator, not the cluster. Each of 9,330 probes reads seven records in sequence over delayed links. At 64 at a time that takes 64 s, and the timeout for all of them is 60 s.

**Fix.** The concurrency grows with the number of probes. The timeout, the workload and the checks are unchanged. A longer timeout would have given a stuck lock more time.

**Test.** `TestFinalReadsOfLongRunFailOnlyForLockedRecord`, which fails at probe 8,704 with the fixed concurrency.
