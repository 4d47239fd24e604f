# Another holder of a handle committed after a required operation had failed

**Found by** the model-labelled connectors tester. A required `Add` in a resumed child failed in the client, because its context had ended. The owner aborted the
child and committed the credit alone. A top-level handle that was first shared after such an error committed too.

**Cause.** Only the client knew of the error. A resumed session took its handle for the top level and aborted just that, and `GetHandle` ignored the flag.

**Fix.** The abort of a resumed session names the top-level transaction (`AbortTopLevel`), and an outcome query confirms it. `GetHandle` aborts first. A twin: the
result of the abort was dropped, so the operation had a definite error while another holder could commit. It is now `ErrOutcomeUnknown`, since a client that reaches no
coordinator cannot prevent that commit. TypeScript and the transaction service have no `Required` option.

Sending a required operation that must fail would need no new argument. It was rejected because a coordinator ignores it once the child has ended, as after a lost result.

**Test.** `TestOtherHolderCommitsAfterRequiredError` fails in all five cases without the fix.

**Cost.** One more request after such an error. A required operation on a resumed child that has already ended aborts the transaction, as it prevents the commit without
`Resume`. A coordinator of an earlier release ignores the argument and aborts only the child, so the operation returns `ErrOutcomeUnknown` and the owner can still commit.
