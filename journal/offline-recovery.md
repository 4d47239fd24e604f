# Forced recovery as an offline plan

## Problem

`recover` changed one group on one running node, while the rest of the cluster went on. Whether a returning replica had commits from after that moment was decided by
comparing wall clocks. About 1,100 lines corrected those dates for offsets, steps, pauses and delayed frames, and seven known issues remained:
`clock-change-while-down-hides-conflict`, `meeting-sides-tear-commits`, `undated-replica-conflicts`, `removed-node-conflict-unreported`, `last-site-has-one-copy`,
`version-6-voter-dates-recovery` and `version-4-node-deletes-conflicting-replica`. Each patch had narrowed one of them and added a trigger for another.

## Options

| option | result |
| --- | --- |
| Keep the dates, and correct more cases | Rejected. A node that gains time while it is down sees the same as one that stopped before the recovery, so no correction can decide. |
| A generation for each group | A model tears a transaction in nine steps, because a shard that was not recovered serves both sides. |
| Refuse the lost nodes by name | The same, in ten steps. |
| Redo the lost transactions | Impossible. No decision has the write set, and a coordinator shares its sites with its home shard. |
| One generation for the cluster, started by a plan from frozen nodes (chosen) | The model holds in every scenario. It pauses the cluster and aborts open transactions, and a last machine needs a second, empty node. |

[Generations](generations-and-set-aside-replicas.md) covers how the sides are kept apart. This entry covers the plan.

## Decisions

- **The logic has no I/O.** `recovery.Run` takes one function that sends a step to nodes, so the server, the simulator and the unit tests run the same code. The old simulator had its own copy of the selection.
- **The nonce is a hash of the plan.** Overlapping commands that compute the same plan start the same generation.
- **The first node applies the plan alone.** With one broadcast, two commands with different plans could each reach half of the nodes. Nothing would be deleted, but the operator would have to give up one half.
- **The plan fixes the minimum term.** When the leader chose it at its acceptance, the acceptance could cover a loss that came after the command.
- **A group that loses nothing keeps its generation and its history,** so its evidence stays valid.
- **A plan inherits the groups of earlier plans,** because a node can freeze again before its store has their descriptors.
- **"Loses nothing" must hold for each logged descriptor too.** The lost nodes may be a quorum of one whose commit no remaining node knows of.
- **A plan names the disks that it assumes to be current.** A and B commit, A is lost, and B restarts: with an old disk and with a current one, all nodes see the same. Always requiring `--accept-loss` would report a loss
  after every restart beside a dead member. So `--apply` is the operator's statement about the named disks, and `--accept-loss` raises the term and reports the group.
- **An empty group must be named.** A first draft needed only `--accept-loss`, which brought back [an earlier bug](bug-16-recover-accepts-empty-group.md): an operator who accepts the loss of seconds could empty a shard.
- **`--lost` cannot name a node that answers with the generation of the others.** A typing error would otherwise give up a good replica.
- **A node caches the report of a frozen or stopped directory.** A report replays the whole log, and each `status` asks for one. A freeze always reads the disk again.
- **No leader waits for the evidence of a lost node** until some node knows of its return. The returns are stored at every node, because the leader's disk may be old.

## What failed

Each of these was in the first draft, and now has a test and a mutant.

| fault | found by | fix |
| --- | --- | --- |
| A group had logged a loss, and the replica with every entry then returned. The plan found nothing missing, and the group refused service for ever. | An existing test of the old recovery | A logged loss needs a recovery. |
| The source lost the end of its log after its report. The minimum log kept the group from serving, but the next plan saw two healthy voters. | The faults of a deleted test | The source must have the minimum log. |
| A group's history starts again at its acceptance, so a lagging second voter had a later mark than the source. | Reading the fix above | The minimum log counts before the marks. |
| Under load, one node's evidence is later than another's report, so a preview reported a loss in healthy groups. | Reading | The preview compares evidence with a second round of reports. |
| A plan on a side that another generation had stopped claimed to lose nothing. | Reading | It reports the generation that it gives up. |
| With one lost node and one old disk, the command said that it would lose no commit, and lost five bookings. | A model-labelled tester, on real processes | It names the disk, as above. |
| A former member had every entry, and the voters had old disks but had not yet logged the loss. The plan omitted the group, which needed a second recovery. | One of about 1,200 simulator seeds | The log that the members would elect must have the evidence. |
| A salvaged source could append before the end of its damage was durable. | Reading | It waits for the store. |

Wrong guess: the simulator's first failures looked like lost descriptors. The nodes in question had been removed, so they took no part in the plan and stopped, as they should.

## Tests

The tests of the dates are gone with their mechanism. Their faults are rows of the tables in test/hazards/meeting_test.go and recovered_test.go. Each row requires that the other side
stops with its data, and that no side serves the other's state. Two former failures are now reported losses: after `clock-change-while-down-hides-conflict` and
`removed-node-conflict-unreported` the recovered side keeps serving, and the stopped nodes keep the commits for an export.

The simulator no longer excuses any transaction after a recovery. It also runs `recover --apply` beside its clients, and then checks the whole history as if nothing had happened.
