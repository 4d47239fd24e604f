# An independent check of generations and of the clients' error rule

**Problem.** Explicit creation, blank replicas, incarnations, generations, the offline recovery and gaps replaced the designs behind most known losses, and their authors wrote their tests.
A model-labelled tester who wrote none of them read the code behind each promise, and aimed at it with clusters of 3 to 8 real processes under load.
Clients recorded each request and its answer. An audit then compared the acknowledged bookings with the export, and each site's free slots with its bookings.

## What was found

| find | evidence | fix |
| --- | --- | --- |
| `discard` panicked on a node whose topology was later than its cluster file. | 3 of 3 runs after an `add-node`; none without it | The runtime accepts a lower version after a discard. |
| A topology change that only the lost side had committed forked the topology. | The next change took its version. Two running nodes had ID 6, and every later `add-node` committed and then failed. | See below. |
| `status` and `recover` said "loses no commit" beside one old disk and one dead voter. | `--apply` lost 5 of 5 acknowledged bookings without a gap, in 2 of 2 runs. With an empty disk the plan asked for `--accept-loss`. | No node can tell that a disk is old. Both texts name the disks that the plan assumes, and `--accept-loss` assumes none. |
| `discard` agreed to empty a frozen node that an interrupted plan still needed. | All nodes were killed after only the first had applied the plan. | A frozen node refuses while a member's plan names its token. |
| A cluster from which 0.1.0 had removed a node [could not be rebuilt](bug-77-rebuild-after-old-removal.md). | The regression script failed, because `finalize-upgrade` had recorded the removal. | An upgrade step repeats the removal. |
| Overlapping `recover` commands left a node frozen. One waited for its whole timeout and said that no command was needed, and another advised giving up a generation. | 7 of 24 rounds of three commands; no commit was lost | See below. |

### The forked topology

A cluster file counts as committed, and nodes compared only the lengths of their lists of changes. The options:

- **Overwrite the deployment's file with the cluster's changes.** Rejected: the lost node's certificate would be valid for the next node with that ID.
- **Compare the changes in the transport's handshake.** Rejected: a relayed frame has no handshake, and the lists grow during a connection.
- **Chosen: both a refusal and a digest.** The commands that add or remove a node commit nothing while the deployment's file has a change that the cluster lacks. A restart of one node with that file
  restores the change. Each frame has a CRC-32 of the sender's changes, so conflicting nodes exchange nothing. It costs up to 5 bytes, and none before the first change.

The first version of the digest was lost when the links restarted, which made a frozen node panic. The test of stored recoveries found that.

### Overlapping commands

A command that finds two generations after its freeze now starts again, which completes the other's plan. A command that waits for service ends when it sees a frozen node.
That still left a frozen node in 4 of 24 rounds, because a node whose engine was restarting counted as silent. With a wait for that restart, none of 32 rounds did.

## What held

| faults | runs | required result |
| --- | --- | --- |
| Partitions, kills, power failures and empty disks; `recover` interrupted by kills or overlapped; kills during `discard`; clock steps of up to an hour in 7 runs | 29, of up to 3 recoveries; 6 with relays | Without `--accept-loss`, no booking or slot is lost. With it, each lost booking of an intact disk is in an export. |
| Lossy recoveries after lagging replicas, delays, emptied groups or two old disks, also two in a row and with kills after the plan | 47 | Each of about 6,800 partly installed transactions lies in a gap at one of its shards. |
| Recoveries on both sides that then meet; lost nodes that are removed before they return | 1 each | The sides stop, `status --check` fails, and the exports have every booking that is given up. |
| Kills while a replica is set aside | 4 | The export has every record of the replica. |
| Concurrent `bootstrap` commands with kills and an emptied disk | 8 | A repeat yields one healthy cluster. |
| `add-site` interrupted by kills, also with a lost node | 6 | The commands that `status` prints continue the cluster. |
| A clone beside a paused original, with a partition and a restart | 4 | The original exits, and no booking is lost. |
| An upgrade of a loaded cluster of 412e638, once with kills and an empty disk | 2 | No booking is lost, also in a later recovery. |
| Transfers with caught, ignored, raced and cancelled debits and shared handles, under kills and pauses | 700 in TypeScript, 7,300 in Go | None commits in half. |
| The recorded history of every kind of request under every kind of fault | 1 of 60 s | No violation |

The regression scripts of the bugs of 9e281f6 pass, with `bootstrap` and `--lost` added to their set-up. Two cannot: one recovers a single node, which is now refused, and one had an outdated set-up before.
The tests that replace those of the dated recovery were sampled by fault. They run the same clock, pause and delay faults, and require that the other side stops and keeps its log.

These checks had become weaker, and were repaired. Running every mutant of `test/hazards` found the first two.

- Fence clocks now start at the bootstrap, 106 ms into a simulation, so three tests that allow a clock to lead by 1 ms allowed 107 ms. They now measure from the clocks' origin.
- The mutant of `TestWaitingLeaderRefusesRecovery` edited a status that `recover` no longer reads. It now removes the exemption of lost nodes.
- `TestUnannouncedCoordinatorCommitsEvent` no longer caught its mutant, because the announcement preceded the partition. The last witness's evidence now arrives during the partition.
- Without `declare-current`, no test had a leader restore a lock of a group that its topology lacks. `TestRecoveredLogNamesAGroupThatTheTopologyLacks` gets there by a recovery.
  That shard waits for a node with the deployment's cluster file, and `status` has no advice for it. Every remaining node must have lost the change from its store, and kept its log.
- The faults of the deposed and twice paused leader of shard 1 had no successor. `TestOldDiskSeesCreationBesideDeposedLeader` runs them.

## Wrong guesses

- The first check of gaps tore almost nothing, because its clients waited on dead paths. Clients that keep a working path tore hundreds of transactions in a run.
- Two runs with a clock step never became healthy. `status` was right to report that clock, which the script had not set back.
- A second recovery from a source that lacks the first one's minimum log looked like a silent loss. The planner already reported it.

**Not checked on processes:** a full or damaged disk during a recovery, and clusters of over 8 nodes.

## A hang that CI found afterwards

The fix that makes a step wait for a pending restart had a race. An empty node joins a generation without a restart. If it
did so between the step's reading of the state and its report, the step waited for a restart that never came, and
`recover` timed out with nothing changed. `TestSupersededReplicaOutlivesItsSource` hung in 4 of about 57 runs on a loaded
host. The step now reads the state again. No test forces that interleaving.
