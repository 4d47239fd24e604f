# Three suspicions about credentials

**Found by** a model-labelled review of the manual, which states all three.

**Clients accept a removed node's server certificate: open.** The test of a node's removal shows it, as the expected failure `removed-server-certificate`. A new client has only the CA and a URL, and
neither changes at a removal, so it cannot tell that node from a member. Stock gRPC clients check no revocation list. Certificates with short lives would fix it, but need the CA's key on a running
machine. Replacing the CA is the remedy.

A later attempt fixed the part that a client can know. The Go client kept a configured URL after it had learned of that node's removal, and sent its token there at each reconnection. It now drops the URL
(`TestConfiguredURLOfARemovedNodeIsNotUsed`). For a new client no fix is possible without a change of its own configuration: a removed node that is cut off, or the holder of its key, sends the same handshake as before the removal,
and the client has the same inputs. A removed node that closed its own port would pass the expected failure, and protect nobody from a stolen key, so that was not built.

**Each Kubernetes pod mounts every node's key: fixed.** The cause was the single pod template of a StatefulSet. The designs that I rejected:

- `subPathExpr` mounts only the pod's directory, but such a mount receives no updates, so a revoked token would stay valid until a restart.
- One StatefulSet for each node lets one change of the image restart all three at once.
- A container that copies one node's files needs a new command, because the image has no shell.

Each node is now a Deployment of one pod with one secret. Unlike one StatefulSet for each node, it can set the pod's host name, so the addresses, certificates and volume claims stay.
`TestKubernetesPodMountsOnlyItsOwnKeys` fails on the earlier manifest. The costs: the operator rolls a change with a loop, because a plain `kubectl apply` restarts all nodes at once,
and the volume's single attachment and the directory's lock, not the controller, exclude a second process of a node. `kube-apiserver` 1.34.3 accepted the manifests with strict validation. No kubelet has run them, and the upgrade step is untested.

**An invalid `clients.toml` keeps a revoked token valid: as promised.** The manual says that a node keeps the previous clients and logs an error. It cannot tell a broken edit from a copy in progress,
which would otherwise revoke every token. `TestAuthenticatedCluster/RevocationEndsOpenStreams` requires that behaviour.

## Why `removed-server-certificate` has no fix

Compare two runs. In one, node X is cut off, and is still a member. In the other, X is cut off and the others remove it. In both, a new client has the CA, a token and only X's URL.
X has the same files and receives nothing, so it sends the same handshake. The client has the same inputs, so it sends its token in both runs or in neither.

"Neither" needs a fresh proof of membership from other nodes, before the first request. A stock gRPC or HTTP client sends its token with that request, and checks only the certificate's chain, name and dates.
So the proof would be a short-lived certificate, which still leaves its lifetime, and needs the CA's key on a running machine. Certificates that are already issued stay valid for 10 years until the client's CA changes.
