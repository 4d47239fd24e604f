# A resumed session reported a lost result as a definite error, and its owner committed the write

**Found by** the model-labelled parsers tester.

**How it showed.** A service resumed a handle, and the answer to its `Add` was lost. It got `canceled`, which means that nothing changed. The owner's `Commit` then committed the `Add`.
The same happened with a child's handle, and with the lost commit of `RunChild`.

**Cause.** The client made a lost result definite by refusing its own later `Commit`. Only that one object knew of the refusal.

**Fix.** In Go and TypeScript, a session knows whether its handle is shared: it was resumed, or its handle was read. Then it sends an abort, and the error is definite only if the coordinator confirms
it, or if an ancestor can no longer commit. Otherwise it is `outcome_unknown`.

**Twins.** The owner loses the result and a resumed session commits. An undecodable output and a lost cancellation used the same refusal. `Commit` of a failed session reported its failure although
another holder had committed. A handle that is first read after the loss is now empty unless the abort is confirmed.

**Cost.** Such an error takes up to a second longer for each shared level. A lost read of a resumed session now aborts that handle for its owner too.

**Test.** `TestOtherHolderCommitsLostOperation`, with its mutant, and "a lost result of a shared handle is definite only after its abort" in `client.test.ts`.

**The original reproduction** ran its three cases on one cluster. With the fix its second case no longer loses a result, probably because the longer first cut makes the nodes relay around that link.
With a new cluster for each, all three lose their result, confirm the abort and commit nothing.
