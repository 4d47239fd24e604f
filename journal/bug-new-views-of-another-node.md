# The fault scenario joins the views of different nodes

**Found by** repetitions of the command of `TestMovesAndReplacementsKeepThePromises`, with the race detector at a load average of 150 on 32 cores.
One run ended with "a step has the kind "read"", after "failed to write 3 views completely" for a node whose disk had no fault.

**Cause.** `bench` reads each node's file of views in pages, with snapshot transactions at that node. A slow or busy node offloads snapshots, so some pages came from a
neighbour's file. Two halves of lines could form a view that no activity had, and a neighbour could delete its file before it was read. The cluster's answers were correct.

**Fix.** The request is padded to more than 64 KiB, which no node offloads. An operator's procedure would stay too, but its name is reserved.

**Evidence.** In a build that offloads half of all transactions, two runs without the padding had 4 and 2 damaged views, and two with it had none. No test repeats that, because it needs a slow node in real time.

**A second bug.** The same logs had panics of the probe's procedure: a range read of the last record took its end from a record that does not exist. Those reads checked nothing.
`TestLastRecordIsReadThroughRange` fails without the fix.
