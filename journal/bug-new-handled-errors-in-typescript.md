# TypeScript committed past a rethrown error, and aborted after a caught one

**Found by** the model-labelled tester of the clients' fixes. These are the remainders of [bug 22](bug-22-dropped-error-in-typescript.md).

**How it showed.** A combinator dropped the error of a helper that had read it and thrown again, or that had a `finally` block, and the transaction committed without that operation.
A `catch` block that ignored its error and then waited made the transaction abort.

**Cause.** The rule asked whether code had run because of the error. That says nothing about how the code ends.

[Tracing](bug-new-rethrown-error-in-typescript.md) has since fixed most of both. Before it, the following rule was built (2193cbe, eb639e0) and [undone](#why-the-rule-was-undone).

**The attempted rule** asks how the code ends: the `async` function or handler that the error was thrown into must have returned normally, or must await the commit. If it threw, the same applies to its own consumers.
An `await` reads the promise's `constructor`, and V8 then creates a wrapper whose parent, in `v8.promiseHooks`, is the promise of the awaiting function. A hook that lasts for that one promise finds it.
A combinator's wrapper has no parent, so it is no consumer. If V8 stops reporting the parent, transactions abort, and none commits wrongly. Node.js 20 and 24 report it.

**Attempts.** Counting only a match of `isFencetxError`, a handler or an explicit mark failed 9 of 54 tests, because it aborts the plain `try { await a } catch { await b }`. It also still committed if a helper threw after a match.
Asynchronous stack traces were not built, because they show no `Promise.race`. The first entry dismissed promise hooks, but considered only the order of settlements.

**Why no rule is exact.** Compare `catch (error) { log(error) }` with `catch (error) { reject(error) }`, where `reject` belongs to a promise that a timer has already resolved. Both call a function and return,
and no promise changes state. The first handles the error, and the second drops it in a handwritten race. If other code awaits that function, the client counts both as handled.
Likewise, code that reads the results of `Promise.allSettled` may or may not act on them, and no promise rejects either way. There the client refuses, and `markErrorHandled` states the intent.

**Cost.** A program that handles an error after a combinator, or from a helper whose first `await` is no operation, now aborts until it calls `markErrorHandled`. The promise of a function that awaits an operation gets another prototype.
An awaited operation takes about 1 µs more. The first hook turns off a V8 optimization in the whole process: one run of an empty `await` went from 52 to 80 ns on Node.js 20, and from 68 to 79 ns on 24.

## Children from `beginChild`

The model-labelled connectors tester found a twin. A helper ran `beginChild`, `try { add; commit } finally { abort }` under `Promise.all`, which dropped its error. Only the child knew of that failure, so the parent committed.
This is fixed: a commit also checks the errors of such a child, including that of its commit, if the child has overlapped other work of its parent. One received error of the child suffices.
A child that ran alone is exempt, because `catch { await child.abort() }` must keep committing. The test is "a dropped error in a concurrent child from beginChild prevents the commit, and a received one does not".
The first version also counted the errors that the application's own `abort` of a slow child causes, and so aborted its parent on every attempt. The same tester found that, and it has its own test.
Both tests were later run without their fixes. The first fails if the commit ignores concurrent children. The second, "a parent commits after it has aborted a concurrent child with a pending operation",
fails for its grandchild if only the child's own `abort` counts.
An error of the helper's own code is no failed operation, and the client does not see it.

## A regression: forwarded errors

The model-labelled connectors tester showed that the first version committed past `new Promise(async (resolve, reject) => { try { resolve(await task()) } catch (error) { reject(error) } })` under `Promise.all`, which the earlier rule had aborted.
I had wrongly taken that wrapper for rare. Two conditions now exclude it. No existing promise outside the followed ones may reject in the task that delivers the error, which covers a task queue.
And some code must use the catching function's result, which covers a wrapper whose timeout has already fired. The client misses the `await` of a helper that first waits for something else, so a match of `isFencetxError` replaces the second condition.
The test is "a dropped error that a wrapper has passed to another promise prevents the commit".

## Why the rule was undone

The model-labelled tester of the clients' fixes showed that it was worse than the released rule in both directions. It committed a credit without its debit behind a queue that forwards an error in a later task, or to a shared `reject`.
And it aborted plain programs, such as a handled error before `return transaction.commit()`, or before the cancellation of a timer.

## Three related leads

A model-labelled tester read these from the code, and a test in `client.test.ts` reproduces each.

- Two concurrent writes of one record ran in either order. They now run in the order of their calls, at one round trip each. Reads stay concurrent. At first the wait ignored `timeoutMs` and `signal`.
  `Add`s of one sign also stayed concurrent at first, but at a bound their order decides which fails: the model-labelled tester of the clients' fixes saw the later debit win in 75 of 300 transactions.
  That is open as `typescript-adds-reorder`, after two attempts. One round trip each took 87 s instead of 1.1 s for 500 over delayed links.
  Sending the waiting `Add`s as one sum, and halving a sum that fails, was worse, as a second model-labelled tester showed: it rejected a valid debit on a stale failure, made an
  `Add` wait for a later one's lock, and timed out 371 of 500. Both are undone. The fix of the wait's default timeout stays: "the default timeout ends the wait for an earlier operation".
  A queue of writes of one record that takes over 30 s now needs `timeoutMs`.
- `resumeTransaction("")` read ranges from a snapshot without a lock. It now fails.
- The recorded error of a keyed run inside a body passed for the answer to that transaction's earlier, unknown commit. It now counts only for a request that has an ID itself.

**Later.** [One rule for a client's errors](client-error-rule.md) replaced this mechanism, and ended the issues that were open here.
