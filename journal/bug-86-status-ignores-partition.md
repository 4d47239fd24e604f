# `status --check` passed during a partition

**Found by** the model-labelled topology tester. With every group inside its region, or with an isolated node that had no replica, all bookings across the cut failed
while the cluster was "healthy".

**Cause.** A node reported only the cuts that a detour had repaired, and readiness was vacuously true without a voter.

**Fix.** Every 500 ms a node probes its idle peers from end to end, and reports those that stay silent for 2.5 s. The summary keeps the ones whose own status arrived,
so a stopped node is not reported twice. A node without a voter is not ready while all its peers are silent. This also covers `fixed-placement` and relays.

**Rejected.** The report suggested the timers of detours and routes, but those run only under load. Probes at the time of the request would delay every `status` while a node is down.

**Wrong guess.** The first test expected the sender to report a one-way cut. It still hears its peer, and only the receiver reports it.

**Tests.** `TestIdlePartitionIsUnreported` and `TestSilentPeerMakesTheClusterDegraded`.

**Cost.** Up to two small exchanges a second between idle peers, with an existing message. `NodeStatus` has the new field `silent_peers`.
