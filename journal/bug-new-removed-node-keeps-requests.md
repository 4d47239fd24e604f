# A removed node kept each freight request until its timeout

**Found by** the model-labelled connectors tester.

**How it showed.** After `remove-node`, a TypeScript client whose first URL was that node needed 29 s for a `book`, and its renewed holds expired.

**Cause.** The gateway refused at once, but the service's in-process client retried that `unavailable` at the same node.

**Fix.** In a handler, an in-process client does not retry the refusal of a removed node. The first version missed the retry loop of renewals, which the tester's script showed.

**Test.** `TestFailedMachineIsReplaced` fails without the fix. It checks each HTTP status: `CommitHold` answers `outcome_unknown`, because its `unavailable` would mean that the hold is released.

**Not changed.** A node whose links are cut still retries until the timeout, because the outage may end.
