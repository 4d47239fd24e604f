# An increment with partly known ancestors opened a chain to unrelated clusters

**Found by** the model-labelled tester of the membership fixes, on real processes.

**How it showed.** ed2b799 restored a directory, added an increment and wrote a backup file. The cluster restored from that file added another increment. An unrelated cluster could then add one too.

**Cause.** The last header's ancestors ended with 0, for unknown, and `findAncestors` returned any recorded ancestors unchanged.

**Fix.** `completeAncestors` takes the rest from the chain's header of the last known ancestor, if that identity is unique.

**Test.** `TestChainCompletesPartialAncestors` fails without the fix. On processes the unrelated increment now exits with 2.
