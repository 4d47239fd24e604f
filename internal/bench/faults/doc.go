// Package faults injects a seeded random sequence of faults into a testbed.
//
// Invariant: every fault is undone before the next one of its sequence starts, and each commit stays on
// a disk that its group waits for, so that none may be lost. Process faults and
// faults of the operator service are two sequences, so they overlap.
//
// Each sequence pauses for 1 to 4 s between faults, and continues past the run's duration until every kind has
// occurred. Most faults last from 50 ms to twice the cleanup bound. The process faults are:
//
//   - kill and restart-all: SIGKILL of one or two nodes, or of all.
//   - pause and drain: SIGSTOP, or SIGTERM and a restart.
//   - wipe and rollback: an empty data directory, or an older copy of it.
//   - wipe-two: two members of a group are emptied once the third has all their commits, and a forced recovery must
//     lose nothing.
//   - backup: a backup is written and checked.
//   - corrupt-log and corrupt-checkpoint: a node restarts with damage to half of its log segments or store files, and
//     must repair itself.
//   - move and split: a replica moves and returns, or a shard splits, while an involved node is killed or wiped.
//   - replace: a node stays dead until its groups have replaced it and a neighbour has restarted. This kind sets
//     replacement-delay to 4 s and, like move, needs a fourth node.
//   - full-disk: writes fail beyond a file size (RLIMIT_FSIZE, on Linux only).
//
// The faults of the operator service are:
//
//   - partition, one-way-partition and link-cut: up to half of the nodes lose all others, in both directions or one, or
//     lose a single peer.
//   - delay and disk-stall: up to 1 s on a node's frames, or no completed write on one or two nodes.
//   - wall-clock and monotonic-clock: a step of up to 8 s either way on one or two nodes, the latter with up to 50%
//     drift.
package faults
