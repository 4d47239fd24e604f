# Valid requests took a node past its memory limit

**Found by** model-labelled testers, in three forms: large JSON inputs, many subtransactions, and large writes that commit together.

**Cause.** The only guard compared the live data of the last garbage collection with the limit. It could not see memory that admitted work was about to allocate, and it did not apply to the operations of an open transaction.

**Fix.** Each node has one budget (internal/engine/memorybudget). A reservation grows only while the live data and all reservations stay below 70% of the limit.
Reserved memory counts again once it is live. That is deliberate: it leaves room for the collector, and large consumers stop before small transactions are refused.

- A procedure estimates the decoded size of a JSON or protobuf input by a pass over its text and type, and reserves that until it returns. A run with an idempotency key also reserves the canonical form.
- A session reserves 550 bytes for each operation, in steps of 256. At 70% it also gets no operation after its 16th.
- A shard's leader reserves twice its uncommitted changes. If those reservations alone exceed the budget, the node behaves as at 55%.

A refusal requests a garbage collection, at most one a second. An idle node would otherwise keep an outdated measurement, and refuse for good.

| Case, on three processes with `GOMEMLIMIT` | Limit | Peak before | Peak after |
| --- | --- | --- | --- |
| Ten inputs of 1.4 million empty objects, three times | 1,024 MiB | up to 1,223 MiB, with elections | 789 and 804 MiB, no election |
| 100 transactions that add empty subtransactions | 256 MiB | over 514 MiB | 235 MiB, and `Begin` still succeeds |
| 400 transactions write a byte and then 1 MiB, and commit together | 512 MiB | 637 MiB | 439 MiB |
| The same without the byte | 512 MiB | not measured | 441 and 449 MiB |

The peaks are resident memory. No run was in a cgroup of its own.

**Failed attempts.** With reservations only for later writes, the last case reached 532 MiB, because first writes went on up to 55%. Refusing a first write by its reservation would break the rule that it follows a successful `Begin`, so the reservations raise the pressure instead.
A factor of 3 for growing lists gave peaks of up to 912 MiB in the first case, and 4 is used.

A model-labelled tester then found that refused sessions waited for each other without end: each repeated its operation, which renewed it and kept its reservation.
A session now aborts with `conflict` after 1.5 s of refusals plus a quarter of its age, so the oldest goes on (`TestRefusedSessionsWaitForEachOther`).

That tester also found the protobuf estimate quadratic in nested groups, because it measured each group before it entered it. It now reads each byte once (`TestEstimateSkipsGroupsInPlaceOfMessages`).

**Options not taken.** A fixed limit on the elements of an input would refuse inputs that a large node handles. One size for all elements of a type would overcharge a long list of numbers beside a short list of large structs.
Pacing the commits would hold their locks and delay snapshots.

**Cost.** An input of up to 4 KiB costs one comparison, and a larger one a count of three characters. Only one that may decode to 2 MiB gets the pass. In the third case 168 of the writes are admitted, instead of 250.

**Tests.** Each test of test/hazards/memory_test.go fails under its mutant. `TestEstimateFollowsDecodedSizeOfJSON` compares the estimates with the heap.
