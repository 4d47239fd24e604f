# A clone of a machine's memory votes as the same process

**Source.** The cost of [the fix for cloned disks](suspicion-07-cloned-node.md). **Verdict.** Real by argument, and not reproduced, because the check had no way to copy a running process. The protocol cannot prevent it.

Take nodes A, B and C, with B cut off. In the first run, C is paused, its clone acknowledges an entry of A, and A and the clone fail. In the second, C is paused, no clone exists, and A fails before the entry commits.
C then resumes and reaches B. Both have the same memory, disks and messages in the two runs. They must elect a leader in the second, because only one node has failed, so they do in the first, without the entry.
A machine that is reverted to a snapshot with its memory is the same case.

By the code, the loss does not stay silent: any node that has a mark of the entry stops the group when it is heard. But no voter has restarted, so the new leader waits at most 3 s for that evidence.

| option, by argument | result |
| --- | --- |
| Treat each pause or jump of a clock as a restart | It misses a clone that runs beside the original, and a guest whose clocks stop with it. One step of the wall clocks would stop every group. |
| Read the hypervisor's generation ID before each vote and acknowledgement | It would work where a hypervisor changes that ID. Not built, because no test here could exercise it. |

The manual had not stated this limit, and now does.
