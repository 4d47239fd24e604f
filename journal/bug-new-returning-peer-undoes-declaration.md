# A returning peer undoes `declare-current`

**Found by** the model-labelled tester of the consensus fixes, in 3 of 3 runs on real processes. **Open,** as `returning-peer-undoes-declaration`.

**How it showed.** One node is cut off, a second dies, and the third restarts and is declared current. When the first returned, every group waited for the dead node again, until a second declaration. No data was lost.

**Cause.** The [check for clones](bug-new-clone-with-new-peer-loses-commit.md). Only the returning node remembers the declared node's earlier process, which that node could not tell from a clone, so it repeated its recovery.

**Failed attempt.** Each process adds its incarnation to the store key `p`, and a declaration covered those predecessors. That [lost a commit](bug-new-declared-copy-loses-commit.md), and was undone.
So was the same rule for `recover`: a peer that returns as a learner and dies makes the only voter wait again. Left to try: a hello that says when its sender last heard the named process, which needs a cluster version.

**Twins** that the stored incarnations fix, each with a test and a mutant of that name:

| mutant | what happened | fix |
| --- | --- | --- |
| `late-notice-stops-group` | A notice of a predecessor arrived after the last report, and the third voter died. | Such a notice is ignored in the session in which its sender reported. |
| `twice-restarted-peer-exits` | A resumed original named a process of its peer from two restarts ago, and the peer exited. | A stored predecessor starts the check instead. |
| `resumed-predecessor-misses-new-peer` | An original replaced its paused clone and committed. The clone resumed, and held an election with a new member, because the notice named a process that it knew. | A notice in a later session always starts the check. |

They were reproduced only in simulated time.

**Rejected, by reasoning.** Ignoring stored predecessors always: a clone's disk lists the original, which may resume. Letting a declaration cover whatever a silent member names: that includes a later clone.

**Wrong guess.** The first test of the wrong exit passed without a fix. The process that completes the handshake first exits, so the original must send the first hello.

**Cost.** One batch of the store, of at most 8 KiB, at each start. No hello waits for it.

**Open,** as `unstored-predecessor-counts-as-clone`. A process of an earlier release, of a lost or damaged store, or one that died before that batch, is not listed. Its peers' messages
and the node's disk are then the same as after a clone, so the safe answer stays.

**Tests.** The expected failures `TestReturningPeerUndoesDeclaration` and `TestReturningPeerUndoesForcedRecovery` also show that a second command ends the wait. `TestDeclarationCoversLaterClone` fails with the second rejected design.
