# A recovered group accepted its next loss by itself

## Found

By the model-labelled recovery tester. The only voter of a recovered group started with an empty directory, and served an empty shard although a running node had evidence. With a copy from before the recovery, it first deleted that last copy.

## Cause

`Epoch == Generation` in a descriptor counted as the operator's consent, and any peer could send that descriptor. A later generation counted as proof that the local replica was obsolete.

## Fix

The consent is a flag in the memory of the process that the operator called. A leader without it, whose log lacks the acceptance of its generation, reports a loss, also if no node has evidence.
A replica of an earlier generation is superseded, not deleted (`consensus/superseded.go`). It stays a source for `recover` until the new generation has three voters, or needs the node and reports entries.

## Twins

The same deletion hit every other old replica as soon as the forced descriptor arrived, while the new generation had one copy. Three old disks from before a recovery deleted all three. A pending recovery now also keeps a removed replica.

## Failed attempts and wrong guesses

The report suggested storing the consent. That was rejected by argument: a copy of the disk would carry it.

## Cost

A node that restarts between `recover` and the acceptance needs another `recover`. The directory entry of a superseded replica has two more fields, which the previous release ignores. A first format with a new version would have blocked a rollback.

## Tests

`TestSoleVoterAcceptsOwnLoss`, `TestLaterGenerationDeletesLastCopy` and `TestInterruptedRecoveryServes` in test/hazards, each with a mutant.
