# A rolling restart or upgrade stopped groups while another node was down

## Found

By the model-labelled operator tester, as two regressions of the fix of bug-14. With a spare node down, a rolling restart that waited for strict readiness, or the upgrade of one node, left groups waiting for that node.

## Cause

A restart counts for 1 s, but a node was ready after 0.3 s, so restarts in turn counted as a quorum. At cluster version 4 the leadership returned to the restarted node within that second, and no follower could speak for it.

## Fix

A restarted node is ready only once its own voters are continuous. A handover from a leader that serves makes the successor continuous, with no new message.

## Twins

A restarted node that wins an election at version 4 hands over once.

## Failed attempts and wrong guesses

The first test of single restarts left 2 s between them, and ran only at version 5.

## Cost

Readiness after a restart comes up to 1 s later.

## Tests

`TestReadinessPrecedesContinuity`, `TestHandoverLosesContinuity` and `TestRestartedLeaderBlocksEarlierVersion` in test/hazards, each with a mutant.
