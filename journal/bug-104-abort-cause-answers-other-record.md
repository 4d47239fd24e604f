# Another holder's failure made an existing record read as absent

**Found by** a model-labelled check of the clients. A service's `Add` failed with `rollbackOnFailure`, and its commit aborted. The owner's read of another record then got `not_found`, or its `Add` got `out_of_bounds`.

**Cause.** The recorded failure became the abort's cause, and the coordinator returned that cause for every later request and renewal. Each client did the same with the error of its own failed commit.

**Fix.** The coordinator notes whether a cause has failed a commit. Only a `Commit` gets its code, and all other requests get `aborted` with the cause in the message. The clients convert the error of their own commit in the same way.
An operation on a child whose commit had failed, or whose ancestor had aborted after that commit, got `invalid_argument`. It now gets `aborted` too.

Converting by code alone was rejected. A recorded `conflict` describes another record, while a preemption's `conflict` is the transaction's own and counts for the conflict timeout.

**Cost.** One byte in each activity, and a flag in each retained cause.

**Test.** The six cases of `TestHolderCases` that have "is no answer" in their names.
