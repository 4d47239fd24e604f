# Diagnosis for operators

Release 0.1.0 could show a lock while it existed. It could not say afterwards why a transaction had failed, and its dashboard gave the same answer for a taken
window, an unknown berth and a typing error.

## Overlapping recoveries

Two `recover` runs that chose different nodes each started a generation, and the higher one deleted the other's replica. A stale plan was worse: a node that had already deleted
its replica for the new generation knew no leader, so it would have continued the group from nothing.

| option | verdict |
| --- | --- |
| A lock in a replicated record | Its group may be among the lost ones. |
| Let the first generation win | The second may have acknowledged commits too. |
| Promises stored at the other nodes | A source that dies would block every later recovery, and would need an override with the same risk. |
| Publish a claim, then read every node's status; send the planned generation | Chosen. It needs no quorum and no disk format. Two simultaneous runs may both refuse. |

Nodes that cannot reach each other can still both recover. Without a quorum, that case cannot be told from the loss for which the command exists.

## Causes

- A conflict names one holder. The first version took the first in the record's list, and the test that compares slots with the lock table failed, because their orders differ.
  It now takes an in-doubt holder, then an interactive one, then the oldest.
- A timeout is reported by the caller, which does not wait for the callee. It decodes the records from its own call. Ending lock waits early, so that the callee's error arrives first,
  would have changed outcomes for the sake of a message.
- A table of finished transactions would cost each one a write. Each executor logs a sample instead.
- A link from the root's span to the client's would have needed no change of the calls, but most viewers then show two traces. Sampled calls carry the trace's ID instead; others carry nothing new.

## Dashboard

An operator's token cannot call `Quote`, so `GetLocks` returns the committed value of an unlocked record. The application's description turns that into "taken" or "free".
Disabling the button during a request does not stop a double charge, because a booking on loopback ends between the two clicks. The ID is therefore visible and stays until the user asks for another.
