# `recover` relied on a node without disk space

**Found by** a model-labelled tester, after [nodes began to survive a full disk](bug-140-full-disk.md). With one node lost and another out of space, `recover --apply` stopped groups that had served.
Either the full node's freeze waited for its writes while all other nodes were frozen, or the plan made it one of a group's two voters. No commit was lost.

**Cause.** A node's report had no disk state, so a node that answered counted as one that could write. Before, it had exited.

**Fix.** The report says whether a write waits for space. The command then refuses before its preview, and names the node and the `--lost` list without it. `status` prints the same advice.

| Option | Why it was rejected |
| --- | --- |
| Refuse every node below its margin | Such a node still writes. With all disks full, a recovery must precede the archive that frees space. |
| Treat the node as lost | That can lose commits, and added space loses none. |
| Only keep the node out of the plan's voters | Every remaining node must freeze, and restarted replicas wait for its answer. |

A disk that fills after the inspection still interrupts the command, as a stalled disk does. The choice of an added voter ignores free space, and `status` [reports a copy that does not fit](bug-snapshot-without-space.md).

**Still open** is `restart-waits-for-stalled-member`. A member stores a restarted replica's incarnation ID before it reports, which a node without space cannot do. It is not suspended, because it is not silent.
A suspension of a member that still sends messages changes a protocol rule, and has not been modelled or tried.

**Cost.** One optional field in a report. `recover` fails beside a node without space even if no group needs a plan.

**Tests.** `TestRecoveryReliesOnFullNode` with its mutant, and `TestRecoveryReportShowsWaitingWrite`. `TestRestartWaitsForStalledMember` is expected to fail.
