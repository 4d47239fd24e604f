# After `add-coordinator`, `add-node` and `init` refused the unchanged topology file

**Found** by a model-labelled check of the core. Once a command had recorded an added coordinator in the deployment's `cluster.toml`, each later `add-node`, `add-site` and `init` reported another cluster identity.

**Cause.** A site without the key `coordinators` takes its count from the stored cluster file. That count came from the topology after all changes, while the identity is that of the initial topology.

**Fix.** The count comes from the initial topology. No other default reads the stored topology. The fix has no cost.

**Test.** `TestAddedCoordinatorKeepsStorageIdentity` in internal/cluster/config.
