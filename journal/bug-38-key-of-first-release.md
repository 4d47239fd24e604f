# A key of release 0.1.0 was refused after the upgrade

**Found by** the model-labelled backup tester. The repeat of a keyed request with a `freight.Booking` got `idempotency_key_reused`.

**Cause.** Release 0.1.0 stored the digest of the exact text, and the freight types have since gained JSON tags and names for their integers.

**Fix.** The search for the stored text also tries what Go wrote without the tags of each of the input's packages, and in the order of declaration. A hit counts
only if that text decodes to the same input.

**Tests.** `TestHashOfFirstReleaseMatchesRenamedMembers` fails at 9e281f6.
