# Two truncated logs served with none of their commits

**Found by** the model-labelled tester of disasters.

**Symptom.** One of three nodes was down while the others committed. Those two crashed, and the newest segment of each log was cut at a block boundary. The cluster then served with 0 of 20 acknowledged records, and `status --check` passed.

**Cause.** A segment grew with each frame, so a file that ended at or within a frame was also what a crash leaves. Nothing recorded how long it had been.

**Options, by argument.**

| Option | Result |
| --- | --- |
| Record the length in the store or another file | A second sync for each frame, or a bound that is up to a checkpoint interval old. The 20 commits above lie within one. |
| Write a block of zeros together with each frame | A crash can persist the frame without that block. After a power loss of all nodes, a quorum could then report damage that it does not have. |
| **Extend the file, and sync that, before the frame is written** | Chosen. A crash never leaves a file that ends at or within a frame, so such a file is damaged, whichever frames it has lost. |

**Fix.** Segments of version 2 keep at least one block after the last frame. The file grows by a hole: to four times its need while the log is young, and then once to its full size. A shorter file is handled like a missing segment,
so the peers repair one such log, and a group with two refuses service. A segment of version 1 is read as before, and is closed after the first write.

**Cost.** One more sync for each segment of 8 MiB, beside the three of a rotation, and about four in a log's first 512 KiB. It was not timed.

**What remains.** If the last frames are zeroed and the file keeps its length, the disk looks like one that was copied earlier. Only other nodes' evidence can show that.

**Tests.** `TestTruncatedNewestSegmentIsDamage` cuts the file at each half block. `TestTornTailIsDiscarded` used truncation for a torn write; those two cases now run on version 1, and zero the rest of the frame on version 2.
