# B136: a slow or looping index function stops every node

Model-labelled checks on real processes found three cases. With a function of 2 ms and 2,000 recent records, one read caused two or three elections in every group. A function that looped blocked
the engine of each leader in turn, and SIGTERM hung. A loop or a `runtime.Goexit` also ended all checkpoints of a node, while `status` was healthy.

## Cause

An index read called the function in engine steps, and a checkpoint called it on the store's only writer.

## Fix

Both now copy the records into a batch. A read runs its batches between its steps, without the mutex. The batches of a write set are shared, so concurrent reads still extract each record once.

A batch runs on a goroutine of its own. A call that makes no progress for 20 ticks of 100 ms is abandoned, and its record gets the failure posting that a panic gets, so no read omits it.
Ticks are counted instead of time, so that a pause of the process is no timeout. While an abandoned call runs, the function is not called for the same record again, and after two such records not at all.

| option | verdict |
| --- | --- |
| Bound a step by time | One call can still block the engine. |
| Make every recent record a candidate | Each read would fetch all records since the last checkpoint. |
| A goroutine for each call | It adds two thread wake-ups to each record of each checkpoint. |
| Mark the remaining records as unknown once a checkpoint has spent its budget | An overloaded machine would degrade a correct index for good. |

## Cost and what remains

Each indexed record is copied once more. `BenchmarkCheckpoint`, which runs without timeouts, took 2.9 to 3.7 µs of CPU for each record, and 3.1 to 3.7 µs before, on a busy machine.

Later fixes cover a [slow function](bug-136-slow-index-function.md) and a [stack overflow](bug-135-other-crashes.md).

## Tests

`TestIndexStepRunsNoUserCode` in `internal/engine/shard`, `TestBlockedFunctionSparesCheckpointAndOtherIndex` in `internal/engine/index`, and `TestEndlessIndexFunctionFailsOnlyItsReads` and `TestIndexGoexitFailsRead` in `test/library/query`.
