// Package memdisk implements storage.Log and storage.Store in memory, for simulation and tests.
//
// It is deterministic: it starts no goroutine and reads no clock, and nothing becomes durable until
// the driver calls CompleteLog or CompleteStore. It gives only the guarantees that package storage
// states, so a caller that depends on more fails here before it fails on a real disk.
//
// A Disk is not safe for concurrent use.
package memdisk

import (
	"math/rand/v2"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
)

// Disk holds the log and the store of one node.
type Disk struct {
	log      *Log
	store    *Store
	state    generation.State
	setAside []SetAsideCopy
}

// New returns an empty disk.
func New() *Disk {
	return &Disk{log: &Log{firstPosition: 1}, store: &Store{}}
}

// GetLog returns the log. Call it again after Crash.
func (d *Disk) GetLog() *Log { return d.log }

// GetStore returns the store. Call it again after Crash.
func (d *Disk) GetStore() *Store { return d.store }

// GetState implements generation.Store.
func (d *Disk) GetState() generation.State { return d.state }

// SaveState implements generation.Store. The state is durable at once.
func (d *Disk) SaveState(state generation.State) error {
	d.state = state
	return nil
}

// OpenLifecycle is generation.OpenLifecycle for this disk.
func (d *Disk) OpenLifecycle(drawRandom func() uint64) *generation.Lifecycle {
	lifecycle, _ := generation.OpenLifecycle(d, drawRandom, nil) // SaveState never fails.
	return lifecycle
}

// Erase empties the disk. The previous Log and Store no longer affect it.
func (d *Disk) Erase() error {
	*d = *New()
	return nil
}

// HasPending reports whether CompleteLog or CompleteStore would make progress.
func (d *Disk) HasPending() bool {
	return d.HasPendingLog() || d.HasPendingStore() || d.HasPendingReads()
}

// HasPendingLog reports whether CompleteLog would make progress.
func (d *Disk) HasPendingLog() bool { return d.log.err == nil && d.log.requested > d.log.durable }

// HasPendingStore reports whether CompleteStore would make progress.
func (d *Disk) HasPendingStore() bool { return d.store.err == nil && len(d.store.pending) > 0 }

// CompleteLog makes the records durable that were appended before the last Sync.
func (d *Disk) CompleteLog() {
	if d.HasPendingLog() {
		d.log.durable = d.log.requested
	}
}

// CompleteStore makes every committed batch visible and durable, and finishes every read.
func (d *Disk) CompleteStore() {
	d.CompleteReads()
	for d.HasPendingStore() {
		d.CompleteBatch()
	}
}

// CompleteBatch makes the oldest batch that is not durable visible and durable, if there is one.
func (d *Disk) CompleteBatch() {
	if d.HasPendingStore() {
		d.store.completeBatch()
	}
}

// PublishBatch makes the oldest invisible batch visible but not durable, if there is one. Without
// this call, a batch stays invisible until it is durable.
func (d *Disk) PublishBatch() {
	if d.store.publishedCount < len(d.store.pending) {
		d.store.publishedCount++
	}
}

// FailLog stops the log: no more records become durable, and GetDurable returns err until Crash.
func (d *Disk) FailLog(err error) { d.log.err = err }

// FailStore stops the store: no more batches become durable, and Get, NewIterator and GetDurable
// return err until Crash.
func (d *Disk) FailStore(err error) { d.store.err = err }

// Crash simulates a power loss and reopens the disk. It loses a random suffix of the records and
// of the batches that are not durable, keeps a random suffix of the truncated records, and clears
// injected errors. The previous Log and Store no longer affect the disk.
func (d *Disk) Crash(random *rand.Rand) {
	log, store := d.log, d.store
	last := log.durable + pickCount(random, log.getLastPosition()-log.durable)
	first := log.firstPosition + pickCount(random, log.getDiscardLimit()-log.firstPosition)
	d.log = log.reopenRange(first, last)

	contents := store.durable
	if keptCount := pickCount(random, uint64(len(store.pending))); keptCount > 0 {
		contents = store.pending[keptCount-1]
	}
	d.store = &Store{durable: contents, isDamageKnown: store.isDamageKnown}
}

// Reopen finishes the pending writes and reopens the disk.
func (d *Disk) Reopen(random *rand.Rand) {
	d.CompleteLog()
	d.CompleteStore()
	d.Crash(random)
}

// Clone returns an independent disk that holds the durable state of d and is ready for Replay.
// Restarting a node from an earlier clone simulates the restoration of an old backup.
func (d *Disk) Clone() *Disk {
	return &Disk{
		log:   d.log.reopenRange(d.log.firstPosition, d.log.durable),
		store: &Store{durable: d.store.durable, isDamageKnown: d.store.isDamageKnown},
		state: d.state, setAside: d.setAside,
	}
}

// pickCount returns a value in [0, limit]. It favors the bounds, which expose the most bugs.
func pickCount[T ~uint64](random *rand.Rand, limit T) T {
	switch random.IntN(3) {
	case 0:
		return 0
	case 1:
		return limit
	default:
		return T(random.Uint64N(uint64(limit) + 1))
	}
}
