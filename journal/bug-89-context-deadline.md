# A batch under a context's deadline aborted its transaction

**Found by** the model-labelled nesting tester. `CallAll`, `Batch.Run` and `ReadRange` to a lost shard aborted the transaction, where `Call` under the same
context failed alone.

**Cause.** The check for an unreachable shard looked only at `WithTimeout`, and a local call dropped the deadline. The twin: a context whose deadline was more
than 3 s away did not let a call fail alone, although `WithTimeout` of that length does.

**Fix.** Any deadline of the context lets the calls fail alone, also those of a local call.

**Tests.** `TestContextDeadlineAbortsParent`. Its first version crashed the nodes, which does not mark a route as unreachable, so the mutant survived; it now
partitions them.
