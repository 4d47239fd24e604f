# A recovered group acknowledged commits from one copy

## Found

In the journal, by a model-labelled audit. On simulated nodes, a commit directly after `recover` was lost with the source's disk. The script of bug-10 showed the same on real processes.

## Cause

The only voter served at once, and added replicas only while it served.

## Fix

After the acceptance the leader adds a second voter, and serves only then, if a node of another site has answered it and is not suspected.

## Twins

A sole voter that restarts follows the same rule.

## Failed attempts and wrong guesses

If no other site answers, the group still serves from one copy, and goes on serving while the first returning node copies it. A refusal was rejected by argument: the last site could neither be backed up nor add a node, which needs shard 1. A loss in that state is reported (bug-10).

## Cost

A recovery takes as long as one copy of the group, at up to 25 MB/s and four groups for each node.

## Tests

`TestRecoveredGroupCommitsOneCopy` in test/hazards, with a mutant.
