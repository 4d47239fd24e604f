# Neither of a site's two dead nodes could be removed

**Found by** the model-labelled operator tester. Each `remove-node` waited for the other node, although substitutes on other sites already voted.

**Cause.** The planner left a site only if that had no other node, and otherwise took one that did not answer.

**Fix.** If every other node of the site is suspected and the group has a substitute, the substitute takes the position. Without a substitute the command still waits,
because a replacement that the operator has added and not yet started must get the replicas.

**Test.** `TestRemovalKeepsTheSubstitutesOfASilentSite`.

**Cost.** None.
