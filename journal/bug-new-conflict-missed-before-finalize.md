# A restart still hides a conflict at cluster version 4 (open)

## Found

By the model-labelled operator tester. With the trigger of bug-new-conflict-missed-after-restart before `finalize-upgrade`, 30 of 30 acknowledged bookings were deleted without a report.

## Cause

The age of a recovery is sent only from cluster version 5. At version 5, the precision of the evidence hides the commits of about the first 2 s in the same way.

## Fix

None has been implemented or tried. The age could go to each peer whose binary reads it, but consensus knows only the cluster version.
A conflict for every served entry that the source lacked would cover both cases, but would stop the group whenever a machine returns after an accepted loss.

## Tests

`TestRestartHidesServingMajorityAtVersion4` and `TestRestartHidesCommitDirectlyAfterRecovery` in test/hazards are expected to fail.
