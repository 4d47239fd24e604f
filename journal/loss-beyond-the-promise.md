# Loss beyond the promise

## Problem

Model-labelled checks of release 0.1.0 found three ways to serve wrong data while `status` said healthy.

| scenario | result |
| --- | --- |
| Two disks of a group roll back while the third lags | 20 sold slots were for sale again. |
| A node starts with its directory from before a rebuild | 7 of 60 bookings were lost. |
| A restore is killed, a booking is cancelled, and the restore is repeated | The cancel was undone. |

Only the chosen options were built. The others were rejected by argument.

## Evidence of progress

| option | verdict |
| --- | --- |
| Witnesses keep a group's Raft term and commit index | A rolled-back group repeats its term, and lease entries alone carry it past any index. |
| Gossip a table of all groups | Every node's traffic grows with the number of groups. |
| Report to five fixed witnesses only | It misses a loss within 500 ms of the commit. |
| **A nonce for each leader, a mark in every frame, and five fixed witnesses** | A node that has a reply also has evidence of it. |
| A leader that lacks a mark raises the alarm | So would every deposed leader. It proposes the mark instead, and the commit is the proof. |
| Every new leader waits for the witnesses | It adds a wide-area round trip to every failover. A loss needs a restart, so only then does a leader wait. |
| Wait for a majority of the nodes without a timeout | Three intact nodes in a minority would never serve after a restart. They wait 3 s. |
| Keep the evidence in the store | Each batch is an ingested table with several syncs. A log record shares a sync. |

`go test -run xxx -bench Engines -benchtime 60000x -benchmem` on 2 cores of an overloaded machine, alternately before and after commit 7bcfd63,
gave 500, 486 and 391 µs an operation against 512, 479 and 360 µs. Both made 171 allocations. The difference is below the noise.

## Forced recovery

The first design had two paths: a log entry that accepts a loss if the group has a leader, and a forced descriptor otherwise. The first path
left replicas of the lost branch in existence, on a disk that is found later or on a removed member. Raft takes a follower's committed
entries for a match. Now every recovery starts a generation, at the price of copying the group.

The recovered group serves from one copy. Waiting for a second would be safer, but the last machine of three could then neither
serve nor be backed up, and adding a node needs shard 1.

Wrong guesses, found by the tests:

- The last machine took itself for isolated and failed every call, because it heard no peer.
- The command looked only at groups without a leader in its first sample, and missed those whose leader had not yet stepped down.
- One look by the operator is not enough. With a slow store, a group reported its loss 7 s after the restart (simulator seed 7142).

## Instance ID

| option | verdict |
| --- | --- |
| `init` draws it | A rebuild keeps the configuration files. |
| A record in shard 1 | It is known only after Raft has run, when an old directory has already voted. |
| A majority of empty nodes creates it | Three emptied nodes of five would start a second cluster. |
| **The first node creates it once all nodes are empty** | A new cluster needs all its nodes once. Each group needed its three before, too. |

Directories of 0.1.0 all get one constant ID. A random one could not tell a node that was down during the upgrade from a directory of an earlier cluster.

## Unfinished restore

| option | verdict |
| --- | --- |
| Every transaction reads the marker | One more call for each booking, all at one shard. |
| Nodes learn the marker and refuse at the gateway | A restarted or cut-off node does not know it. |
| **Each shard has a copy, and its leader tests one flag for each call** | The refusal is replicated with the data that it protects. |

An application can commit between the check that the cluster is empty and the marker. So the restore first closes the shards, waits for their
transactions, checks again, and reopens them if it finds a record.
