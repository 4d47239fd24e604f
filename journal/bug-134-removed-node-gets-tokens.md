# B134: clients failed over to a removed node

**Found by** a model-labelled review of the [earlier attempts](suspicion-25-credentials.md).

**Symptom.** The server certificate of a removed node stays valid, so whoever serves it at that address gets the tokens of the clients that connect. The Go client dropped such a URL only if it had seen that node as a member,
so each restart of the application undid that, and `DisableDiscovery` never did it. The TypeScript client never did.

**Fix.** `DescribeCluster` lists the URLs of removed nodes that no member has taken. That replaces the Go client's own memory of members. The TypeScript client reads the list when the header `Fencetx-Membership` grows,
which a cluster without a removed node does not send. A client with no other URL keeps it, because it could never learn that a replacement has the address.

**What stays open** is the first connection of a new client, and every stock client. The earlier argument holds: their inputs are the same before and after the removal.

| option | verdict |
| --- | --- |
| `remove-node` adds a revocation to `ca.pem` | Each client needs the new file, which is the same work as removing the URL. The deployment knows only a node's last certificate, and stock clients ignore it. |
| A short validity by default | Every cluster without a scheduled `init` would lose its clients. |
| Members sign short-lived certificates together | One removed node could not renew its own. But a member that is cut off for that long could not serve its operator, and the certificates that exist would stay valid. |
| A removed node closes its client port | It protects nobody from a stolen key, and `export-replicas` needs that port after a recovery. |

**Cost.** One more header in each response of a cluster with a removed node, and one `DescribeCluster` for each TypeScript client and change of the members.

**Tests.** `TestConfiguredURLOfARemovedNodeIsNotUsed`, `removal.test.ts` and `TestFailedMachineIsReplaced`, which still expects `removed-server-certificate` for a new client.
