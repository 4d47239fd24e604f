// Package consensus runs all Raft replicas of one node on a shared write-ahead log and store.
//
// Invariant: all replicas of a group apply the same entries in the same order, and no applied entry
// is lost, provided that at most one of its present and former members has an old or empty disk at one
// time. A member has such a disk until it reports IsRecovered, and a former one until it knows of its removal.
//
// A Host is deterministic. It starts no goroutine, reads no clock and takes all randomness from
// Config.Random. The caller serializes all calls, and calls Advance after Step, after Propose, after
// a disk completion and at least five times per HeartbeatInterval.
//
// The Raft library provides replication and voting. The Host never ticks it: heartbeats, election
// timeouts, quorum checks, leadership transfers, snapshot transfers and membership changes are implemented here.
package consensus
