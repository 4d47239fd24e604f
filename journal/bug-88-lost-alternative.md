# A call that may fail alone aborted its transaction

**Found by** the model-labelled nesting and commit testers. A root expired after 3 s when a loser's shard, or that of one of two long-running calls, lost its
majority.

**Cause.** A loser's error put its shards in the root's view. A shard stayed a callee until the last long-running call had ended, and a shard's own list of
callees never shrank. Extension needs all of those shards.

**Fix.** An alternative keeps its participants until its selector has finished. The root computes the callees as the shards that its running calls reach, from
each shard's last acknowledgement. A shard counts its calls to each callee, and drops one when all have ended without data. A long-running call with a timeout
is also given up when one of its own callees is silent.

Marking every failed loser as aborted was the first plan. A winner may have passed a loser's lock at a shard that they share, and no proof was at hand that it
always has an entry of its own, so such a loser keeps its locks until the transaction ends.

**Tests.** `TestLoserStaysInView`. `test/hazards/alternative_test.go` has a test and a mutant for each clause, among them two against dropping a shard that is still in a view.

**Cost.** None on the wire. The first long-running call of a root allocates two maps.
