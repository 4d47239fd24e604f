# A service's abort let the owner commit half of a transfer

**Found by** a model-labelled check of the clients. An owner credited 50 and delegated a child. A TypeScript service aborted that child in place of its debit, and the owner's commit succeeded in 6 of 6 runs.

**Cause.** TypeScript's `abort` sent `keepParent` from every holder. The coordinator obeyed it from anyone with the child's handle, so a gRPC or JSON service could do the same.

**Fix.** The coordinator keeps the parent only for the client that began the child. `BeginChild` and `Abort` have a `keepParentKey`, and the two must be equal. TypeScript draws one for each child. A child that a Go client
begins has none, so no abort keeps its parent. That also covers earlier Go clients.

| Option | Result |
| --- | --- |
| Change only the TypeScript client | A JSON service still got the half commit, in all 6 cases of the table that abort a delegated child. |
| Require the parent's handle with `keepParent` | Not built. It breaks every program, and every earlier TypeScript client, that discards a child of its own. |
| Return a second handle for delegation | Not built. It doubles the handles and the retained nonces of each child. |

**What remains.** A gRPC or JSON owner that sets no key, or an earlier TypeScript owner, sends the same bytes for its own discard as its service would. No coordinator can tell those apart, so such an owner must set the key or upgrade.

**Cost.** Two optional fields, and one allocation for each child of the transaction service that has `rollbackOnFailure`.

**Test.** [One table of cases](../test/library/session/testdata/holder_cases.json) runs with the Go client, the TypeScript client and plain JSON, as owner and as service: `TestHolderCases` and `holders.test.ts`.
