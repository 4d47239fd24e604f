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

**The first fix left the default unsafe.** An owner that set no key had the key 0, and so had its service. Such an owner sends the same bytes for its own discard as the service would, so only a breaking change could close that.
The key 0 now keeps no parent. An owner that forgets the key gets an abort in place of a half commit.

| Option | Result |
| --- | --- |
| **Refuse the key 0** | Chosen. It breaks only programs that discard a child with `rollbackOnFailure` and no key. |
| The coordinator draws the key, and returns it from `BeginChild` | Not built. It would also protect an owner that uses the same constant as its service. But it breaks every program and released TypeScript client that sets a random key, and those are safe. |
| Another holder's abort fails the parent also without `rollbackOnFailure` | Not built. Every plain `BeginChild`, `Abort`, `Commit` would need a key. Such a child is how an owner asks to survive a failure, as with Go's `BeginChild`. |

**Cost.** Two optional fields, and one allocation for each child of the transaction service that has `rollbackOnFailure`.

**Test.** [One table of cases](../test/library/session/testdata/holder_cases.json) runs with the Go client, the TypeScript client and plain JSON, as owner and as service: `TestHolderCases` and `holders.test.ts`.
`TestServiceKeepsParentWithoutKey` has the pairs of keys, and a mutant.
