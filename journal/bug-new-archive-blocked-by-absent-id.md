# One lookup of an absent ID stopped `archive`

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** While a session that had looked up an absent UUIDv7 stayed open, `archive` failed after a minute and freed nothing.

**Cause.** The lookup read its partition's floor under a shared lock, and a run first needs the exclusive lock of every floor.

**Fix.** An interactive transaction reads the committed floor and keeps no lock, as its writes always did. A floor only rises, so an answer of "expired" stays true.
Skipping the locked partition was rejected: the floor would then not cover every ID before the cutoff.

**Twins.** `prune-keys`, every rule with IDs, the composed procedures and `Tx.FindExpiredIDs` use the same records and the same read.

**Cost.** Within one session, an absent ID can be not found at first and expired later.

**Test.** `TestOpenTransactionLocksFloor`.
