# Two smaller faults of contexts and signals

**Found by** a model-labelled reading of the clients. Each had a test that failed before its fix, and neither fix has a measurable cost.

- In a procedure, the body of `RunChild(context.Background(), ...)` could start a top-level transaction, which would commit again at each retry. Its context had only the cancellation of the activity.
  It now has the transaction's mark too. Test: `TestSessionContextsRefuseTopLevelTransactions`.
- TypeScript's `commit` waited for the holder's pending subtransaction without its own `signal` and `timeoutMs`. Test: "the signal of commit ends its wait for the holder's subtransaction".
