# `recover` with a token of the cluster cancelled itself

**Found by** a model-labelled tester of the operator's tools, on five processes with TLS.

**Symptom.** An operator with a token from `token issue --url` ran a `recover --apply` that lost nothing. The command ended with "the request's credential was revoked". The other nodes stayed frozen, or every token stayed suspended, and that token could repair neither.

**Cause.** A node suspends the cluster's tokens as soon as it has the plan, and a suspension cancels the token's running requests.

**Fix.** The node refuses such a token before it changes anything, and names the clients file. A preview still works.

**Not chosen.** The command could outlast the suspension that it causes. But it would then also outlast a revocation. And after an interruption or a lossy plan the operator would still be locked out, in the middle of an outage instead of before it.

**What remains.** A `discard` of a whole directory deletes the node's copy of the tokens. With a token of the cluster it reports an unknown outcome, although it has finished.

**Test.** The first step of `TestRecoveryRevivesNoToken`.
