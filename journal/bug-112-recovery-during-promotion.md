# `recover --apply` lost commits if two voters failed during a move

**Found by** a model-labelled test of real processes, with current disks.

**How it showed.** A and B committed transactions and the promotion of a fourth voter, and failed. The plan said that it lost no commit, and 8 to 12 acknowledged records were absent.

**Cause.** A node adopts a descriptor from any peer, without the entries before it. The planner checked only the newest descriptor, of whose four voters A and B are no quorum.
They were one of the three voters that had committed everything up to the promotion.

**Fix.** A plan loses nothing only if a majority of each descriptor remains intact. A change moves one node, so such a majority meets every quorum of the previous descriptor too.
One voter suffices only if the group has had the same two since the last plan.

**Options.** Always requiring a majority would make every failure of a recovered group's second voter a loss. Keeping each descriptor's predecessor would change the stored format.

**Wrong guess.** The first fix let half of the voters suffice if a remaining log has the descriptor's entry. The model in test/model/plan_test.go refuted that in seven steps:
a new leader that has the entry, and does not know of its commit, commits with a quorum of the old voters.

**Cost.** If exactly half of four voters are lost, the plan needs `--accept-loss` although it may lose nothing.

**Tests.** `TestPromotionHidesLostQuorum` in test/hazards, `TestPlanTrustsPlannedPair`, and `TestPlanKeepsOrReportsEveryCommit`. The script passed once before the fix, so it depends on timing.
