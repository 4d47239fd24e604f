# `recover` continued an empty group that was not named

## Found

By the model-labelled topology tester. Three nodes of a group started with empty directories, and `recover --accept-loss` without a name continued the group empty.

## Cause

A replica counted as empty only at last index 0. Three empty replicas elect a leader, which logs its empty entry and the evidence.

## Fix

A replica is empty unless its checkpoint or log has an entry of a leader that served. Any replica with data ranks above an empty one, whatever its generation.

## Twins

Such a replica also ranked above a damaged one with real data.

## Failed attempts and wrong guesses

The report's test, `LogTime == nil`, was rejected by argument: it also holds for a replica that has not applied its log, and for data of release 0.1.0.

## Cost

None.

## Tests

`TestElectedEmptyReplicaCountsAsData` in test/hazards, with a mutant.
