# A replacement left two voters, and one failure then stopped the group

## Found

By the model-labelled recovery tester; the manual had described it. A group removed a silent follower, the other follower failed, and the silent one returned. The group served nothing for 30 s with one node down.

## Cause

A new learner needed the report of every member, so the silent voter had to go before the copy could start.

## Fix

A learner may do without the report of one of three voters. If it has forgotten its own promotion, the group had four voters, so each quorum with it had two others, and one of those reports. A replica that turns out to be a voter before it has recovered needs the missing report after all.
The reconciler now adds and promotes the substitute first, and then removes the silent voter.

## Twins

A move whose source is silent took the same path.

## Failed attempts and wrong guesses

Joint consensus, which the report suggests, was not needed.

## Cost

While the substitute copies, a restart of another member waits for the silent voter, as it does before the replacement starts. Between the promotion and the demotion, about 100 ms, the group needs all three voters that answer.

## Tests

`TestReplacementLeavesTwoVoters` in test/hazards, at each of the four steps, with a mutant. 4,000 seeds of `TestRandomMembershipChanges` pass. `TestPromotionBeforeRecovery` now cuts two voters from the learner, and three tests of the reconciler expect the new order. `TestDivergentReplicaReturns` relied on the early removal, and now diverges by a false declaration.
