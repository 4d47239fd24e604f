# `recover --from` kept the other side's history

## Found

By the model-labelled operator tester, against the fix of bug-13. After a conflict, the operator named a node of the majority, and up to 10 of 22 bookings that this node had acknowledged were gone.

## Cause

When the sides met, the minority's leader added that node as a learner and copied its own history there. The plan offered every node with data, and the check accepted any.

## Fix

While a replica conflicts, a learner is neither offered nor accepted, unless no other reachable replica of its generation has its commits.

## Twins

A node that the other side had already promoted to voter was accepted too, as a simulated run showed. The source of a recovery now records that in its log, and only it stands for its side while it answers and has every entry.

## Cost

One byte in each log record.

## Tests

`TestLearnerResolvesConflict` in internal/admin and `TestPromotedCopyResolvesConflict` in test/hazards, each with a mutant.
