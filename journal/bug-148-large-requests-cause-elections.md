# Large requests cause elections

**Status.** Open. One cause is fixed.

**Found by** `go test ./test/limits -full`. All runs here had four cores for four nodes and their clients, on a busy machine.

**Symptom.** Eight cases exceeded their count of new leaders. In `streams`, with 256 concurrent inputs of 4 MiB, the receiving node's loop stalled for up to 1 s, and its coordinator lost an election.

**Cause.** In an execution trace the loop was runnable for half of the time. Sixteen goroutines read large frames from sockets that were always ready, and each kept a processor until its preemption.

**Fix.** A transfer from or to a client yields after each 256 KiB (`limit.Pacer`). In two alternating pairs of 4 s traces, the loop waited for a processor for 0.64 and 1.24 s, instead of 1.77 and 1.85 s.
Its longest wait fell from about 120 ms to 48 and 73 ms. `TestLargeFrameYieldsItsProcessor` fails without the fix.

**Cost.** A full batch yields once. The longest unrelated write of `streams` was 2.0 and 1.3 s, against 1.0 and 1.3 s.

**What remains.**

- `-full` still failed in six cases. In each of them every extra leader came from a handover: a shard left a late node, or returned during a later case. The test counts those as elections, and was not changed. It has not been run with separate cores for each node.
- With two concurrent transactions of 45 MiB, one iteration of a loop took up to 0.23 s. A profile shows copies and the clearing of fresh memory in the links, the log and the write sets, none of them above a sixth of the loop's time. No bound on the bytes of one iteration was tried.

Three processes also got 200 of the largest quotes at once, 100 JSON requests of 4 MiB, and those transactions. The last release had six elections in one run. There were none in four runs with the fix, but also none in two runs just before it.
