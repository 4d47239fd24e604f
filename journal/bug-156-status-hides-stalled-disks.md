# `status` was healthy while no disk wrote

**Found by** a model-labelled check of the operator's tools.

**How it showed.** With the disks of all three nodes stalled, every booking failed, and `status --check` still passed after 50 s.

**Cause.** A disk was slow only relative to the neighbours' disks. Heartbeats need no sync, so every group kept its leader.

**Fix.** A node's status names a slow disk once a sync has taken 5 s, whatever its neighbours measure. The detector itself is unchanged: an absolute threshold there would start handovers between equally stalled nodes. That option was not tried.

**Cost.** None. Readiness still passes during such a stall.

**Test.** `TestStatusReportsDisksThatStallTogether`.
