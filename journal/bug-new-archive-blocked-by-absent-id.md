# One lookup of an absent ID stopped `archive`

**Found by** the model-labelled tester of the freight fixes.

**Symptom.** While a session that had looked up an absent UUIDv7 stayed open, `archive` failed after a minute and freed nothing.

**Cause.** The lookup read its partition's floor under a shared lock, and a run first needs the exclusive lock of every floor.

**A failed attempt.** An interactive transaction read the committed floor and kept no lock, as its writes always did. A floor only rises, so an answer of "expired" stays true.
Skipping the locked partition was rejected: the floor would then not cover every ID before the cutoff.

**Twins.** `prune-keys`, every rule with IDs, the composed procedures and `Tx.FindExpiredIDs` use the same records and the same read.

**Why it was undone.** The model-labelled tester of that fix had one session get `not_found` and then `id_expired` for one ID, and commit. No serial order gives both,
and a wrong view is worse than a refused run.

**Fix.** The reader keeps its lock. A refused raise claims the floor, and the shard asks the coordinators of its interactive readers to abort them, once the reader or the raise is 5 s old.
Short transactions so finish first. A raise goes on to its other floors after a conflict; otherwise each locked partition would cost a retry.

**Wrong guess.** The existing preemption does not suffice: one-shot work never waits for an open transaction, and a coordinator preempts none that is idle. So the question has a new urgency.

**Cost.** Such a transaction gets `conflict`, also from a configured rule or one for another prefix. Younger ones wait behind the claim. A coordinator of an earlier release aborts nothing.

**Tests.** `TestOpenSessionBlocksRetention` in `freight`. `TestOpenTransactionLocksFloor` required a write beside the open reader, which was the failed attempt, and now requires the abort.

## A run that raised no floor aborted readers too

**Found by** the model-labelled tester of this fix. `archive --older-than 30d`, after a run with `1d`, aborted a session.

**Cause.** The run took each floor's exclusive lock before it compared the value.

**Fix.** It reads a shard's floors under shared locks, up to the first that must rise. A floor only rises, so that result stays true.

**Cost.** Two more reads at each shard. At first, concurrent raises deadlocked in the upgrade of the shared lock: a model-labelled tester's 96 raw `RaiseFloor` requests, 4 to 12 at a time, got `conflict` 142 times,
against 17 at 57c3b73. A raise now first takes an exclusive lock that only raises use. One run of that script then counted 23, and one without the lock 123. No test asserts that number, which depends on timing.
The early read also hid the mutant `floor-falls`, which now disables both comparisons.

**Tests.** `TestUnchangedFloorAbortsReader` in `freight`, with a mutant, and `TestConcurrentRaisesFinish`.
