# Two recoveries that could not see each other deleted a random side

## Found

By the model-labelled recovery tester. Two nodes each ran `recover` and acknowledged bookings. When they met, each group deleted one side's replica.

## Cause

Generations were ordered by a random number, and the lower one was deleted.

## Fix

A descriptor lists the generations that it replaces. A replica of any other generation conflicts: its node keeps it, `status` reports it, and it stops the other side's leader with evidence.
`recover --from NODE` chooses a side, and its descriptor replaces both. At cluster version 4 there is no list, and the distance of the generations separates two recoveries from one descriptor from successive ones.

## Twins

A recovery of a replica that was only cut off deleted the replicas of the majority, which had gone on committing. The replica of that majority's leader now conflicts too.

## Failed attempts and wrong guesses

The first rule for that twin asked whether the leader served when the descriptor arrived. Its test failed, and passes with a rule that looks back 3 s: evidence of the other generation can stop the leader first.

## Cost

A descriptor grows by a few bytes for each recovery, from cluster version 5. The two sides may have issued the same transaction IDs; nothing can prevent that.

## Tests

`TestRecoveriesOnBothSides` (both versions, both choices), `TestRepeatedRecoveryHidesConflict` and `TestRecoveryReplacesServingMajority` in test/hazards, each with a mutant; `TestOperatorChoosesBetweenTwoRecoveries` in test/cluster.
