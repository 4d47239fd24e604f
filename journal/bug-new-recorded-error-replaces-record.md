# A recorded error replaced a record that existed

**Found by** the model-labelled core tester, by reading.

**Symptom.** A procedure deleted a record, inserted it again and returned `RecordError`. The record then had the recorded value, although the deletion was discarded. The same happened with the deletion in a child or a call.

**Cause.** The root took a successful insert as proof that the record was new. The insert had only seen the transaction's own deletion.

**Fix.** A decision that discards the other writes replaces a record only if its committed value is absent. The shard checks that, so it covers every way of deleting. No format has changed.

**Cost.** Such a request records nothing, as with any record that existed, so a later copy of it runs anew. Refusing it instead would need a new field in the insert's reply.

**Test.** `TestFinalAnswers/error_after_a_delete`, whose three cases failed without the fix.
