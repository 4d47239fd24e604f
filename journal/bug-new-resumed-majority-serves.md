# Two resumed nodes ignored a recovery for 10 s

## Found

By the model-labelled operator tester. Two of three nodes were paused during `recover`. After they resumed, they denied an acknowledged booking for 10 s and committed new ones.

## Cause

A pause advances the fence clock by 100 ms. The two were level with each other, took the third for far ahead, and dropped its frames with the forced descriptor.

## Fix

For 10 s after a pause of more than 1 s, a node accepts a lead of up to that pause plus 1 s.

## Twins

By reading, not fixed: a freeze that also stops the monotonic clock leaves no trace, and of several pauses only the last counts. The resumed nodes can still serve until the descriptor arrives.

## Cost

A node that has just been paused may follow a faulty clock by the length of its pause, which expires open transactions.

## Tests

`TestResumedMajorityRefusesPeer` in internal/protocol/clock, with a mutant.
