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

**First fix, since [replaced](#one-rule-replaces-the-inferences).** Each child knows whether its subtree has started a required operation, and a called procedure tells its caller with one `RequiredStart`. The failure of such a child by a timeout, its loss, and the end of a client's request for it
count as the operation's failure. That replaces the rule for local children, so the result no longer depends on where the procedure runs. `Cancel`, an abort and a returned error of the application still discard the operation.

**Cost.** One small message, which nothing waits for, for each called procedure with a required operation. Batches and single operations send none, because their caller knows them.
A booking sends one only when a berth's fallback reaches its last choice. In simulated time, 10 sites with 3,000 `uneven` bookings a second gave the same report before and after, with 39.0 messages and 3,187 bytes a booking.

**What remains.** A call can time out before it reaches its required operation, or before the report arrives. Its caller cannot tell that from a call that has no such operation, or that never arrived.
Only a declaration on the procedure could close that, and returning the call's error does the same.

**Tests.** `TestTimeoutHidesRequiredOperation` and `TestLostCallHidesRequiredOperation`, with three mutants. The rule only adds refusals of a commit, so it has no model.

## One rule replaces the inferences

A model-labelled tester found two regressions and two gaps in that fix. Each came from an inference.

| Inference | Result |
| --- | --- |
| A child contains every required operation that has ever started below it | A cancelled or losing one refused the commit after an unrelated timeout, in 12 of 12 runs. |
| A cancelled request is a timeout | A session could not commit after a cancelled context or a sibling's failure, in 12 of 12. |
| An error with the reason `deadline_exceeded` is the child's timeout | A returned inner timeout refused the commit. A child that timed out with another error, or before its operation, committed without the write in 9 of 10. |
| An abort is the client's choice | TypeScript committed without the write after `AbortSignal.timeout`, in 12 of 12. |

**The rule.** A subtransaction or call prevents the commit exactly if it times out or is lost while it holds a required operation that no code has discarded, or starts one after its timeout.

Each child counts the operations and children through which it holds one. A discard subtracts at once, before the child is quiesced, and a called procedure retracts its report with the same message, now `RequiredHeld`.
The timeout is recorded where it is known: at the child's context, its timer, the engine's own cause for stopping a call, or an `Abort` with `afterTimeout`. No code reads the error that a child returns.

The coordinator cannot tell why a request was cancelled, and TypeScript's cancellation and abort arrive in either order.

| Option for a cancelled request | Result |
| --- | --- |
| The cancellation carries its reason | It changes every ticket, the forwarded message and the client's stream, and a reset HTTP/2 stream still has no reason. Not built. |
| It discards the operation | An abort after a timeout that arrives second finds nothing. Not built. |
| The client follows each one with its reason | A round trip after every cancelled call. Not built. |
| **The handle holds the operation, and the response says so** | Chosen. Only then does the Go session act, or the node whose timeout header has passed. |

**A wrong guess.** A late operation first counted only if the timed-out child's parent was running. A grandchild inherits the deadline, so it can time out just before its parent, and the new table then failed in 3 of 9 runs.

**Cost.** A booking sends no more messages than before, and a report has one more byte. A retraction is one message.

**Tests.** `TestRequiredOperationCountsOnlyIfHeldAtTimeout` runs 26 programs in a root, a called procedure and a session. `TestClientReportsTimeoutOfRequiredOperation` and `aftertimeout.test.ts` cover the public API.
