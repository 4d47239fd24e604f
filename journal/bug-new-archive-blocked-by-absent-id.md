# One lookup of an absent ID stopped `archive`

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** While a session that had looked up an absent UUIDv7 stayed open, `archive` failed after a minute and freed nothing.

**Cause.** The lookup read its partition's floor under a shared lock, and a run first needs the exclusive lock of every floor.

**Open, after a failed attempt.** An interactive transaction read the committed floor and kept no lock, as its writes always did. A floor only rises, so an answer of "expired" stays true.
Skipping the locked partition was rejected: the floor would then not cover every ID before the cutoff.

**Twins.** `prune-keys`, every rule with IDs, the composed procedures and `Tx.FindExpiredIDs` use the same records and the same read.

**Why it was undone.** The model-labelled tester of that fix had one session get `not_found` and then `id_expired` for one ID, and commit. No serial order gives both,
and a wrong view is worse than a refused run. What remains to try is that a raise aborts the interactive readers of a floor.

**Test.** `TestOpenTransactionLocksFloor` is expected to fail.
