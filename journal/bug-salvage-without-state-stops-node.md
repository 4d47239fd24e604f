# A recovery from a checkpoint without its state stopped the source's node

**Found by** the simulator's recovery sweep, in 5 of its 20 seeds with a damaged source. It was not tried on real processes.

**How it showed.** After `recover --accept-loss`, the source's node stopped with `apply entry 33: ... malformed binary encoding`.

**Cause.** The salvage had kept the checkpoint's manifest, and lost the machine's state. The replica then applied the later entries to an empty state. A shard's write names its
grant by a distance in the slot log, which was part of that state.

**Fix.** Without the state, the salvage continues at the end of the log, as it does without the manifest. If the log has the group's whole history, it is applied from its start.

**Options.** A shard could skip only the writes whose grants are lost, as an export does. Both voters would need to agree on that across checkpoints, which takes a new record.

**Cost.** The commits between the checkpoint and the end of the log are lost too. They lie in the plan's gap, which starts at timestamp 0.

**Test.** `TestSalvagedShardStopsNode` in test/hazards.
