# A recovery from a damaged log deleted the intact entries after the damage

**Found by** a model-labelled reading of the salvage, and then shown in the simulator's harness.

**How it showed.** The only remaining replica with nine acknowledged records lost the log record of the third. `recover --accept-loss` continued from the first two, and the last six were then in no replica and no export, although they were readable.

**Cause.** Raft cannot continue across a hole, so the salvage drops what follows it. Only replicas other than the source were set aside.

**Fix.** A source with entries after a hole first sets a copy of itself aside, which `export-replicas` reads like any other.

A model-labelled tester then showed a second case on real processes. A source whose checkpoint has lost its manifest or its state continues at the end of its intact log, which dropped 20 of 20 acknowledged records without a copy.
Such a source now sets a copy aside too, and `TestSalvagedShardStopsNode` requires it.

**Option not taken.** Applying those entries in the group would serve transactions without the earlier ones that they have read.

**Cost.** That group resumes only after the copy, which needs the replica's size on the disk again. Its export reports the damage, so its discard needs `--without-export`.

**Test.** `TestSalvageDropsLaterEntries`, with a mutant.
