# A child's outcome

## Problem

An independent check ran 20 bookings whose payment call always failed, on a healthy cluster. All 20 committed. The library cancelled a
future through `Child.Cancel` when its context ended, and `Cancel` meant "the parent expects this failure". A derived context ends when its
`RunChild` returns, so merely passing `context.WithValue` hid every failure. Four more faults had the same root: the engine accepted a child
when its reply arrived, and the layers above it decided afterwards what to tell the caller. So `Cancel` lost a race with the reply, an output
that did not decode kept its writes, a goroutine got an error for a write that committed, and a nil `*Error` was an error to one side only.
The simulator saw none of them, because it calls the engine below contexts, futures and codecs.

## When a child is accepted

| option | result |
| --- | --- |
| At its reply, as released | The faults above. |
| Only at `Wait` or at the body's end | A parent that starts a write of x and then reads x waits for itself. |
| Only when a relative needs its lock, or at the body's end | Needs no message at `Wait`, but each sequential call on the same record pays a round trip to the ancestor. |
| At the reply, and undo later if no message has announced it | Cheapest, but whether `Cancel` works would depend on unrelated calls. |
| **At `Wait`, at the body's end, or when a relative needs its lock** | Chosen. The last case can precede `Cancel`, so the parent then fails unless it calls `Wait`. |

A child that its parent cannot cancel and whose output needs no decoder, which is every operation of a batch, is still accepted at its reply.
A batch with decoders takes the executor's mutex once more.

The first draft merged a reply's votes into the root at once. But a shard forgets a transaction, and its vote, when a cancelled call takes its
last lock away, so a later write there would have committed unprepared (`vote-of-cancelled-call-counts`). Undoing a blind write has the same
effect, which is why such a transaction stays a participant without locks.

## A goroutine that outlives the body

Three results would all agree with what commits: let the operation finish and report success, undo it and commit the rest, or fail the body.
The second commits a booking without a payment whose error nobody could act on. The first hands data to code that runs after the transaction's
function has returned. The body fails. A goroutine that waits for a cancelled future does not count, so "wait for the first of three in
goroutines, cancel the others" works.

## A local child's context

The first version only refused operations whose own context had ended. The independent checker then found 90 children in 40 s that saw their
context end, went on with another one and succeeded. A child's context now ends exactly when the child is aborted.

## Batches

The manual said that a failed step does not fail its transaction. That is the unpaid booking again, with a documented caveat. A failure that
was never read now fails the parent. Outputs are decoded in `Run`: decoding in `GetOutput` could come after another operation had accepted the call.

## Sessions

A client's `Wait` could tell the coordinator at once, but 30 futures would then cost 30 sequential round trips. The IDs of received results ride
on the next request instead. `Cancel` is a request of its own and waits for its answer, or else the next operation could overtake it and cause
the acceptance. The client and the engine keep the same `nesting.Outcome`.

After a commit the coordinator knew only the transaction's secret, so the handle of an aborted subtransaction reported a commit. The retained
commit now lists the aborted handles. An ordinal in the token would compress better, but would shorten its random part.

## Extension of calls

A call that started 850 ms into its transaction expired after 2.1 s, because it kept the quiesce time that its root had then. A lost
long-running call could never fail alone, because rounds raised its quiesce time behind its caller's back, and only the root knew a bound.
That had needed the state "unconfirmed", in which the simulator had found two safety bugs.

Phase 2 now goes from each caller to its callee. The caller always knows the highest quiesce time of a call, so that state is gone, any call can be
extended up to its timeout, and `lazy` needs no rounds at all. The cost is one message per running call and period, where a round carried one
number for it. Idle holds, such as the 100,000 of `long-bookings`, have no running call. A call that starts with its transaction gets no message.

A call that lasts a whole deadline would still have expired together with its root. The root gives it up 150 ms earlier.
