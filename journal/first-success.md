# The first success

A root that kept one of three calls and cancelled the others committed after 2 s with one link cut, although its winner needed 80 ms. Rule F7 made a parent
wait until each child was quiesced, because its end releases locks in the child's view.

## Not waiting for a loser

| option | result |
| --- | --- |
| Answer the client, and keep the locks until the loser's quiesce time | Not built. A cut-off carrier would block the caller's records for 3 s, and shards would have to install writes without releasing. |
| Revoke the whole transaction when it commits | Not built. A remote caller's reply would have to list its orphans, the loser's locks would block its relatives, and an ancestor's abort would need the rule again. |
| **The caller revokes the loser's subtree** | Chosen. F7 stays as it is, with "quiesced or revoked". The same message frees the loser's locks at shards that the caller never heard of. |

The model came first. It has 1,690,978 states and no violation. Omitting any of eight clauses gives a counterexample of 6 to 10 steps. One of them was missing from the engine:
an access that had waited for the disk was granted although its activity had ended, so a sibling could inherit an aborted write. A timeout could cause that too.

A revocation crosses every link, so it waits for the next timer slot, in which a near callee acknowledges and adjacent calls merge: 999 losers take two.
Failures and lost calls that the application did not cancel get none, because they come in thousands during an overload. Their number is bounded, so
the promise is too: above the limit a parent waits as before.

## Exactly one

`CallFirst` on top of futures cannot keep exactly one. A relative that needs a lock causes an acceptance, and a client sees replies in another order than its coordinator.
The selector is a local child in the engine instead, so contexts, decoding, sessions and repeats treat it like any call. The cost is one level of nesting, and that an
undecodable output does not fall back to another alternative.

If all fail, a retryable error goes first. Otherwise an idempotency key would record "sold out" for ever, when the second carrier was only unreachable.

## Times

On a 32-core machine with a load average of 50 to 75, with round trips of 20 ms. The first three rows use `Start` and `Cancel` on five sites, and the others `CallFirst` on six.

| losers | alternatives | commit of a procedure | of a session |
| --- | --- | --- | --- |
| healthy | 3 | 69 to 83 ms | |
| delayed by 400 ms | 3 | 84 to 88 ms | |
| link cut | 3 | 72 to 83 ms | |
| healthy | 3; 1,000 | 69 to 74; 78 to 82 ms | 113 to 116; 122 to 129 ms |
| isolated | 3; 1,000 | 66 to 77; 68 to 70 ms | 108 to 123; 113 to 123 ms |

200 clients made about 2,400 such commits a second without an error. The slowest took 103 ms with healthy losers, 90 ms with isolated ones, and 143 ms while their node crashed.
Calls to a silent node soon wait for credit, and an unsent call needs no revocation.

`mix` at 40,000 a second took 0.476 to 0.490 ms of CPU a booking on a quiet machine, against 0.462 to 0.521 before, with as many allocations and 0.7% more bytes.

## Facts of parallel children

Each call carried the settled children of all its cousins. It now carries the failures and the settled children of its own ancestors. On three sites with round trips of 20 ms,
1,000 amendments in one transaction had ended as `overloaded`, with 37% of the CPU time in decoding and learning facts. They take 331 ms, or 624 ms if 167 do not fit.
Two costs are still quadratic: an `Add` visits the entries of all its siblings on that counter, and every call carries every range of failures.

## Found on the way

The revocation masked the mutant `reply-of-cancelled-call-is-data`, whose reply came too late to be read. Its test now delivers the reply first.

Two of about 75 fresh seeds then failed through a livelock of range locks. A commit that removes one lock a step removed an implied lock, and the waiter implied it again, at 40,000 log entries a second.

## Found later

- **A loser could read the winner's write.** The selector answered a shard's question about the winner before the loser's cancellation had made its two hops. That view is
  serializable, with the loser after its sibling, but alternatives should be independent. Two of three fault runs reported it. The selector now drops those questions.
- **The simulator's checker assumed that no activity outlives its commit.** Two of 15,039 seeds had a revoked call that read a later, independent commit. Our first correction
  allowed it any prefix, and a model-labelled review showed that this accepts an inherited `Add` counted twice. Later commits must now commute with its transaction's own.
