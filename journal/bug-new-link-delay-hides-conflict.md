# A link delay hid a conflict

## Found

By the model-labelled tester of the recovery fixes. After a one-sided `recover`, the majority acknowledged 10 bookings and restarted. The link returned with a delay of 4 s, and all 10 were deleted without a report.

## Cause

A replica subtracted the recovery's age from the time of receipt, so a delay dated the recovery after the replica's last entry.

## Fix

A replica asks the voters for the age, and the answer repeats the time of the request. That gives a lower bound, and only this bound permits a deletion.
A voter answers from its own lower bound, so a delay on the way to it is covered too.

## Failed attempts and wrong guesses

The earlier fix assumed that a voter's own message takes less than 500 ms. This one first kept that assumption for a voter of an earlier release, which cannot answer the request.
Such a voter echoes the challenge of a hello, and its age now counts from that request (`TestDelayOfEarlierReleaseHidesConflict` in internal/consensus, on an emulation of that release).
It answers only a node with which it shares a group. Until then the replica stays.

## Cost

Two message kinds that earlier releases ignore, and one more round trip before a deletion. A replica conflicts after 20 inconclusive requests, which a slow link can cause.

## Tests

`TestDelayedAnswerHidesServingMajority` in test/hazards, with a mutant.
