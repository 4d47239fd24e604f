# A discard that a timeout had caused hid that timeout

**Found by** a model-labelled tester of the clients, without a fault, in 20 of 20 runs.

**Symptom.** A `RunChild` with a timeout started a call with a required debit, and had `defer future.Cancel()`. The child timed out, its parent ignored the error, and the order committed without the debit. It happened in procedures and in sessions.

**Cause.** The body sees its deadline before the engine or the coordinator does. Its `Cancel` discarded the operation, so the timeout then found none.

**Why not a check in `Cancel`.** That would have been the third guard for one race, after those in operations and [at a body's return](bug-error-at-deadline-hides-required-operation.md). My first test with other discards showed the same loss for an inner child that returns an error.
All discards pass through one counter, so the rule is now there: **the count of a subtransaction's required operations does not fall after its deadline,** by a new reading of the clock. The order in which the timeout and the discard are noticed no longer matters.

A session's coordinator does not know the deadline. Sending it with `BeginChild` would only move the race into the network. So the session checks its ancestors before each cancellation or abort of a child, and first aborts one that has timed out.

**Cost.** One reading of the clock and one small allocation for each local child with a deadline of its own.

**Test.** `TestDiscardAfterTimeoutHidesRequiredOperation` failed in all 15 rounds. It has a mutant for each side.

## The child's own deadline

A second model-labelled tester broke that fix within ten minutes. It protected the count of the subtransaction around the discard, but not the discarded child itself.

| trigger | commits without the write |
| --- | --- |
| `future.Cancel()` after the future's own context has timed out, or `cancel()` between its deadline and its timer | 62 of 320 |
| A local child panics after its timeout, which skipped the guard at a body's return | 92 of 150 |

So the guard at a body's return is deleted, and the one function through which every discard passes now decides: **a child that is still running after its deadline has timed out,** whatever ends it. Every future now stores its deadline.
In a session, a future's context carries its deadline, and `Cancel` lets a future that has passed it report first.

The price is in the safe direction. A cancellation just before the deadline can take effect just after it, and then refuses the commit.

`TestEndAtOwnDeadlineHidesRequiredOperation` failed in 7 of its 9 combinations.

That tester then found a gap and a regression in this version. A blocking call in a procedure and a session's `RunChild` had no stored deadline, so an errgroup's cancellation at the deadline still discarded the write, in 67 of 200 runs.
And the future's deadline was a context value, which survives `WithoutCancel`: a detached transaction counted as timed out, in 12 of 12.

The value is deleted. Wherever the end of a context is handled, its own deadline is now compared with the clock. A session's subtransaction notes a cancellation in time at once, because its body may return much later.
The tests are `TestCancellationAtDeadlineHidesRequiredOperation` and `TestDetachedTransactionInheritsDeadlineOfFuture`.
