# A start on a full disk panics

**Found by** the model-labelled storage tester: 36 of 40 starts with a due compaction ended in "integer divide by zero" on a goroutine of Pebble.

**Cause.** `pebble.Open` starts compactions, and then creates a log, writes its options and lists the directory. After an error in those steps it frees its file cache without waiting for the compaction.

**Fix.** The file system wrapper treats those steps like the manifest's writes: the error fails the store, freezes its files and is hidden from Pebble. `Open` then closes the
database in order and returns the cause. The reopening of a running store takes the same path. No cost.

**Rejected.** `DisableAutomaticCompactions` cannot be undone on an open database. A scheduler that waits for `Open` would replace Pebble's own, which is not exported.

**Test.** `TestFailureAtEachStepOfOpenWithDueCompaction` fills the disk at each write and listing of `Open`, and reads the data afterwards.
