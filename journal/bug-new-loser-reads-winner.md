# A losing alternative read the winner's write

**Found by** the model-labelled core tester, in 40 of 40 runs on real processes without a fault.

**Symptom.** A procedure at a shard ran `CallFirst`. A loser that waited there for the winner's lock received the uncommitted value, against rule N12.5. No wrong commit was seen.

**Cause.** The selector withheld the winner's acceptance only from the shards that had asked about it. The hosting shard learns every fact of the tree at once, before the losers' cancellation.
By reading, the answer to a question about another loser could carry that fact too.

**Fix.** The acceptance of a winner makes no fact (`activity/outcome.go`). Only its rivals could use one, because every other activity inherits through the selector, which settles after all losers have ended.

**Cost.** None, and no format changes.

**Test.** `TestLoserReadsWinnersWriteAtHostingShard`, with a mutant.
