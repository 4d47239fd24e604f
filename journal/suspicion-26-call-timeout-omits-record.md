# A timed-out call did not name the record that it waited for

**Found by** the model-labelled nesting tester. A called procedure reached its timeout in a lock wait, and the error named only the call and its shard.

**Cause.** The caller builds that error at the same instant, and only the callee knew the record.

**Fix.** A callee with less than two thirds of the deadline left reports a wait after a quarter of that time, and each caller passes it on (`activity/callstatus.go`). An earlier wait ends with a conflict, which names the record.

**Rejected, by reasoning.** Waiting for the callee's reply would lengthen every timeout.

**Cost.** A message of cluster version 6. A wait that begins less than a one-way delay before the timeout is not named.

**Tests.** `TestCallTimeoutOmitsRecord` and `TestCallTimeoutOmitsRecordOfNestedCall`, each with a mutant.
