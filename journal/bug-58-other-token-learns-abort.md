# Any token learned an outcome after a leader change

**Found by** the model-labelled parsers tester. A new leader answered `aborted` for a handle of another principal.

**Cause.** The principal was known only to the former leader, because an abort is not logged.

**Fix.** 16 bits of a handle's nonce are a checksum of its principal. A commit or a remembered abort still needs the bound secret, which has 40 random bits.

**Tests.** `TestOtherPrincipalLearnsAbort` fails with its mutant.

## A forged handle learned an abort

The checksums have no secret key. A client put any transaction ID into a handle of its own, and learned whether it was open or committed (`not_found`) or neither (`aborted`).

**Fix.** 16 more bits of the nonce are a checksum of the ID and the principal. A handle without it always gets `not_found`. A handle that has it, and not the transaction's secret, was computed on purpose,
and always gets the answer for an ID without a transaction. Neither answer depends on the outcome. A leader announces such handles by an even nonce in its first log entry, which earlier releases
store unchanged, so no cluster version is needed.

**Rejected, by reasoning.** A checksum of the ID alone: a forger computes it too. A MAC with the leader's nonce as its key: 31 bits can be searched offline. A new replicated key: it needs a cluster version.

**Cost.** A handle has 70 random bits in place of 86, and one more SHA-256 call. One in 2^32 handles that another token presents is answered as aborted instead of `not_found`.

**Tests.** `TestForgedHandleLearnsAbort` and `TestForgedChecksumLearnsAbort` each fail with their mutant.

**Open,** as `forged-handle-of-earlier-release`. In the term of an earlier release's leader, the owner's handle has no such checksum and its abort is not logged. So a later leader cannot tell it from a forged one, and must answer both.
