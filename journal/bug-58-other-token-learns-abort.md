# Any token learned an outcome after a leader change

**Found by** the model-labelled parsers tester. A new leader answered `aborted` for a handle of another principal.

**Cause.** The principal was known only to the former leader, because an abort is not logged.

**Fix.** 16 bits of a handle's nonce are a checksum of its principal. A commit or a remembered abort still needs the bound secret, which has 40 random bits.

**Tests.** `TestOtherPrincipalLearnsAbort` fails with its mutant.

**Left.** The checksums have no secret key. A client that reads the source and knows the instance can build a handle for any transaction ID, and so learns
whether that ID is open or committed (`not_found`) or neither. A handle of its own with that ID suffices, as the expected failure `TestForgedHandleLearnsAbort` shows.
