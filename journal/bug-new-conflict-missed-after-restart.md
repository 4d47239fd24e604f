# A restart hid the conflict with a majority that had still served

## Found

By the model-labelled operator tester, against the fix of bug-13. After a one-sided `recover`, the majority acknowledged 30 bookings and restarted as the partition ended. All 30 were gone, without a report.

## Cause

The only evidence of that conflict was in the leader's memory, for 3 s.

## Fix

Nodes pass on the age of a recovery with its descriptor, and store its time on their own clocks. Any replica conflicts if its node's stored evidence dates a commit later.

## Twins

The followers of that majority, and a majority whose leader stays down, are covered too.

## Failed attempts and wrong guesses

The first version put the source's wall clock into the descriptor. With clock offsets, 11 of 230 simulated disasters then needed a second recovery; the three that were examined had a false conflict. Seed 43 then had one after a step of a clock, so evidence from the node's own future is ignored.
A conflict for every commit that the new generation lacks was rejected by argument: it would stop the group whenever a machine returns after an accepted loss.

## Cost

It needs cluster version 5. The evidence has a precision of about 2 s, so a majority that served for less than that after the recovery, and then restarted, still counts as given up. A step of a clock in between shifts that limit.

## Tests

`TestRestartHidesServingMajority` in test/hazards, with a mutant.
