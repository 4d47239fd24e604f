# A removal replaced a started group with an empty one

**Found by** the model-labelled tester of replica deletion, on real processes. A new site's node committed with one follower, while the other was partitioned in term 0.
The node failed, and the first follower lost its disk. After `remove-site` the group served empty, and the removed node deleted the only copy on its return.

**Cause.** `isUnstarted` trusted one follower that had run since the group's creation, although the other two members are a quorum without it.
The deletion came from 01c4abd, which confirmed a removed node's descriptor although no leader had checked its evidence.

**Fix.** Both followers must have run since the creation. The change of 01c4abd is undone, which reopens [a replica that stays too long](bug-new-replaced-initial-voter-keeps-replica.md).

**Test.** `TestOneFollowerDoesNotProveGroupUnstarted` in internal/builtin/membership.

**Cost.** The removal of a site that never started needs `recover --accept-loss` after a restart of one follower. Before, that took restarts of both.
