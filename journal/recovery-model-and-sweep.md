# A model and a sweep for the plans of a recovery

## Problem

Five bugs of `recover` ([111](bug-111-recovery-revives-replaced-entries.md) to [115](bug-115-old-plan-removes-replica.md)) passed both the model and the simulator.
The model had no change of membership and no uncommitted end of a log. The simulator lost nodes only in a quiet group, its `recover` took no time and flushed every disk,
and it skipped an acknowledged transaction that was installed nowhere.

## The model

test/model/plan_test.go runs Raft on four nodes, with three entries, two elections and one change of the voters. In each of 1.6 million states it computes the plan for every loss of
one or two nodes, with any others on their first disks. Each of eight omitted clauses has a counterexample. One of them was [part of the first fix](bug-112-recovery-during-promotion.md).
It has no evidence, no damage and no transactions, so it does not check how a log position becomes a timestamp.

## The simulator

Every step of `recover` now takes time, and one frozen node in eight loses its power before it has flushed its disk. An acknowledged transaction that is absent must lie in a gap.

Random faults hardly ever meet the few milliseconds of these bugs, so a sweep aims at them. It loses nodes just after an election or a promotion, after a partition, beside old disks
and beside a damaged checkpoint, and interrupts the command. The table counts its failures on the code from before the fixes, in 120 seeds.

| bug | what the sweep reported | seeds, of those with that fault |
| --- | --- | --- |
| 111 | A changed outcome or a repeated ID | 0 of 20, and 8 once the coordinator leads before its leadership entry commits, as in the release |
| 112 | A plan without loss lacks a committed entry | 2 of 20 |
| 113 | The same, in a group with old disks | 20 of 20 |
| 113 | `--apply` has completed a plan that may lose commits | 35 of 80 |
| 114 | A partial or lost transaction in no gap | 8 of 60 |
| 115 | A replica set aside after the loss of its descriptor | 8 of 20 |

It also found [a new bug](bug-salvage-without-state-stops-node.md). The sweep has no mutants, because any change of the engine changes what its 12 seeds find. The tests in test/hazards force each case.
