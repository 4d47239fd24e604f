# The last site waited for a node of another instance

**Found by** the model-labelled tester of the recovery fixes, on real processes. A regression of 50254b7.

**How it showed.** Beside the source, only a node with the directory of an earlier instance ran. `recover --accept-loss` timed out, and no group served.

**Cause.** `forceRecovery` derived `HasSecondNode`, `AllowsSingleCopy` and `ReplacedGenerations` from every node that answered.

**Fix.** All three omit nodes of another instance. A node without an instance still counts, because it can join.

**Test.** `TestLastSiteIgnoresNodeOfOtherInstance` has such a node at a second site. No test gives that node a conflicting generation.
