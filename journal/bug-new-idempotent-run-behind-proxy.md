# An idempotent TypeScript run got a definite error although it had committed

**Found by** the model-labelled tester of the clients.

**How it showed.** HAProxy repeated a `runProcedure` with `idempotent: true` after a lost response. The client returned the second copy's application error, in 6 of 6 runs.

**Cause.** Such a run had neither a key nor a claim, so nothing told the client that another copy had run.

**Fix.** It sends a claim too. The second copy gets `outcome_unknown`, which the client retries and remembers.

**Test.** "behind a proxy, an idempotent run does not return the error of a second copy" fails without the fix.

**Cost.** Behind a proxy, a `Begin` for each attempt. Built-in procedures still send no claim, and nodes of release 57c3b73 or earlier ignore it.
