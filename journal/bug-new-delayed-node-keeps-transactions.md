# A slightly delayed node kept a few transactions

**Found by** [restoring](restored-checks.md) a test's limit. A node whose links have 20 ms of extra delay should host none of about 200 transactions. The limit had been raised to 40.
In seeds 0 to 5 it hosted 0, 0, 1, 0, 6 and 9.

**Cause.** The node offloaded all its own requests. But a briefly busy neighbour took it as a target, because its queues were empty.

**Fix.** A busy node selects no target that offloads 90% or more of its own requests (`health/offload.go`).

**Second cause.** That fix passed its 12 seeds by chance. After unrelated commits had changed the timing, CI counted 8 transactions in one seed.
Both near neighbours had a wait of 16 to 17 ms in one window, so the node had no target, although its step delay was 25 ms and theirs 6 ms.
A node without any other target now uses such a neighbour.

**Wrong guesses.** The former limit first seemed to hold, because the default seed passes. The cause was then taken to be the tuning of the node's own ratio, which a trace showed to stay at 1.

**Test.** `TestSlightlyDelayedNodeOffloadsAllTransactions` has the former limit over 12 seeds. The bug was not shown on real processes.
