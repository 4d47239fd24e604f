# Memberships could diverge after two lost disks

## Found

By the simulator, in seeds 603500382 and 604300345 of an earlier variant. Those seeds now execute other events, so the case was scripted: all members lose a descriptor that only silent nodes have, and the group commits another with the same epoch. It was not run on real processes.

## Cause

A timeout let the leader serve, and so change its members, before it had heard the node with the lost descriptor.

## Fix

With bug-14 the leader waits for every node, and with bug-15 it changes no descriptor until then. Each node now sends its descriptor with its evidence.

## Twins

The simulator had stopped checking this and more after a disaster. It now fails on two descriptors of one version in any group, and on a loss or a divergence, in any process, of a group that lost at most one disk.
Its operator uses the product's selection and refusals, gives no new cluster file before the reads, and may recover a group once. The counters of each group with a current survivor, and the history's records if all groups have one, are read after the recovery.

## Cost

One descriptor for each answer to a leader's query. After a false `declare-current` the epochs can still repeat.

## Tests

`TestLostEpochIsReused` and `TestSecondRecoveryOvertakesFirst` in test/hazards, each with a mutant; the simulator's phase 7.
