# The refusal of a proxy's unmarked repeat passed for a definite failure

**Found by** the model-labelled tester of the clients' fixes.

**How it showed.** A proxy lost a response, and repeated the request at a node without a leader, which answered `unavailable`. After an `Add` the body fell back to another account, and after a `Commit` the TypeScript client ran the body again. A payment of 30 debited 60.

**Cause.** Only the coordinator checks an `operation_id`, and a node can refuse a copy before that.

**Fix.** A node answers `outcome_unknown` if an operation with an ID is `unavailable` or `canceled` before it reaches its transaction.
TypeScript takes a last answer of `unavailable`, `overloaded` or `canceled` as unknown for a keyed run and freight's writes. It does the same, also after `unauthenticated`, for a write or a commit that the coordinator has not decided.
The Go client's stream is no request that a proxy repeats, so it is unchanged.

**First attempt.** The check followed the dispatch, and so missed a refusal while the node looks up a site. It now surrounds the whole method.

**What remains** (`unmarked-repeat-refused`). Over plain gRPC or JSON, a keyed `Run`, a `Commit` and a freight method keep the refusal's code. In TypeScript too, so do a `conflict` with the first copy, and a site, procedure or right that the second node lacks.
A node cannot tell that copy from a first request. Answering all such requests with `outcome_unknown` was considered and not built: it would remove definite errors from every deployment without such a proxy.

**Cost.** With or without a proxy, these TypeScript requests give `outcome_unknown` when their retries run out, and such a write aborts its transaction or child.

**Test.** `TestUndeliveredRepeatIsDefinite`, with its mutant, and the two tests "whose repeat another node refuses" in `client.test.ts`.
