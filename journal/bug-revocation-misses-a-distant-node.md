# A distant node kept accepting a revoked token

**Found by** a model-labelled tester of the clients, on real processes.

**Symptom.** A node with a round trip of 280 to 350 ms was down during `token revoke`. After its restart the revoked token committed 240 bookings there in 150 s, and a new token got `unauthenticated`.

**Cause.** A round of the exchange had 800 ms. A new HTTPS connection and two requests need four round trips, and the timeout closed the connection, so every round failed in the same way. The node then confirmed its list anyway, after every round.

**Fix.** Rounds overlap, and an exchange has 4 s. Only a round that a peer has answered confirms a list, unless that list is empty. A node asks all neighbours once its confirmation is 1 s old.

**Cost.** A node that reaches no other node's client port answers the cluster's tokens with `unavailable` after 2 s. The tokens of `clients.toml` still work there.

**What remains.** Two nodes that are cut off together confirm each other's lists. The manual promises a revocation only at the nodes that the command reaches, and at the others when they return.

**Tests.** `TestDistantNodeAcceptsNoRevokedToken`, and `TestCutOffNodeAcceptsNoRevokedToken` with its mutant. `TestRevocationIsDurable` and `TestRecoverySuspendsTokens` asked a single running node; each now starts a second, empty one first.
