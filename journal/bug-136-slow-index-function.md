# B136: a slow index function delayed checkpoints and other indexes

The [first fix](bug-136-index-function-stalls-node.md) left this case, which a model-labelled review listed.

## Cause

A checkpoint called the function for every changed record, and for up to 262,144 records of a build, on the store's only writer. At 2 ms that is nine minutes, in which no group of the node checkpoints or sends a snapshot.
A read also called every index's function for the recent records. With a function of 100 ms and 180 records, the read of another index expired.

## Fix

Each pass of a checkpoint gives a function 500 ms. For the changes, only the time above 50 µs for a record and 50 ns for a byte counts, so a usual function is never stopped.
A changed record without a call gets a stored marker, for which a reader calls the function itself. A build continues at the first record without a call. While either has work left, the shard's next checkpoint
is due at once, behind those of the other groups. A batch of recent records leaves a slow function's calls to the readers of that index. `status` names the function from the second such checkpoint in a row, because one may have met a pause.

| option | verdict |
| --- | --- |
| Give the remaining records the failure posting | It needs no new key, but only a rebuild of the whole shard removes such a posting. |
| Drop the index on that replica | One bulk load would end an index that otherwise keeps up. |
| Run the function before the checkpoint is queued | The shard's log and memory would still grow, and most indexes cover every shard. |
| A background goroutine | It needs its own view of the store, with a lifetime across snapshots and shutdown. |
| Only shorten the checkpoint's interval (the first draft) | An idle shard has a new entry every 8 s and no checkpoint without one, so the function ran at 6% of its speed. |

## Cost

One reading of the clock for each call. `BenchmarkCheckpoint` with timeouts took 4.9, 4.9 and 5.1 µs of CPU for a record, and 5.0, 4.6 and 3.2 µs before. On that busy machine the case without an index varied alike: 2.2, 2.5 and 2.5 µs, and 2.3, 2.5 and 1.7 µs.
A read of a slow index can now fail with `ErrIndexBuilding` after a burst of writes. A shard's indexes share a build, so a new one is complete only at the speed of the slowest. The stored state has version 3 while it has markers.

## Tests

`TestSlowIndexFunctionDelaysOnlyItsIndex` in `test/library/query`. `TestBacklogOmitsRecords` compares random checkpoints and reads with a model, and bounds each checkpoint's time. `TestBacklogFixtureIsRead` keeps the format.
