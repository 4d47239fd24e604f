# The simulator took the quarantine's refusal for a bug

**Found by** a fresh simulator seed, 721057909512522 at 2928f5f8: "a seed without faults returned unavailable error".

**Cause.** A seed without faults still ends with lost disks and forced recoveries, and the check for errors applied to the final read after them.
Node 1 was down during the recoveries and restarted at 51.8 s. The final read started on it 1.7 s later and called a shard whose source had it in
[quarantine](bug-new-meeting-sides-tear-commits.md). The source refused the call, which failed after 1.5 s without a leader. That is the quarantine's documented cost,
and the checker was older than the quarantine. With no other faults and one machine always down, 1 of 400 seeds showed it.

**Fix.** If a node was down during a forced recovery, the checker accepts "unavailable" for a transaction that starts within 3 s of that node's restart.
Other errors and later transactions fail the seed as before. The read is repeated until it commits, and its values are checked. The timing, the workload and the system are unchanged.

**Test.** `TestCheckErrorAcceptsOnlyUnavailableDuringQuarantine`.

**Second reading.** A model-labelled reader confirmed the diagnosis, and found that the exemption can hide no lost commit or wrong answer. It is wider than needed, though: in those 3 s it also covers
a transaction that involves no restarted node. It was not narrowed, because the workload does not record the nodes on which a transaction runs.
