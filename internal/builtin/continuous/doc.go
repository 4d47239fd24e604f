// Package continuous runs the continuous backup of a cluster, and restores any of its points.
//
// A point is a snapshot of all shards at one timestamp. The Collector, on the node that leads JobShard, takes one in
// each interval and stores a segment: the value at that timestamp of every record that may have changed since the
// previous point. From time to time, and whenever a shard cannot list its changes, it also stores a base: all records
// of one shard at a point. A shard's state at a point is a base and the segments after it, up to that point.
// After a split that base can be one of the source from before it (origin.go).
//
// Invariants:
//   - Each segment names its predecessor, and is stored only if no segment has its number. So the segments form one
//     chain, also while two nodes believe that they are the collector.
//   - From ShardState.Start on, a shard has one ownership, one generation and one job, and no change is missing.
//   - A point continues only one that its cluster has committed.
//   - A restore yields exactly the snapshot of one point, or fails.
//
// Every node must register RunProcedure under ProcedureName. docs/reference/formats.md describes the files.
package continuous
