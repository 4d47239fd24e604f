# Commands waited for a directory lock despite `--timeout` and SIGTERM

**Found by** the model-labelled topology tester.

**Symptom.** `remove-site --deployment-dir` with the directory of a running `dev` printed "Done" and never ended.

**Cause.** A blocking `flock` does not observe the command's context, and the command handles SIGTERM only through that.

**Fix.** The lock is polled under the context, for at most 30 s, because most of these commands have no default timeout.

**Twins.** `init`, `token`, `add-node` and `add-site` share the function. `dev` and `archive` never waited. The only blocking lock left is a writer's on its own new temporary file.

**Cost.** None.

**Test.** `TestWaitForALockedDirectoryEndsWithItsContext`.
