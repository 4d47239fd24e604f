# Gaps and regressions of the `recover` fixes (partly open)

**Found by** the model-labelled tester of recovery fixes, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A majority deleted 10 of 10 bookings from after a one-sided recovery (a regression). | A voter without cluster version 6 passed on the time at which it had received the descriptor. | Such a release counts only if the node has seen it as the sole voter. | `TestEarlierVoterRelaysLateAge` |
| The same, after restarts had corrected the clocks of the majority and of one new voter. | The highest bound of any voter counted. | Only the source answers a request for the age. | `TestVoterClockGainHidesServingMajority` |
| After a lossless recovery, another node's clock step stopped every group (a regression). | A changed offset does not show whose clock has changed. | From cluster version 7, the source's log position overrides the dates. | `TestPeerClockStepConflicts` |
| `--url` of a node of cluster version 4 emptied a shard. | Only an upgraded node checked the source's release. | The command checks it too. | `TestRecoverChecksSourceRelease` |
| The last site served one copy while its second node's peer links were cut. | One flag allowed both a shared site and a single copy. | The group waits if a second node has answered. | `TestLastSiteWaivesPartitionedNode` |

**Cost.** A replica that its log position does not clear conflicts after 20 requests if the source is down or is no voter.

**Open.**

- `undated-replica-conflicts` (`TestPeerClockStepBeforeFinalize`): no message below version 7 has the source's position. Dropping the stored offsets would end the false conflict after a step, and restore a loss of commits.
- `version-6-voter-dates-recovery` (`TestVersion6VoterRelaysLateAge`): that release's answer does not say whether it comes from the source. Accepting only a known sole voter was rejected by argument, because most returning replicas below version 7 would conflict.
