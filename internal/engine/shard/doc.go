// Package shard is the state machine of a shard: its records, their recent versions and their locks.
//
// Only the leader has a lock table. It executes operations at once and logs their effects: the locks
// of each transaction as opaque bytes, and the new values of committed records. Every replica keeps
// those, and a new leader rebuilds the table from them.
//
// Invariants (rules F2, F4 and F9): a leader serves only within a committed lease and after every
// earlier leader has stopped; nothing derived from a lock leaves the shard before that lock is committed; and an
// unprepared lock goes at its release time, a prepared one only on its coordinator's word.
//
// # Calls
//
// A call takes the cheapest of these paths that applies:
//
//   - An operation or sequence of a one-shot transaction that certainly succeeds is a direct call, with a slot for each
//     lock.
//   - Any other operation of a one-shot transaction that gets its lock at once is a direct call with a lock in the
//     table. One read of a snapshot is a direct call too.
//   - An operation that waits, fails, is traced or is interactive, and any other sequence, is a pooled activity without
//     a goroutine.
//   - A procedure is an activity and a coroutine.
//
// # Slots
//
// Most transactions get a few locks at a shard, vote with the reply and end a round trip later. Such a lock is a slot:
// 40 bytes without a pointer, in a queue for its coordinator. The record only counts its slots and sums their deltas.
// An operation gets a slot if it succeeds under every outcome of the other locks, and its record has no waiter.
//
// Demotion turns the locks of a successful procedure that has called no other shard into slots, before they are logged.
// Promotion moves a transaction to the lock table: at any other message for it, at an access to its record that might
// wait or fail, or at the age of getMaxSlotAge. A follower copies slots without decoding them, and converts them to
// ordinary logged locks at a change of leader. It indexes only the locks that outlast 500 ms, unless a checkpoint or an
// election needs them sooner.
//
// # Records
//
// Reused records stay in the leader's cache, a hash table, and checkpoints move changed records to the store. A record
// that is not in memory is read on the store's goroutine, so only its own operations wait. For 30 s after a range read
// or a scan, the leader also keeps the cache's keys in order, so that further scans cost only their range.
package shard
