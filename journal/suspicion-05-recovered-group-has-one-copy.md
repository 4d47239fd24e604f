# A recovered group acknowledged commits from one copy

## Found

In the journal, by a model-labelled audit. On simulated nodes, a commit directly after `recover` was lost with the source's disk. The script of bug-10 showed the same on real processes.

## Cause

The only voter served at once, and added replicas only while it served.

## Fix

After the acceptance the leader adds a second voter, and serves only then. It also waits if the other sites become silent after the command.
If only one site answers the command itself, a second node of that site becomes the second voter, until another site replaces it.
**Open:** if only one node answers, it serves until another does (`last-site-has-one-copy`). That permission ends with the process, or with a second voter.

## Twins

A sole voter that restarts follows the same rule.

## Failed attempts and wrong guesses

The first fix still served from one copy if no other site answered, because the last site could otherwise neither be backed up nor add a node. That argument missed that a lost node can start with an empty directory.

The second fix made `recover` refuse the last site without a new flag, `--single-copy`. It was undone: it broke the procedure that both releases document for that disaster, and with it the scripts of
bug-10, bug-11 and bug-13, while the flag gave the same single copy. An operator who can start a second site already gets two copies.

## Why `last-site-has-one-copy` stays

One node has one data directory, so nothing that it acknowledges can have a second copy. The only choices are to serve from one copy and to refuse, and the second fix was that refusal.
The group adds a voter as soon as any other node answers, so one copy lasts only while no second is possible. No fix is left to try.

## Cost

A recovery takes as long as one copy of the group, at up to 25 MB/s and four groups for each node. With two voters on the last site, the outage of either stops the group.

## Tests

`TestRecoveredGroupCommitsOneCopy`, `TestLastSiteIgnoresSecondNode`, `TestLastSiteKeepsQuorum` and `TestIsolatedRecoveryServesOneCopy` in test/hazards, each with a mutant; the expected failure `TestLastSiteServesOneCopy`; `TestRecoverContinuesOnTheLastMachine` in test/cluster.
