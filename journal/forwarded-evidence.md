# Starting thousands of nodes without a link for each pair

**Decision:** above 128 nodes, a leader's query to all nodes passes a relay of its own site and one of the witness's, in those nodes' own
frames and at a bounded rate. The rule for serving is unchanged: every node still answers for itself, after the election.

## Problem

After a bootstrap or a full restart no voter is continuous, so each leader asks every node for its marks. That opened a link for each pair of a
leader and a node. A simulated start of 1,000 nodes took 8 GB, and one of 3,000 passed 30 GB without finishing. `init` also wrote a copy of the cluster
file for each node, 1 GB in all, and clients picked four random nodes of their site's 75.

## Options

| option | verdict |
| --- | --- |
| Ask only the fixed witnesses | Rejected. Any node may have the only evidence of a lost commit. |
| Merge the answers up a tree of overlay links | Not built. It needs no new link, but about 48 hops, state for each query at each node, and a rule for merging. A dead node hides its subtree. |
| Elements of hop batches | Not built. Elements belong to executors and follow the selected path, which opens direct connections when the relays are silent, as they are during a start. |
| **Forward each query and answer in the progress section** | Built. A forwarder only queues bytes. A witness with a replica of the group, or with a later descriptor, opens a link instead, because only a link carries the rest of its answer. |

For `init`, hard links keep each node's directory complete for `cp -r`. Symbolic links would not. The archive of 3,000 nodes has 2.3 MB, and `init` took 26 s.

## Measurements

Simulated cold starts on one-core machines with three nodes each, one run of seed 1 for each row. Connections are the median and the maximum of a node.

| nodes | socket write | variant | all nodes settled | connections |
| --- | --- | --- | --- | --- |
| 960 | 40 µs | a frame for each forwarded message | 1.7 s | 9, 68 |
| 600, in 8 sites | 200 µs | the same | none after 4 s | up to 111 and rising |
| 600, in 8 sites | 200 µs | at most 32 frames in 100 ms, and a pause between passes | 2.0 s | 9, 88 |
| 3,000 | 200 µs | the same; coordinators open 128 links in 100 ms | 2,852 after 6 s, with 110 elections | up to 553 and rising |
| 3,000 | 200 µs | **32 links in 100 ms, and [late paths](late-paths.md)** | 8.0 s, with 6 elections and 12 GB | 10, 138 |

In the last row, 2,872 nodes had settled after 3.5 s. The rest of the time went to the coordinators' links.

**The threshold of 40 links a node holds only for nodes without a role.** At 3,000 nodes the median node has 12 links. A relay has one to each node of its site and to 39
partners. A shard's leader has one to each of the 120 coordinators, and a coordinator 1,045, because the same rule lets coordinators connect to all leaders before the load. Those
links pass through relays and need no connection.

## What failed

- **The default write cost hid a collapse.** The first version passed at 40 µs. Virtual machines behind a tunnel need 100 to 200 µs, and there the
  relays never caught up, because leaders repeated 128 queries every 100 ms whatever the delay.
- **Connecting coordinators quickly.** 120,000 handshakes in one second saturated the relays just after the groups began to serve.

## Open

- A node without a replica may refuse a restarted leader's clock as far ahead for 10 s, if its few peers are level with it. A test with 123 such nodes
  shows that delay. Staggered restarts of 180 and 360 nodes with replicas did not.
- `recover` collects every group's state from every node. It has not run above 130 nodes, so `status` no longer previews it there.
- A full restart of 3,000 nodes has not been simulated with the final rules.
