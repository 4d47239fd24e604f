# Random nested programs

The faults in [a child's outcome](child-outcome.md) lay in contexts, futures, codecs and sessions, which the simulator does not run.

## The oracle

| option | result |
| --- | --- |
| Predict each program's result from its text | Cancellations, timeouts and acceptance by a relative are races, so most programs have several correct results. |
| Reuse the simulator's history checker | It orders siblings by the instant at which an operation took effect, which a caller of the public API cannot see. |
| **Record what each caller was told, and search for a serial order** | Chosen. Each seed has its own four shared records and at most four programs, so the search is exhaustive and needs no timestamp. |

## What a review found

A model-labelled review of the reworked code found five faults, all in sessions. Each has a fixed test in `test/nesting`. The first 400 random seeds, which ran
before the fixes, found none of them.

| fault | fix |
| --- | --- |
| A read in a batch lost its lock if the subtransaction failed before its next request. | A result that has left the coordinator counts as seen, for operations as for calls. |
| `Commit` cancelled the running children with a failed future's error, so a read of an existing record returned `not_found`. | They receive `aborted`. |
| An output that was rejected after `Commit` had begun gave a definite error for a committed call. | The error is `outcome_unknown`. Refusing every later `Wait` would have broken `Commit` followed by `Wait`. |
| A call that the client repeated after an overload was taken for a cancelled one, because its ID was known. | A failed child's ID may be used again. |
| The futures of ended subtransactions counted towards the limit of 65,536. | The coordinator keeps them by parent. Sending their IDs with the commit would have missed timeouts and aborts. |

## Mutants

The seed that failed first, from `go run ./tools/mutate -seeds 100 -program-seeds 1000` at commit d55094f. That of the programs varies between runs.

| mutant | random programs | simulator |
| --- | --- | --- |
| `cancelled-call-commits` | 39 | 8 |
| `late-cancel-goes-unnoticed` | 94 | 84 |
| `failed-child-goes-unnoticed` | 7 | 7 |
| `undecodable-output-commits` | 23 | 16 |
| `pending-operation-commits` | 15 | not found |
| `reply-of-cancelled-call-is-data` | 20 | 77 |
| `sibling-deadlock-repeats` | not found | 74 |
| `session-cancel-is-not-sent`, `session-ignores-late-cancel`, `session-ignores-failed-child` | 24, 94, 37 | outside it |
| `session-keeps-undecodable-output`, `session-denies-committed-child`, `unread-batch-failure-commits` | 68, 512, 10 | outside it |
| `session-shares-sibling-error` | not found | outside it |
| `vote-of-cancelled-call-counts`, `session-batch-drops-read-locks` | not found | not found |

## Runs

With `-tags invariants`, 15,000 seeds from 200000 had no failure (45,008 programs), and neither had 14,000 seeds from 300000 with 35 restarts (42,003 programs).
Three quarters of the programs commit. The first runs with restarts did not end, because each aborted attempt doubled the oracle's search.
