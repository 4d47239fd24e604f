# The previous release's `archive` failed at upgraded nodes

**Found by** the model-labelled operator tester, in the first fix for [large records](bug-80-retention-of-large-records.md).

**Symptom.** After a rolling upgrade, `archive` of 9e281f6 failed with "field 3 of message fencetx.v1.FinishedRecord is unknown".

**Cause.** That fix added each record's size to a listing, on the wrong guess that a protobuf reader ignores a new field. A procedure's codec refuses one.

**Fix.** The field is gone. A batch is now one page, which is already bounded by bytes.

**Twins.** `free` and `prune-keys` read the same listing. The cluster's description also has a new field, but is no procedure's output, and is decoded leniently.

**Cost.** A run over mostly unfinished records has more, smaller transactions.

**Test.** `TestRetentionMessagesHaveOnlyFieldsOfClusterVersion4`.
