# Generations, the stop, and set-aside replicas

Forced recovery had a generation for each group, and compared wall clocks to decide which replica to delete. Sides that met tore commits, and a wrong date deleted an only copy. The options below were compared by reasoning, and none was timed.

## Binding frames to a generation

| Option | Result |
| --- | --- |
| In the transport's hello | Misses relayed frames, and the simulator has no hello. |
| In each frame | About 9 bytes a frame. |
| In the link's announcement (chosen) | No cost on a connected link: each frame already names both incarnations, and an engine never changes its generation. |

A stopped node has no links, so a short announcement also opens each connection and answers each frame. Generation 0 sends none, because it supersedes nothing. A relay may forward opaque frames of another generation until their sender has stopped.

`test/model/generation_test.go` searches three nodes and three overlapping recoveries, with delayed frames, restarts and discards (1,518 states). Each of seven omitted clauses violates a property. Without the stopped node's announcement, for example, one of two equal sides keeps serving.

## A node without an engine

The server uses its engine in about 20 places. Instead of a nil check in each, a frozen or stopped node gets a closed engine without replicas. A change of phase reopens the log and the store, so a restart in place runs the code of an ordinary one.

## Where a set-aside replica lives

| Option | Result |
| --- | --- |
| In place, inert | The node cannot host that group again, and the replica pins the shared log. |
| Under another key prefix | One atomic batch holds the whole replica in memory. |
| In a store of its own (chosen) | Streams in 16 MiB batches. |

The export opens an engine on read-only storage, so it needs no second decoder. It applies entries beyond the stored commit index, which can lag behind an acknowledgement.

Of the places that delete a replica, a move deletes only after the replacement votes, and a snapshot replaces only a log that does not conflict with committed entries. A divergent replica was deleted although it had committed entries that its leader lacked; it is now set aside.

## Copying without a stall

The first version copied on the node's loop, so a large replica stopped every group of its node. It was also wrong: a running replica drops applied entries from memory long before a checkpoint has them, and the copy took the checkpoint and the log in memory. `TestSetAsideOmitsCompactedEntries` finds 0 of 50 commits in such a copy. The only earlier test set aside a replica that had just been loaded.

Now the replica leaves its group at once, and its directory entry records that, so a restart continues. It writes a checkpoint if it needs one, another goroutine copies point-in-time iterators, and only then is it deleted. Keeping the earlier descriptor until the end would have needed no stored flag, but the node would have routed by it throughout. A crash between the copy and the deletion leaves two copies, which loses nothing.

## Faults of discard

A model-labelled tester found two on real processes. A frozen node agreed to a discard once it had heard a higher counter, although that generation's interrupted plan named its replicas; it now reads the plan from a member. And the server assumed that its topology only grows, so it panicked when the emptied directory returned it to the version of its cluster file. Keeping the later version would have carried the stopped side's changes into the other generation. The transport cannot replace a peer, so the process exits if one node ID then names another node.

## A wrong guess

The generation was first stored only in `identity.json`. The manual repairs that file with a peer's copy, which would have moved a superseded directory into the new generation. The name of a second, empty file now repeats it.
