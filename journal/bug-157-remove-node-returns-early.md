# `remove-node` returned before the new machine had its replicas

**Found by** a model-labelled check of the deployment. A site's only node was dead and had substitutes. After `add-node` and `remove-node`, the new node voted in 0 of 6 groups. It got them later, but a rebuilt cluster never gave it any.

**Cause.** The removal waited only for groups in which the leaving node was still a member. With a substitute there was none, so it did not wait for the moves that it had requested, and recorded the substitutes as the initial voters.

**Fix.** It also waits for a group that has not reached its placement, if the leaving node is an initial voter, or if the missing voter is at its site. A target that does not answer is not awaited, as before.

**Rejected, by reasoning.** Waiting for every group would let an unrelated move block the removal.

**Cost.** The command lasts as long as the copies.

**Test.** `TestRemovalAwaitsReplacingMachine` in internal/builtin/membership. Its first version passed without the fix, because the test's groups reacted before the command's second step.
