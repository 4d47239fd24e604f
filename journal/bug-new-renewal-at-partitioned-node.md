# TypeScript renewed its transactions only at a partitioned node

**Found by** the model-labelled connectors tester.

**How it showed.** With a first URL that was cut off from its peers, a transaction of 12 s expired on every attempt.

**Cause.** That node answers `Renew` with a success that lists each handle as unreachable, so the client kept preferring it.

**Fix.** Such an answer, also of freight's `KeepAlive`, makes the client prefer its other URLs for 5 s.

**Test.** "renewals leave a node that reaches no coordinator" and "keepAlive leaves a node that reaches no coordinator" fail without the fix.

**Cost.** While a coordinator is down, a client with a transaction there rotates among its URLs.
