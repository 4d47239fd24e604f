# A full heap refused the first write of an open transaction

**Found by** a [restored check](restored-checks.md), item 20.

**Symptom.** `Begin` succeeded, the live data reached 55% of the memory limit, and that transaction's first `Put` got `overloaded`.

**Cause.** A shard took every transaction without a lock there for a new one.

**Fix.** The shard remembers when the pressure began. Below 70% it exempts a transaction whose age is at most 1 s later. That second covers the different sampling times of gateway and shard.

**Cost.** Those transactions, and retries that keep their age, can take the node to 70%, as those that had a lock already could. From there every first lock is still refused.

**Tests.** `TestFullHeapRefusesOnlyNewTransactions` again requires every `Put` to succeed, and failed without the fix. `TestHighMemoryPressureAdmitsOpenTransaction` has the bounds of the exemption.
