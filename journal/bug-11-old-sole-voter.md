# One old disk from just after `recover` served alone

## Found

By the model-labelled recovery tester. A node started from a copy in which it was the only voter, could reach no peer for 6 s, quoted old data and acknowledged a booking.

## Cause

Three seconds of silence counted as proof that the stored descriptor was current.

## Fix

A restarted sole voter asks every node for the group's descriptor, and holds no election until all have answered, or until `declare-current` or `recover`. `status` names the silent nodes.

## Twins

The wait for evidence had the same timeout; see bug-14.

## Failed attempts and wrong guesses

A wait in the guard alone was rejected by argument: the election already commits an entry that can conflict with the real log. The placement alone is too few, because a substitute may have the later descriptor.

## Cost

The last machine of a cluster serves after a restart only once an operator declares its disk current.

## Tests

`TestOldSoleVoterLeads` in test/hazards, with a mutant, and `TestRestartedSoleVoterServesAfterADeclaration` in test/cluster. `TestDamagedDirectoryKeepsTheReplicaOfAForcedRecovery` now starts the other two nodes empty, because its sole voter waits for them.
