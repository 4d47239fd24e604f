# A leader with old disks served until the evidence arrived

## Found

By the model-labelled recovery tester; the manual had described it. Three replicas started from old disks while both nodes with evidence were paused. Quotes showed sold slots as free for as long as the pause lasted.

## Cause

A timeout ended the wait for witnesses, and the other two old disks counted towards the half that shortens it.

## Fix

A new leader waits for every node, without a timeout, unless a voter can show that no quorum has restarted since that voter was current (`progress/continuity.go`). A single restart or a failover therefore waits no longer than before.
`status` names the silent nodes, and `declare-current`, `recover` or their removal ends the wait. A voter that has seen its site being added is current from the start.

## Twins

A paused leader could go on serving after both followers had lost a later term, because only an election checks. It now resigns when a quorum of followers has restarted.

Above 128 nodes the first fix asked only the five fixed witnesses, and a simulated cluster of 130 served from old disks. The leader now asks those and the voters, and then every node unless a voter is continuous.
That also covers a restarted sole voter, because each answer follows the node's descriptor.

## Failed attempts and wrong guesses

The report's fix waits for one witness outside the group. It was rejected by argument, and the test is its counterexample: three witnesses answer, and only the silent one has the evidence.
The test of the paused leader failed twice with the fix. The first guess was that its followers reconnected in turn; that was wrong, but showed that a voter can miss a restart across a cut link, so a restarted voter now names the processes that it relies on. The cause was that the followers took the paused leader's first mark as proof that they were current. A delay of 1 s for each restart separately still failed on 8 of 12 seeds. A mark now counts only 1 s after the last voter's restart, or from a leader that has asked for evidence since.

## Cost

Availability. After two or three replicas of a group restart together, as in a power failure, the group serves nothing while any node of the cluster is silent, until an operator acts. Before, it served after at most 3 s.
The voters' statements are two new messages of cluster version 5. At version 4, a leader that has itself restarted hands over instead. Above 128 nodes, a start of the whole cluster now links each leader's node to every node, with at most 128 queries per leader in 100 ms. 400 simulated nodes with relays were ready after 1.8 s instead of 1.2 s; real machines were not measured.

## Tests

`TestSilentWitnessWaived`, `TestLargeClusterWaivesWitness`, `TestDeposedLeaderOutlivesRollback`, `TestSingleRestartAwaitsAllWitnesses` and `TestDeclarationLeavesLeaderWaiting` in test/hazards, each with a mutant. `TestEvidenceReplacedUnchecked` and `TestRepeatedTermHidesLoss` need a group that serves without witnesses, and now get it by a false declaration. So do `TestLogNamesAGroupThatTheStoredTopologyLacks` and `TestUnannouncedCoordinatorCommitsEvent`, with a true one.
Seeds 42 and 60 hung, because a waiting leader or its follower refused `recover`; see `TestWaitingLeaderRefusesRecovery`. Seed 26 stopped: a quorum restarted between `add-site` and the first start of the new node. The simulated operator now declares such leaders current.
