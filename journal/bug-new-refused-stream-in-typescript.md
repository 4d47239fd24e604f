# Behind HAProxy, the TypeScript client resent an `Add` that had run

**Found by** the model-labelled connectors tester.

**How it showed.** After each kill of a node, some acknowledged transactions had applied their `Add` twice.

**Cause.** The client took `REFUSED_STREAM` for proof that nothing ran. HAProxy also sends it for a request that it has forwarded.

**Fix.** Only a stream above the last ID of a GOAWAY is sent again. Any other refusal is a lost response. That withdraws a part of the manual's promise to resend a refused stream, which was harmful.

**Cost.** A `runProcedure` without a key gets `outcome_unknown` for such a refusal, and an operation restarts its transaction.

**Test.** "a refused stream that the proxy has forwarded does not run again" in `client.test.ts`. The earlier test of refusals expected the unsafe resend of an `Add`, and now expects it only after a GOAWAY.
