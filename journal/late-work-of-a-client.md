# Late and unannounced work of a client

**Problem.** An independent, model-labelled test of [the clients' error rule](client-error-rule.md) committed half a transfer in three ways, and found one new wait.

## An operation after a subtransaction's commit

A service committed a resumed child, added again and caught the error. A local child told its parent, but a resumed one has no parent object.
The coordinator now fails the nearest open ancestor for any request with `rollbackOnFailure` on a committed subtransaction, and both clients send one before they return the error.
That also covers a second holder that arrives after the first has committed. Go's local children had no such rule, so an unread future on one was lost. They now follow it too.

## A helper that nobody awaits

| option | result |
| --- | --- |
| Wait for pending operations and one more task | The first version. A helper that sleeps after its pending operation committed half. |
| Refuse every commit with a pending operation | Sound, but it breaks `void transaction.putCounter(...)` before a commit, which has no later work. |
| Refuse it if a pending operation has a handler | Chosen. It is Go's rule for a goroutine in `Wait`. A subclass of `Promise` notes the read of `constructor`, which can only cause an abort. Overriding `then` made a discarded `Promise.resolve(operation)` an unhandled rejection. |
| Track the timers and sockets that a body starts | Rejected. It needs global hooks, and the losing timer of a correct `Promise.race` looks like a sleeping helper. |

A helper that sleeps during the commit, with no operation pending, remains. Up to that commit its requests equal those of a correct program whose helper has no second operation.

## A holder whose first request never arrives

The owner of a handle has read it, and commits. The coordinator has heard from no other holder. Either a service's request is lost, or the owner has read the handle for `GetOutcome`, `Renew` or a log.
The owner and the coordinator see the same in both cases, so only the owner's code can state the difference.

| option | result |
| --- | --- |
| Refuse the owner's commit until another holder has appeared | Refuses every program that keeps its handle for `GetOutcome`, and still misses a second service. |
| Refuse work on a resumed top-level handle | Breaks correct programs, and the owner that ignores the service's error still commits. |
| The owner opens a child that only the service can commit | Chosen. TypeScript had it in `beginChild`. Go gets `DelegateChild`, which returns no `Session`. |

Go's manual had told the owner to commit the service's child itself, which succeeds if the service has never arrived. A Go holder whose first operation was cancelled or refused had also left no trace.
It now opens its subtransaction regardless, or aborts the handle.

## A child that waits for its own parent

A holder's operations ran inside the holder's subtransaction, which is a sibling of any child that began earlier. Such a child waited for its parent's lock until its timeout.

| option | result |
| --- | --- |
| Begin every child inside the holder's subtransaction | Misses a child that began before the handle was shared, and another holder's child. |
| Run operations on the handle, beside an empty subtransaction | Chosen. The abort of that subtransaction always failed the handle, so it never needed to contain the writes. |

Sharing now costs no level of nesting, and holders use each other's locks as they did in 412e638. The coordinator exempts one such subtransaction from the fan-out limit.
Unlike the deleted guard, it opens before the first operation and ends at the commit, whatever code does with an error.
