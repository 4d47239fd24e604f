# `recover --apply` revived a replaced decision, and repeated transaction IDs

**Found by** model-labelled tests of real processes, with one lost node and current disks.

**How it showed.** A leader logged a decision that no follower received. Its successor committed only the empty entry of its term, reported the transaction as aborted, and was lost.
The plan took the first leader's log, so half of the transaction committed. The group also served in the lost leader's term again, and new commits installed old intents.

**Cause.** The planner compared marks before the ends of the logs, and no mark counts an empty entry. Only a plan that might lose commits raised the term.

**Fix.** Raft's order chooses the source. Every group of a plan starts 1,024 terms above all reported ones (`GroupPlan.StartTerm`). A plan that omits a later log counts as one that may lose commits.

**Options.**

| option | result |
| --- | --- |
| Raft's order without an exception | `TestNewestReplicaRefusesRecovery` loses an acknowledged commit that a remaining replica has: two old disks elect a leader, whose refusal is a later entry. |
| Raft's order, except for a log that continues in a later term without a committed entry and has no commit since (chosen) | Current disks cannot write such a log, so marks never override a valid order. That plan needs `--accept-loss`, and records a gap. |
| `Descriptor.MinTerm` for every plan | Not built. It restarts the group's history, and makes every shard compare its log after a recovery that provably loses nothing. |

**Wrong guess.** That the two scripts would still fail. Since the release, a coordinator leads only once its leadership entry is committed, which hides the abort and the IDs of such a term.
One script passed before this fix, and the other no longer reaches its order of events. The planner still revived the replaced decision.

**Cost.** None measured. Terms are 32 bits in an ID, which allows four million recoveries.

**Tests.** `TestRecoveryRevivesReplacedDecision` and `TestLosslessPlanKeepsTerm` in test/hazards.
