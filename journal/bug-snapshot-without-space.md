# `status` did not report a snapshot that does not fit

**Found by** a model-labelled tester. A node whose disk was 60% used needed a snapshot after a restart, and never became ready. `status` said only `catching up`.

**Cause.** The receiver discards a snapshot that does not fit. The free space then returns to its normal level, and only the node's log had the shortage.

**Fix.** The replica's status has the shortage while the replica still needs that snapshot and refuses another transfer. `status` lists it as a data problem. The line is absent during the retry that starts every five minutes.

| Option | Why it was rejected |
| --- | --- |
| Name the missing bytes | The receiver knows only how many bytes had arrived, so an operator would add too little. |
| Delete the old checkpoint first | A replica would give up committed data before it has the replacement. |

**Cost.** One comparison for each replica in a status.

**Test.** `TestSnapshotWithoutSpaceIsUnreported`, with its mutant.
