# A store without its format marker stops the node with no remedy

**Found by** the model-labelled operator tester. The node exited with "database already exists and is not pristine".

**Cause.** Since the advice to empty the store is limited to damage, it depends on Pebble's corruption mark, which this error and others lack.

**Fix.** The marker is an empty file whose name every release has given the same value, so the store writes it again and no replica is affected. Any other error of reading the
markers or the list of tables counts as damage, and gets the remedy, unless it comes from the operating system. No cost.

**Tests.** `TestDamageToAnyFileAffectsAtMostOneReplica` no longer omits this marker. `TestInvalidMarkerIsDamage` has the twins.
