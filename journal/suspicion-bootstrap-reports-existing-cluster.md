# `bootstrap` reported a cluster that it could not complete

**Source.** A model-labelled review of the code. **Verdict.** Both cases occur on five real processes. Neither loses data.

**The first member's directory is replaced after two members have their plans.** The repeated command says that the cluster exists, and six of ten groups have no leader.
No node can tell this from a cluster that has served and then lost most disks, so the command must not create those groups.
`status --check` fails, and advises `recover --accept-loss --accept-empty` with their names. After that command every site served. Nothing was changed for this case.

**The members have two instances.** The command succeeded and named the instance of the first member, which may be the wrong one. It now waits, and names a node of each instance.
The wait ends when the nodes of one instance stop, which those of an earlier one usually do by themselves.

**Test.** `TestBootstrapNamesNoInstanceBesideAnother` in internal/cluster/bootstrap.
