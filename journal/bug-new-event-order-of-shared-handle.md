# The events of two holders of a handle entered the feed in reverse order

**Found by** the model-labelled connectors tester. One holder received the output of a call that had emitted "created". The other then emitted "paid", which came first.

**Cause.** A Go session's call stays tentative until that session's next request carries its receipt. The other holder's requests have none.

**Fix.** A shared session sends its receipts before `Call`, `Wait` or a batch returns (`flushReceipts`). Two twins: `GetHandle` sends those of earlier calls, and the
parent of a shared child counts as shared, because another holder's commit of the child adds events to it. The request is a cancellation of child 0, which every release
answers without a read index. If the receipts cannot be delivered, the session can only abort. A call through the transaction service is never tentative.

Accepting finished calls at any holder's `Emit` would cost no request, but `Cancel` could then no longer undo a future that nobody has read.

**Tests.** `TestOtherHolderOvertakesReceipt` fails in all 15 cases without the fix. `TestLostReceiptPreventsCommit` covers the failed delivery.

**Cost.** One round trip between client and coordinator for each such call or batch, and so one for each freight hold.
