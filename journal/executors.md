# As many executors as processors

## Problem

A node had one executor for shards and one for roots, so it used three cores at most. The busiest site of `uneven` gets 4.4 times the mean of roots, and a node that takes
over a neighbour's shard ran it on the thread of its own.

## Options

| option | verdict |
| --- | --- |
| One coordinator's roots on several executors | Not built. Decisions must enter one log in timestamp order, and every begin, release and question would cross threads. |
| One shard's records on several executors | Not built. That is a split of the shard, without its own log. |
| An executor for each group, created with the replica | Not built. The driver's threads would change at run time, and most would run followers only. |
| A fixed set of executors, to which groups are assigned; snapshots have their own (fa1f04d, chosen) | A snapshot's root needs no coordinator, so it can run anywhere. |

| detail | choice | rejected |
| --- | --- | --- |
| A group's executor | The one with the lowest weight at its first use, until the process ends | A hash of the ID, which can put a node's two leaders together. Reassignment, because an executor that never got a call would acknowledge its `Quiesce`. |
| A message's address | A varint after its kind, usually one byte | Every executor decodes every message. |
| A reply to a snapshot | The executor's index is in the transaction's sequence number. | A field in each call |
| An idle executor | It runs on the loop. | A wake-up in each tick |

## Result

We did not time the change against its parent. In `uneven` at 60,000 a second, the busiest site's node on 6 cores used 2.0. Its coordinator executor was 44% busy, its
snapshot executor 19% and its shard's 61%. On 3 cores, five executors cost 0.667 ms a booking against 0.658 with two, in one pair of runs.

A site has one shard and one coordinator by default, so further executors serve only after a failover. The busiest shard remains one thread until shards split by load.

## Wrong guess

We assumed that a frame's event stays last in an executor's queue while the loop reads the frame. A Raft message in it can make the loop post that queue. The simulator's seed 18 found it.
