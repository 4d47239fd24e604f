# A recovered group acknowledged commits from one copy

## Found

In the journal, by a model-labelled audit. On simulated nodes, a commit directly after `recover` was lost with the source's disk. The script of bug-10 showed the same on real processes.

## Cause

The only voter served at once, and added replicas only while it served.

## Fix

After the acceptance the leader adds a second voter, and serves only then. `recover` refuses if only one site answers.
`--single-copy` lets the last site serve until another answers. That consent ends with the process, or with a second voter.

## Twins

A sole voter that restarts follows the same rule.

## Failed attempts and wrong guesses

The first fix still served from one copy if no other site answered, because the last site could otherwise neither be backed up nor add a node. That argument missed that a lost node can start with an empty directory.

## Cost

A recovery takes as long as one copy of the group, at up to 25 MB/s and four groups for each node. A script that recovers the last site needs `--single-copy`.

## Tests

`TestRecoveredGroupCommitsOneCopy` and `TestIsolatedRecoveryServesOneCopy` in test/hazards, each with a mutant; `TestRecoverContinuesOnTheLastMachine` in test/cluster.
