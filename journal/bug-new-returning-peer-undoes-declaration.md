# A returning peer undid `declare-current`

**Found by** the model-labelled tester of the consensus fixes, in 3 of 3 runs on real processes.

**How it showed.** One node is cut off, a second dies, and the third restarts and is declared current. When the first returned, every group waited for the dead node again, until a second declaration. No data was lost.

**Cause.** The [check for clones](bug-new-clone-with-new-peer-loses-commit.md). Only the returning node remembers the declared node's earlier process, which that node could not tell from a clone, so it repeated its recovery.

**Fix.** Each process adds its incarnation to the store key `p`. A declaration covers those predecessors, when a peer names them in its first session or in a notice. A clone that starts later is not on that disk, and still starts the check.

**Twins,** each with a test and a mutant of that name:

| mutant | what happened | fix |
| --- | --- | --- |
| `returning-peer-undoes-forced-recovery` | After `recover`, a peer returned as a learner and died. The only voter then waited for it. On processes, 5 groups repeated their recovery, and now none does. | `recover` covers predecessors too. |
| `late-notice-stops-group` | A notice of a predecessor arrived after the last report, and the third voter died. | Such a notice is ignored in the session in which its sender reported. |
| `twice-restarted-peer-exits` | A resumed original named a process of its peer from two restarts ago, and the peer exited. | A stored predecessor starts the check instead. |
| `resumed-predecessor-misses-new-peer` | An original replaced its paused clone and committed. The clone resumed, and held an election with a new member, because the notice named a process that it knew. | A notice in a later session always starts the check. |

The last three were reproduced only in simulated time.

**Rejected, by reasoning.** Ignoring stored predecessors always: a clone's disk lists the original, which may resume. Letting a declaration cover whatever a silent member names: that includes a later clone.

**Wrong guess.** The first test of the wrong exit passed without a fix. The process that completes the handshake first exits, so the original must send the first hello.

**Cost.** One batch of the store, of at most 8 KiB, at each start. No hello waits for it. A declaration on a copy of a disk now also states that the original will not resume.

**Open,** as `unstored-predecessor-counts-as-clone`. A process of an earlier release, of a lost or damaged store, or one that died before that batch, is not listed. Its peers' messages
and the node's disk are then the same as after a clone, so the safe answer stays.

**Tests.** `TestReturningPeerUndoesDeclaration` fails without the fix, and `TestDeclarationCoversLaterClone` with the second rejected design. The tester's script passes in the modes `declare` and `declare-two`.
