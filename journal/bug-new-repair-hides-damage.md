# A replica reads its records as absent just before its repair ends

**Found by** `TestRandomDamage`, seed 57, after a repair had become one batch shorter: "records differ from the history".

**Cause.** A repair's final batch deletes the damaged generation and its damage mark. A batch is visible before the host learns that it is durable and restores the
machine. In between, the machine's reads found no record and no error. Such a replica does not lead, so only its reads of the topology and of the restore marker were affected.

**Fix.** The host marks the machine's reader before it commits that batch, and the reader then returns `ErrDamaged`.

**Twins examined.** An ordinary snapshot deletes the previous generation after the restore. A salvage restores the machine in the same step as its deletion.

**Cost.** One atomic load for each read of the store.

**Test.** `TestRepairHidesDamageFromTheMachine`, with its mutant. Seed 57 passes unchanged.
