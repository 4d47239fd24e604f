# A procedure that failed at its deadline did not count as timed out

**Found by** a model-labelled tester of the clients, with random programs on real processes and no fault.

**Symptom.** A called procedure made a required debit, gave `ctx.Deadline()` to a socket, and returned the socket's timeout. Its caller ignored the error, and committed without the debit in 34 of 60 runs.

**Cause.** The engine compares the timeout with its clock as of its last step. The procedure returned between the deadline and the next step, so its reply was an ordinary error, which discards required operations.
Only a local child with a context of its own had a guard for that race.

**Fix.** When any body of a tree fails, and the tree has told its deadline to code, the engine reads the monotonic clock anew. If the deadline has passed, the whole tree ends by its timeout.
That covers a local child too, whose failure would otherwise retract the operation before the tree ends.

| option | result |
| --- | --- |
| Report a later deadline, so that the engine is first | The engine's timer can be late by any amount. |
| Compare with `time.Now` | A slow simulation would then depend on real time. The node's own clock source does not. |
| Treat `os.ErrDeadlineExceeded` as a timeout | [Reading the error](bug-timeout-hides-required-operation.md#one-rule-replaces-the-inferences) has already failed once. |

**Cost.** One reading of the clock when a deadline is first reported, and one for each later failure. An error that a procedure returns just after its deadline now becomes the timeout, as it did one step later.

**Test.** `TestErrorAtDeadlineHidesRequiredOperation`, which failed in all 20 of its timed-out rounds, with a mutant.
