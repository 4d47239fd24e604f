# `identity.json.tmp` alone makes a node delete its log and store

**Found by** the model-labelled storage tester. An operator who replaced a lost identity file gave the copy that name, the node restarted meanwhile, and it started as a new node.

**Cause.** The name was the only evidence of an interrupted initialization, which is deleted and repeated.

**Fix.** Each entry of the directory must be one that an initialization leaves: a log of at most one header, a store without a table or damage, and an identity without an
instance, which is complete if any other entry exists. Anything else gets the refusal for a missing identity. A foreign file beside the pending identity was accepted too, and no longer is.

**Twins examined.** A store is created anew only in an empty directory, and is then damaged. The log's recovery deletes nothing. No cost.

**Test.** `TestPendingIdentityDeletesData` has one case for each kind of evidence, and a mutant. `TestCrashAtEachSyncOfInitialization` is unchanged.
