# `recover` skipped its acceptance beside a waiting `topology` command

## Found

By the model-labelled topology tester. With a `remove-node` waiting, a recovered coordinator repeated transaction IDs, or `recover` never ended.

## Cause

The acceptance was due only while `Epoch == Generation`. A placement request raised the epoch while the leader still waited for witnesses.

## Fix

The acceptance depends on the consent of bug-10 and not on the epoch. Only a leader whose machine serves takes placement requests.

## Twins

A group that refuses service after a loss also took placement requests, and no longer does. A group that skipped its acceptance under the previous release and has served since raises no alarm.

## Cost

A placement request waits while its group refuses service.

## Tests

`TestPlacementPrecedesAcceptance` in test/hazards, with a mutant.
