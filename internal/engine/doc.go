// Package engine is the whole protocol of one node, as deterministic state machines with a mutex each: the Engine
// has the links, Raft and the shards' followers, and each Executor has shards' leaders, coordinators or snapshots.
//
// It has no goroutine and no I/O of its own. Its driver, the node runtime or the simulator, supplies
// the clock, the disk, the network and the schedulers of user code, and passes it frames and requests. After each
// batch of input, and when the interval that Flush returned has passed, the driver runs one iteration:
// Engine.Distribute, then Receive and Advance of each Executor, then Engine.Flush. The executors' part may
// instead run in parallel with later iterations.
//
// # Executors
//
// An executor has its own copy of the fence clock and the revocations, and exchanges them with the loop ahead of its
// messages, as two nodes do. The loop waits for an executor only at a change of leadership or topology, at a checkpoint
// of one of its replicas, when it has made no step for 200 ms, or when its input is 1.5 s old.
//
// While a node uses several processors, its busy executors run in parallel. Procedures are pooled coroutines of their executor.
// One that blocks keeps its goroutine, and another takes over the executor after 2 ms.
//
// # Batches
//
// Frames, wake-ups and syncs cost more than the work that they carry. Under load a node therefore sends one frame per
// peer with the messages of all groups, proposes one log entry per group for all groups together, and syncs once for
// all groups, when an entry arrives that a commit waits for. Frames to nearer sites leave less often, because a fan-out
// waits for the farthest one. A frame also leaves when an entry commits, and at once for a nested call. A shard
// acknowledges a coordinator's outcomes every 100 ms.
package engine
