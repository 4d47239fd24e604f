# `CommitHold` reported a subtransaction as committed

**Found by** a model-labelled review, and shown on real processes by the model-labelled connectors tester.

**How it showed.** `CommitHold` with a child's handle answered `COMMITTED`. The parent then aborted, and the booking did not exist. `AbortHold` said the same.

**Cause.** Both took a child's commit to its parent for a durable one.

**Fix.** Without a commit timestamp, both answer `outcome_unknown`, with the cause. A refusal before the child's commit was not chosen: only the coordinator can tell the handles of every release apart, and no request asks it that.

**Cost.** None.

**Test.** `TestHold/child_handle`.
