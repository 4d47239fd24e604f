# A node stayed "slow: network" until it restarted

**Found by** the model-labelled stress tester, with pauses of 200 ms, and earlier by simulator seed 1400500566.

**Cause.** A round trip is measured with the local clock, which omits most of a pause. The base was the lowest median of nine windows ever seen, so half a second of
too low values made the true round trip a delay for ever. The seed had no such pause: at 9e281f6 its node's clock ran at the rate 0.05 for 4.9 s.

**Fix.** Windows within a second of a clock jump do not enter the base, and a doubt about the clock's rate resets it. A lower base expires unless it has been the median of 7.5 s.

**Rejected.** The report suggested that every base expire. A lasting delay would then become normal, and the shards would return to the delayed node.

**Tests.** `TestDistortedRoundTripsLeaveNoNodeSlow` has pauses, the seed's clock rate (repeated, because one such fault showed the bug on only one of seven harness seeds) and two other slow clocks. `TestLastingDelayKeepsNodeSlow` guards the other direction.
The seed passes at 9e281f6 with only this change, but takes another course, so that is weak evidence. With the change undone at 57c3b73, all four cases of the scripted test end in the seed's state.

**Cost.** A node whose clock rate is in doubt detects no delay of its network.

**A wrong test.** `TestGoodputRecoversUnderLoad/interfaces/stall` failed after the change, as it did on one of six seeds before. Its wait for the catch-up ended after 3 s
in place of about 10 whenever the stalled node counted as slow, because such a node is settled without its leaderships. The wait now also requires that the node is not slow.

**A failed attempt.** The first version sampled one median every 500 ms. That raised the base of a loaded node, and `TestSlightlyDelayedNodeOffloadsItsTransactions`
failed on seven of eight seeds, against three before. Each period now gives its lowest median.
