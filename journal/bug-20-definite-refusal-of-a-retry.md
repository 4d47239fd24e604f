# A marked retry got `overloaded` after its first attempt had committed

**Found by** the model-labelled clients tester.

**How it showed.** A connection broke after `Run`, `Book` or `Add` had run, and gRPC's retry reached a node at `max-pending-bytes`. It got `overloaded`, which means "no effect".
A client that repeated the `Add`, as that class permits, applied it twice.

**Cause.** Only the services read the retry mark. The limits and the authentication answer before them.

**Fix.** Those layers encode their errors with `connecterror.EncodeRefusal`, which gives a marked request `outcome_unknown`.

**Twins.** The refusal of a body on both ports, `unauthenticated`, `permission_denied`, a foreign `Host`, and a router's 404 at a node whose application lacks the method, as during
its upgrade. The service's own early checks are in [bug-19](bug-19-late-attempt-of-a-retried-write.md). A malformed or oversized message keeps its error, because its first attempt had the same bytes.

**Cost.** These layers do not know a method's effect, so the refused retry of a read gets `outcome_unknown` too.

**Test.** `TestRefusedRetryIsDefinite`, with its mutant, and `TestAuthenticatedCluster/GRPCAuthenticatesOnBothPorts`.
