# Two aborts that no code had chosen discarded a required operation

**Found by** a model-labelled tester of the clients, on real processes.

**Symptom.** An order committed without its required debit.

| trigger | runs | cause |
| --- | --- | --- |
| A gRPC retry policy repeats a `Call` in a subtransaction | 5 of 5 | The node refuses the repeat and aborts the handle. It sent a plain abort, which [counts as a chosen discard](bug-timeout-hides-required-operation.md#one-rule-replaces-the-inferences). The client's `afterTimeout` came too late. |
| TypeScript loses the response to an inner child's commit | 4 of 5 | Only a lost operation set `afterTimeout`. A lost commit, abort or commit of a holder's subtransaction did not. |

**Fix.** The node's abort has `AfterTimeout`. In TypeScript one method now converts a lost result, classifies it and fails the transaction, as `failAfterLostResult` does in Go. The mark had been a separate call that three of four places omitted.
The other aborts that a node sends by itself end a whole transaction, for which the mark has no meaning.

**Not chosen.** The safer default, in which an abort keeps required operations unless it says otherwise, would refuse the commit of every existing gRPC program that discards such a child on purpose.

**Tests.** The case "transport's retry and abort" of `TestClientReportsTimeoutOfRequiredOperation`, and the lost commit and abort in `aftertimeout.test.ts`. All three failed before.
