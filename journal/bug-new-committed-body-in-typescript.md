# TypeScript reported a failure for a body whose handle had committed

**Found by** the model-labelled connectors tester.

**How it showed.** Another service committed a child's handle, and its response was lost, so the body of `runChild` threw. The parent fell back, and both payments committed. `runTransaction` could also run a committed body again.

**Cause.** `runBody` discarded the result of its abort.

**Fix.** The body's error is reported only once its writes can never commit. Otherwise a child prevents its parent's commit, and a top-level transaction has an unknown outcome. Go's bodies have no handle, and its `Commit` is in [bug-21](bug-21-lost-result-of-a-shared-handle.md).

**Cost.** None.

**Test.** "a body that fails after its handle has committed is neither repeated nor replaced" in `client.test.ts`.
