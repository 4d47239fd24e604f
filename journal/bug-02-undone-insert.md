# A failed child's Insert loses its read of absence

**Found by** the model-labelled nesting and freight testers. A child's `Insert` found a record absent, the child returned an error, and the parent went on.
Another transaction then created the record. Two transactions that each saw the other's record absent both committed, in 10 of 10 trials.

**Cause.** An `Insert` that creates its record got the mode of a `Put`, in the table and again in `GrantSlot`. An undo removes such a blind write completely.
The modes were opt-in: each operation had to add `modeShared` to keep its observation.

**Fix.** The default is reversed. `newExclusiveEntry`, which the table and the slots share, gives `modeShared` to every operation but a `Put`. Each grant
asserts that an operation with a result has a lock that survives an undo. The bit is logged with the grant, so it survives a failover.

**Twins examined.** `Get` for update, an `Add` under an exclusive lock, on an absent record or on bytes, and a failed `Add` already kept their locks. A failed
required `Add` has none, and its transaction cannot commit. `id_expired` has none either: an absent ID below its floor stays absent.

**Cost.** After a failed child, the absence of each record that it inserted stays locked until the transaction ends. No change of format: the previous release
reads the bit. An `Insert` that a leader of that release has granted is still logged as a blind write, so the fault lasts until the last such transaction ends.

**Test.** `TestUndoneInsertDropsAbsence` in `test/hazards`, for the table, a slot and a failover, with the mutant `undone-insert-drops-absence`.

**Simulator.** Its only `Insert` was that of a root's final answer. Trees, sessions and probes now insert too, and the checker replays the result as a read, also
in a failed child. With the mutant, seed 1 fails.
