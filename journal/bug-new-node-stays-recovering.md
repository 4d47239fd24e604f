# Restarted nodes rewound their clocks for ever

**Found by** fresh simulator seeds: 444823473554000, one of 1,883.

**How it showed.** After 90 s without faults, the replicas of a restarted node still waited for running members, and its fence clock was rewound every second.
Three other nodes did the same. No check of the data failed. The node's empty disk and a site's removal played no part.

**Cause.** A node that has not recovered follows any peer that is ahead. Four nodes restarted while the clock of one ran at ten times the rate, so all four led the others by 6 s and were refused.
Each rewound, and within a few frames followed one of the other three again. Its few level frames restarted the peers' limit of 10 s on refusals, and were too few for a recovery.
Finding 25 of [the simulator](simulator-findings.md) was the same cycle among recovered nodes.

**Fix.** After a rewind, a node refuses far-ahead peers as a recovered one does. A rewind needs the refusals of most peers, so that clock does not trail the cluster.

**Cost.** None measured.

**Test.** `TestRestartedNodesRewindRepeatedly` scripts the state with three nodes, and has a mutant. It replaces the replay of the seed, whose run now has 4 rewinds and passes.
