# Three suspicions about credentials

**Found by** a model-labelled review of the manual, which states all three. I built no fix for any of them.

**Clients accept a removed node's server certificate: open.** The test of a node's removal shows it, as the expected failure `removed-server-certificate`. A new client has only the CA and a URL, and
neither changes at a removal, so it cannot tell that node from a member. Stock gRPC clients check no revocation list. Certificates with short lives would fix it, but need the CA's key on a running
machine. Replacing the CA is the remedy.

**Each Kubernetes pod mounts every node's key: open,** as the expected failure `pods-mount-every-key`. The designs that I considered:

- `subPathExpr` mounts only the pod's directory, but such a mount receives no updates, so a revoked token would stay valid until a restart.
- One StatefulSet for each node lets one change of the image restart all three at once.
- A container that copies one node's files needs a new command, because the image has no shell.

I had no kubelet on which to run any of them.

**An invalid `clients.toml` keeps a revoked token valid: as promised.** The manual says that a node keeps the previous clients and logs an error. It cannot tell a broken edit from a copy in progress,
which would otherwise revoke every token. `TestAuthenticatedCluster/RevocationEndsOpenStreams` requires that behaviour.
