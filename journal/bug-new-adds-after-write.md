# Parallel Adds never committed after their transaction had written the counter

**Found by** a model-labelled review, as "four siblings with 999 `Add`s each hang". Of 24 variants on real processes, only those whose parent had first written the counter did: each attempt got a conflict after 1.5 s.

**Cause.** In a transaction with an exclusive lock, each `Add` took one too. That lock then passed through the parent, at one round trip for each.

**Fix.** An `Add` that has inherited the exclusive lock takes an escrow lock on the inherited value (`findExclusiveBase` in `lock/escrow.go`). That covers a `Get` for update too.

**Cost.** It needs cluster version 6, because no earlier release logs such locks.

**Tests.** `TestAddsAfterWriteWaitForSiblings`, with its mutant. The lock table's property test passed 20,000 cases.
