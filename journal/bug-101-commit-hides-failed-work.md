# A Go holder's `Commit` succeeded without its write

**Found by** a model-labelled check of the clients. Another holder committed first, this holder's debit failed unread, and its `Commit` returned the other's timestamp.

**Cause.** The client aborts a shared handle after a required failure or a lost result. The coordinator answered that the handle had committed, and the session took that for its own commit, which erased its failure.

**Fix.** The session's state keeps another holder's commit apart, and `Commit` then returns `ErrAlreadyCommitted`. It does the same if a child has an outcome that no code has read.

The same mistake had four more forms: a `Cancel` after the other's commit, a late `RunChild`, a future after the session's own commit, and a late operation whose error was read. For the last, TypeScript's `tryAddToCounter` also let
the commit succeed. The coordinator now answers every late operation with the reason `already_committed`, once any pending commit is decided, and both clients treat that as a failure of the holder.

Keeping the success for a holder that had only called `Abort` was considered. TypeScript already refuses that, so one rule won.

**Cost.** An operation that meets a pending commit waits for its outcome. A plain JSON client has no state at the coordinator, so it must still read the error of each request.

**Test.** `TestCommitHidesFailedWork` fails in all six cases without the fix. The table of `TestHolderCases` has the late operations.
