# A returning peer undoes `declare-current`

**Found by** the model-labelled tester of the consensus fixes, in 3 of 3 runs on real processes. **Open,** as `returning-peer-undoes-declaration`.

**How it shows.** One node is cut off, a second dies, and the third restarts and is declared current. When the first returns, every group waits for the dead node again, until a second declaration. No data is lost.

**Cause.** The [check for clones](bug-new-clone-with-new-peer-loses-commit.md). Only the returning node remembers the declared node's earlier process, which that node cannot tell from a clone, so it repeats its recovery.

**Why the check stays.** The bug that it fixes lost a commit. No fix was built. Letting a declaration cover whatever a silent member names later would also cover a clone that started after it.
Left to try: store the node's recent incarnations, and treat those on a declared disk as predecessors.

**Test.** The expected failure `TestReturningPeerUndoesDeclaration`, which also shows that a second declaration ends the wait.
