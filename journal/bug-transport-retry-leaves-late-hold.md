# A transport's retry of a `Hold` left its first copy unordered

**Found by** a model-labelled tester of the clients, with stock grpc-go and a retry policy, in 3 of 3 runs.

**Symptom.** The program set an `attempt`. gRPC's retry was answered, the program aborted that hold, and the delayed first copy rejected the ID for good.

**Cause.** A transport's retry has the same `unknownCount`, so it raised no counter.

**Fix.** The node answers a marked retry of such a hold with `outcome_unknown`, as it does for a `Run` without a key. A client that sets `attempt` already repeats after that, with the next count.
Ordering by the pair of both counts would save that round trip, but would change the meaning of the stored counters.

**What remains.** A proxy's unmarked repeat is two equal requests, and is in the known issues.

**Test.** `TestTransportRetryLeavesLateHold`.
