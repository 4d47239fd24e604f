# Random nested programs

The faults in [a child's outcome](child-outcome.md) lay in contexts, futures, codecs and sessions, which the simulator does not run.

## The oracle

| option | result |
| --- | --- |
| Predict each program's result from its text | Cancellations, timeouts and acceptance by a relative are races, so most programs have several correct results. |
| Reuse the simulator's history checker | It orders siblings by the instant at which an operation took effect, which a caller of the public API cannot see. |
| **Record what each caller was told, and search for a serial order** | Chosen. Each seed has its own four shared records and at most four programs, so the search is exhaustive and needs no timestamp. |

## What a review found

A model-labelled review of the reworked code found five faults, all in sessions. Each has a fixed test in `test/nesting`. The first 400 random seeds, which ran
before the fixes, found none of them.

| fault | fix |
| --- | --- |
| A read in a batch lost its lock if the subtransaction failed before its next request. | A result that has left the coordinator counts as seen, for operations as for calls. |
| `Commit` cancelled the running children with a failed future's error, so a read of an existing record returned `not_found`. | They receive `aborted`. |
| An output that was rejected after `Commit` had begun gave a definite error for a committed call. | The error is `outcome_unknown`. Refusing every later `Wait` would have broken `Commit` followed by `Wait`. |
| A call that the client repeated after an overload was taken for a cancelled one, because its ID was known. | A failed child's ID may be used again. |
| The futures of ended subtransactions counted towards the limit of 65,536. | The coordinator keeps them by parent. Sending their IDs with the commit would have missed timeouts and aborts. |
