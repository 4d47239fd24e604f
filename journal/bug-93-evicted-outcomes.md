# Aborted children evicted other clients' outcomes

**Found by** the model-labelled parsers tester. 17 transactions with 64,000 aborted children each made a commit of 12 s ago unknown.

**Cause.** The limit on the listed nonces dropped whole commits, oldest first.

**Fix.** It drops only the oldest lists. One bit of a handle tells a root from a child, so the top-level handle of such a commit still works. The manual has the
three limits.

**Tests.** `TestAbortedChildrenEvictCommits` fails with its mutant.

**Cost.** A new kind of checkpoint record, so the fix starts with cluster version 5.
