# A slightly delayed node keeps a few transactions

Open. It costs latency only.

## Found

By [restoring](restored-checks.md) a test's limit. A node whose links have 20 ms of extra delay should host none of about 200 transactions. The limit had been raised to 40.
In seeds 0 to 5 it hosts 0, 0, 1, 0, 6 and 9. The service level holds in each.

## Cause

Not examined. The limit was raised in 6bd0a4f, which changed when a node takes its work back. Only tuning of the offload could meet it, and none was tried.

## Wrong guess

The former limit first seemed to hold, because the default seed passes.

## Tests

`TestSlightlyDelayedNodeOffloadsAllTransactions` has the former limit over 12 seeds, as an expected failure.
