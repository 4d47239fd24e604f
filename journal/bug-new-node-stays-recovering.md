# A node with an empty disk stays in recovery

Open, and not diagnosed.

**Found by** fresh simulator seeds: 444823473554000, one of 1,883.

**How it showed.** Node 2 gets an empty disk just before a site's removal ends. After 90 s without faults, its replicas still wait for running members, and its fence clock is rewound every second.
The other nodes replace it in a group again and again. No check of the data fails.

**Test.** `TestEmptiedNodeStaysRecovering` replays the seed, as an expected failure. It needs the tag `invariants`, which changes the schedule. A fix needs a scripted test of the state.
