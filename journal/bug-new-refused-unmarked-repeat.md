# The refusal of a proxy's unmarked repeat passed for a definite failure

**Found by** the model-labelled tester of the clients' fixes.

**How it showed.** A proxy lost a response, and repeated the request at a node without a leader, which answered `unavailable`. After an `Add` the body fell back to another account, and after a `Commit` the TypeScript client ran the body again. A payment of 30 debited 60.

**Cause.** Only the coordinator checks an `operation_id`, and a node can refuse a copy before that.

**Fix.** A node answers `outcome_unknown` if an operation with an ID is `unavailable` or `canceled` before it reaches its transaction.
TypeScript takes a last answer of `unavailable`, `overloaded` or `canceled` as unknown for a keyed run and freight's writes. It does the same, also after `unauthenticated`, for a write or a commit that the coordinator has not decided.
The Go client's stream is no request that a proxy repeats, so it is unchanged.

**First attempt.** The check followed the dispatch, and so missed a refusal while the node looks up a site. It now surrounds the whole method.

**Cost.** With or without a proxy, these TypeScript requests give `outcome_unknown` when their retries run out, and such a write aborts its transaction or child.

**Test.** `TestUndeliveredRepeatIsDefinite`, with its mutant, and the two tests "whose repeat another node refuses" in `client.test.ts`.

## Second fix: runs, commits and freight methods

Over plain gRPC or JSON, a keyed `Run`, a `Commit` and a freight method still kept the refusal's code. So did, in TypeScript too, a `conflict` with the first copy, and a procedure or right that the second node lacked.

**Fix.** A node treats a request like a marked retry if a header shows a proxy: a forwarding header, or `Fencetx-May-Repeat: true`. Without any header it still does so for `unavailable` and `canceled`,
the errors of the failover that makes a proxy repeat. HAProxy and nginx add no header by default, so the TypeScript client and the commands look at the peer's HTTP/2 settings, which no HTTP proxy forwards, and set the header themselves.
The Python example cannot see those settings, and takes every retryable error as unknown.

**A regression.** The model-labelled tester of the clients' fixes found that behind any proxy, the cancel of an unknown booking and the booking of an unknown voyage always gave `outcome_unknown`.
Those two errors are definite again unless the request has a retry mark. That leaves a copy that is delayed until the record has been created.

**Not chosen.** Comparing socket addresses takes every NAT for a proxy. A TLS channel binding does not cover plain HTTP.

**What cannot be fixed.** Take a plain client, and a proxy that adds no header. In one execution the first copy is delayed on its way to node A, and node B refuses the second. In another, the client is connected to B and sent one request.
No node has received anything that differs, so B's answer is the same. Only in the first does the booking then commit. B would have to answer `outcome_unknown` in both, and so never give any direct client `conflict`, `overloaded`,
`unknown_record` or `unauthenticated` for a write, all of which the manual promises. The manual therefore requires the header from such a proxy.

**Cost.** A direct plain client, and a command, gets `outcome_unknown` where an outage gave `unavailable`. Behind a proxy that never repeats, definite errors need `Fencetx-May-Repeat: false`. A TypeScript connection takes one more round trip.
A refused command opens a second connection, and behind a proxy repeats its request once. A proxy whose limits of streams and header bytes both equal a node's passes for one.

**Test.** `TestUndeliveredRepeatIsDefinite`, `TestProxiedRepeatIsDefinite` with its mutant, `TestRefusedCopyOfABookingHasAnUnknownOutcome`, `TestPythonExampleBooksOnceAcrossAFailover`, and the two tests "behind a proxy" in `client.test.ts`.
