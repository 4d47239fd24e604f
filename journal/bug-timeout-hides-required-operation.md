# A timeout hid a required operation of a call

**Symptom.** A called procedure waited in a required `Add`, its call timed out, and the caller ignored the error and committed without that write. A table of 6 callers and 7 callees, each run as a procedure and as a session,
showed it in 54 of the 60 cases with a required operation and a timeout. A session lost the write even when the procedure ran at the coordinator.

**Cause.** Only the operation's own node counted an interrupted operation, and only in a local child. A caller continues at its own timer without a reply, so it cannot learn anything at the moment of the timeout.
A session's `Wait` that times out reaches the coordinator as the cancellation of a request.

| Option | Result |
| --- | --- |
| Put the failure in the reply | It arrives after the caller's timer. |
| Wait for that reply before the commit | A partition would then block a commit that a timeout is meant to allow. |
| Count every timeout of a procedure | No caller could survive a timeout. |
| Start the operation only once the root has acknowledged it | A round trip for nothing: a call that times out during that wait leaves its caller in the same state as one whose report is late. |
| Report while an operation is pending, and retract that after its success | It needs a counter and two messages for each wait, and a timeout after the success still loses the write. |
| **Report the first start, and count the child's timeout or loss** | Chosen. |

None of the others was built.

**Fix.** Each child knows whether its subtree has started a required operation, and a called procedure tells its caller with one `RequiredStart`. The failure of such a child by a timeout, its loss, and the end of a client's request for it
count as the operation's failure. That replaces the rule for local children, so the result no longer depends on where the procedure runs. `Cancel`, an abort and a returned error of the application still discard the operation.

**Cost.** One small message, which nothing waits for, for each called procedure with a required operation. Batches and single operations send none, because their caller knows them.
A booking sends one only when a berth's fallback reaches its last choice. In simulated time, 10 sites with 3,000 `uneven` bookings a second gave the same report before and after, with 39.0 messages and 3,187 bytes a booking.

**What remains.** A call can time out before it reaches its required operation, or before the report arrives. Its caller cannot tell that from a call that has no such operation, or that never arrived.
Only a declaration on the procedure could close that, and returning the call's error does the same.

**Tests.** `TestTimeoutHidesRequiredOperation` and `TestLostCallHidesRequiredOperation`, with three mutants. The rule only adds refusals of a commit, so it has no model.
