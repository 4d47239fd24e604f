# A recovery trusted its own node, and could prefer an emptied store

## Found

Suspected from reading, by a model-labelled tester. Both parts showed on simulated nodes, with the mutants below; they were not run on real processes.

## Cause

A node refused a recovery only if its own replica knew a leader that served. All damaged checkpoints had one rank, so the longer log of an emptied store won.

## Fix

The node now checks the status of all reachable nodes for a leader that serves and for a better replica. A replica without a readable key, whose log does not start at the first entry, is empty. For a majority that the node cannot reach, see bug-13.

## Twins

The plan of the command could be outdated when its request arrived; the same check covers that.

## Cost

None.

## Tests

`TestRecoveryPrefersEmptiedStore` and `TestRecoveryReplacesServingMajority` in test/hazards, each with a mutant; `TestCheckRecoveryRefusesAWorseSource`.
