# B134: a revoked token stayed valid at a node with an old file

**Found by** a model-labelled review of the manual.

**Symptom.** After `token revoke` without `--url`, a node that had missed the copy of `clients.toml` accepted the token, and `status --check` passed.

**Cause.** A node reported only whether its file was valid.

**Fix.** Each node reports a digest of the unexpired tokens in effect and their settings. The cluster is degraded while two digests differ. That misses a file that was copied to no node,
so the command also compares them with the deployment's file, if it finds the deployment of that cluster where `token` would.

| option | verdict |
| --- | --- |
| A hash of the file's bytes | A comment or another order would be a fault. |
| Each node lists its tokens, so that the message names one | The status would grow with nodes times tokens. `token list --url` shows those of one node. |
| The nodes spread the newest file | The file has no version, and it is the way in when the cluster's state is lost. The cluster's tokens already work like that. |

**Cost.** A new token also fails the check until every node has it, because a digest does not tell an addition from a removal. So does an outdated local copy of the deployment.

**Test.** `TestStatusFailsWhileANodeAcceptsARevokedToken`.
