# The billing example retried a permanent refusal for ever

**Found by** the model-labelled connectors tester. After a restore or a revoked token, it only logged warnings.

**Cause.** Only the errors of a cursor ended its loop.

**Fix.** `unauthenticated`, which includes `cluster_replaced`, and `permission_denied` end the command too.

**Test.** `TestReplacedClusterEndsConsumer` fails without the fix.
