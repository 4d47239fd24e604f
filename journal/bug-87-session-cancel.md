# A session's cancelled call kept its locks

**Found by** the model-labelled nesting tester. A finished call was cancelled without `Wait`, and its record stayed locked for as long as the session was
renewed.

**Cause.** The coordinator assumed that a client had read each output that it had sent.

**Fix.** The cancellation says that the output is unread, in a field that earlier nodes ignore. A call at the zero key still keeps its reads, as a local child
of a procedure does.

**Tests.** `TestUnreadCallKeepsLocks` fails at 9e281f6.
