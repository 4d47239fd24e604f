# A full heap refused the first write of an open transaction

**Found by** a [restored check](restored-checks.md), item 20.

**Symptom.** `Begin` succeeded, the live data reached 55% of the memory limit, and that transaction's first `Put` got `overloaded`.

**Cause.** A shard took every transaction without a lock there for a new one.

**Fix.** The shard remembers when the pressure began. Below 70% it exempts a transaction whose age is at most 1 s later. That second covers the different sampling times of gateway and shard.

**Cost.** The exemption first covered writes of any size, which [exceeded the memory limit](bug-new-open-transactions-exceed-memory-limit.md).

**Tests.** `TestFullHeapRefusesOnlyNewTransactions` again requires every `Put` to succeed, and failed without the fix. `TestHighMemoryPressureAdmitsOpenTransaction` has the bounds of the exemption.
