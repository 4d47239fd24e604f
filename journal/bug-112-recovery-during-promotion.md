# `recover --apply` lost commits if two voters failed during a move

**Found by** a model-labelled test of real processes, with current disks.

**How it showed.** A and B committed transactions and the promotion of a fourth voter, and failed. The plan said that it lost no commit, and 8 to 12 acknowledged records were absent.

**Cause.** A node adopts a descriptor from any peer, without the entries before it. The planner checked only the newest descriptor, of whose four voters A and B are no quorum.
They were one of the three voters that had committed everything up to the promotion.

**Fix.** A plan loses nothing only if a majority of each descriptor remains intact. A change moves one node, so such a majority meets every quorum of the previous descriptor too.
Exactly half suffices only if a remaining log has the descriptor's entry, or the last plan has set it.

**Options.** Always requiring a majority would make every failure of a recovered group's second voter a loss. Keeping each descriptor's predecessor or log position would change the
stored format, for the same result in all but one case.

**Cost.** That case: half of the voters are lost, and the descriptor's entry has left the logs. The plan then needs `--accept-loss` although it loses nothing.

**Tests.** `TestPromotionHidesLostQuorum` in test/hazards, and two rows of `TestPlanReportsLoss`. The script passed once before the fix, so it depends on timing.
