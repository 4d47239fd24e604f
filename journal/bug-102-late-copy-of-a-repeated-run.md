# The client's own repeat overwrote a later acknowledged write

**Found by** the model-labelled tester of the application layer.

**Symptom.** The bytes from a Go client to its node were delayed by 600 ms. One goroutine ran `set x="first"` and then `set x="second"`, both `WithIdempotent`.
Both succeeded, and 300 ms later `x` was `"first"` for good, in 10 of 10 rounds. The TypeScript option `idempotent` had the same fault.

**Cause.** After 300 ms of silence the client repeats the request at another node. Its cancellation queues behind the first copy, so that copy still commits.
"A second commit is harmless" holds for an overwrite only if the commit comes before the caller's next write.

**Options.**

| Option | Why not, or its cost |
| --- | --- |
| Leave a node early only with a key | It moves the delay that triggers the loss from 300 ms to the 2 s of `FailureTimeout`. The required result is "at any delay". |
| Give every such run a generated idempotency key | It stores a record and the output for every run, for ever unless keys are pruned. The procedure would no longer be the root, so `RecordError` and the depth limit would change. |
| Run it as `Begin`, `Call`, `Commit` | Three round trips, the right to begin a transaction, and no `RecordError`. |
| A commit deadline in each attempt, which the repeat outwaits | The deadline must cover the longest run, by default 30 s, and so would the wait. |
| A ticket from one coordinator's term, which the repeat revokes | No stored record, but it pins the run to a coordinator, against offloading, and adds state and a message to the coordinator. |
| **A counter that each attempt reads and only a repeat writes** | Chosen. Serializability is the whole proof, and a run without a fault stores nothing. |

None of the rejected options was built; the table is by argument.

**Fix.** Rule N17. The first attempt reads the counter in parallel with the procedure, and a repeat locks and writes it first, so a first attempt that still runs ends before its repeat starts.
A final answer from `RecordError` cancels the root's children, except for that read. The read does not count towards the limit on unfinished children.
`RunTransaction` and `runTransaction` need no counter: after a commit with an unknown outcome, they ask the coordinator until that attempt is decided.

**A regression of the first version,** found by a model-labelled tester. The root waited for the read after the procedure had returned, and only then checked for goroutines that still waited for a child.
With 40 ms between sites, such a goroutine's debit was accepted meanwhile and committed without its credit, in 8 of 12 runs. The root now ends its body at once, and takes the read's result before it prepares
(`TestIdempotentRunRefusesWaitingGoroutine`).

The first version also drew the run ID from `crypto/rand`. The simulated benchmark loads its inventory with such runs, so two of its runs with one seed differed. The ID now comes from the retry clock, which a simulation replaces.

**Cost.** One more shard in each idempotent run without a key. It is placed by hash, so a run within one site now takes up to one wide-area round trip; a run across sites hides it.
Until an attempt has had an unknown outcome, each one draws a new ID, so an unavailable shard costs a retry and not the run. Each repeated run leaves a counter of about 60 bytes that nothing frees.
Freight does not pay: its request IDs make a late copy harmless, and `GetBooking` now repeats by freight's own loop.

**What remains.** A restore's requests have no counter, because its shards accept no other write. An application's own service with the TypeScript policy `idempotent`, and `WithCallerRepeat`, need a request ID; their comments say so.

**Holds, fixed later.** A TypeScript `hold` that was repeated after `failureTimeoutMs` could leave a late copy, which took locks for one deadline, or rejected the booking ID if the hold had been aborted and the stock had gone meanwhile.
A model-labelled tester reproduced that rejection in 3 of 3 runs with a delay of 3.5 s. An aborted hold leaves no record, so nothing ordered the copies. Only the last option was built:

| Option | Its cost |
| --- | --- |
| The client never repeats `hold` after an unknown outcome | Each lost node becomes the caller's `outcome_unknown`, and the caller's own repeat has the same late copy. |
| `Hold` does not record its rejection | A rejected hold is no longer final, which callers rely on. |
| `AbortHold` records the ID | A commit for each abort, none for an expired hold, and the record must still let the ID be booked. |
| The claim that a `Run` behind a proxy has | A round trip before each hold, and a copy that has used its claim can still pause and reject later. |
| **`Hold` carries the attempt of rule N17** | Chosen. A repeat commits the counter before it holds. A hold with an attempt reads it in parallel, at one more shard, and a rejection reads it first, in one more round trip. |

A booking, and a hold without an attempt, pay one comparison. The Go client needs no attempt, because a late copy of its `Begin` opens only an empty transaction.
Reading found two more faults. The node retried a first copy with the same run ID, so an unavailable shard of its counter would stall it; it now returns that error, and the client chooses a new ID. A repeat also stored its counter before the partner's account was checked.
The counters are never freed, because their random names have no time that would bound a late copy. Only an unknown outcome leaves one.
A late `Cancel` or `Confirm` was checked by reading: a repeat that finds no booking leaves the outcome unknown in both clients, so the call has not returned an answer.

**Tests.** `TestLateHoldRejectsBooking`, with two mutants, and `latehold.test.ts` for holds. `TestLateCopyOfRun`, with the mutant `late-copy-ignores-repeat`, and `TestLateCopyOfRepeat` in `test/library/session`; `TestRepeatOfTransactionWaitsForDecision`;
and "a late copy of an idempotent run does not follow its repeat" in the TypeScript client.

**No fix exists without an attempt.** A gRPC or JSON client that repeats `Hold` without one sends equal bytes twice. After the hold has been aborted, a late first copy and a deliberate new `Hold` of that ID are the same request in the same state.
The manual requires the second to hold or to reject for good, so the node must treat the first alike. `TestLateHoldWithoutAttemptRejectsBooking` stays an expected failure, and so does `TestRepeatedHoldLeavesCounter`.
