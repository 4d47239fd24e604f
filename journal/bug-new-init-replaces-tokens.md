# A repeated `init` replaced the tokens

**Found by** the model-labelled operator tester. With the deployment's `clients.toml` moved away, `init` overwrote both tokens and every node's list, and called them unchanged.

**Cause.** An absent list was taken for a new deployment. `add-node` and `add-site` had the same mistake.

**Fix.** `init` refuses, before it writes anything, if the list is absent and the tokens' directory or a node's list exists. The two topology commands refuse any absent list, before
their commit. If `init` does issue tokens for an existing cluster, it says so. It does not copy a node's list back, because that may predate a revocation.

**Test.** `TestAbsentClientsFileReplacesNoToken`.

**Cost.** After a first `init` that was interrupted between the tokens and their list, the operator must delete the files that the error names.
