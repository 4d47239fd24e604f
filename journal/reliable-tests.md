# Reliable tests

## Three seeds

| seed | cause | decision |
| --- | --- | --- |
| 902000052 | `lazy` acknowledged a release after one deadline, as if its locks expired. A shard that only an aborted call had reached still had one. | Only acknowledgements end the wait. If the participants are unknown, every shard is queried. |
| 904701172 | Frames with a delay of 1 s outlived their fault. The leader still heard a crashed voter, and demoted the other one. | Inherent in N3. The simulator waits for delayed frames before that outage, and a node with an uncommitted descriptor is not settled. |
| 903600104 | A restart that a cluster crash had scheduled started the absent node. | The simulator waits for those restarts too. |

A longer wait in `lazy` would only make the first failure rarer. Querying every shard in `hybrid` too would shorten its wait after an aborted
call, but costs a log entry at each shard, so it keeps the release time.

In the second seed the leader and the learner are a majority of the three nodes, so promoting the learner with its own acknowledgement looks safe.
It is not: the cut-off voter and a leader with an old disk could not distinguish that from the learner's death, and would elect a second leader.
No check before the demotion removes the wait either, because the voter may fail just after it. `TestVoterFailsDuringDemotionOfAnother` states the behaviour.
