# TypeScript took the reason of an aborted signal for the node's answer

**Found by** the model-labelled connectors tester.

**How it showed.** A booking shared its `AbortController` with another service's call, whose `permission_denied` became the reason. The booking committed, and reported that error.

**Cause.** Connect rejects with a signal's reason if that is a `ConnectError`, and the client decoded it like a response.

**Fix.** The transport gets only a signal of the client's own, so every cancellation is a lost response. Go already had that guard in `connecterror.DecodeCall`.

**Cost.** None.

**Test.** "the reason of an aborted signal is not the node's answer" in `client.test.ts`.
