package shard

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// maxAwaitedLoads is the number of background reads that one registration waits for. Each costs it a step of the engine,
// so a procedure that walks through thousands of cold records runs the rest on its own task.
const maxAwaitedLoads = 8

// readMode says how a record that is not in memory is read.
type readMode bool

const readBlocking, readInBackground readMode = false, true

// pendingLoad is the background read of an unloaded record. The record is not evicted meanwhile, and nothing writes
// an unloaded record, so the read has its current value if it is still unloaded at the end.
type pendingLoad struct {
	record  *lock.Record
	read    *storage.Read
	waiters []*loadWaiter
}

// loadWaiter is an access or a commit that waits for a pendingLoad. onLoad is nil if it was cancelled.
type loadWaiter struct {
	onLoad func()
	// isFrozen marks an access that waits for a splitDrain instead.
	isFrozen bool
}

type pendingLoads struct {
	queue    container.Queue[*pendingLoad]
	byRecord map[*lock.Record]*pendingLoad
}

func (p *pendingLoads) hasFinishedRead() bool {
	return p.queue.GetLength() > 0 && (*p.queue.Get(0)).read.IsFinished()
}

// loadValue reads an unloaded record from the store. With readInBackground it may leave it unloaded, with a
// pendingLoad. An error ends the lease, so that the record is not served.
func (l *Leader) loadValue(record *lock.Record, mode readMode) {
	if load := l.loads.byRecord[record]; mode == readInBackground && load != nil {
		if len(load.waiters) == 0 && load.read.IsFinished() {
			l.installLoad(load)
		}
		return
	}
	c := &l.cache
	c.keyBuffer = appendStoredKey(c.keyBuffer[:0], record.Key)
	value, read, err := l.replica.store.readValue(c.keyBuffer, mode)
	if read != nil {
		load := &pendingLoad{record: record, read: read}
		l.loads.queue.Push(load)
		l.loads.byRecord[record] = load
		return
	}
	if err != nil {
		l.reportFailure(fmt.Errorf("read record %q: %w", record.Key.Name, err))
	}
	l.setLoadedValue(record, value)
}

func (l *Leader) setLoadedValue(record *lock.Record, value protocol.Value) {
	record.Value, record.IsUnloaded = value, false
	l.cache.byteCount += len(value.Bytes)
	l.stepBytes += len(value.Bytes)
}

// advanceLoads installs the finished reads and repeats their accesses in the order of arrival, within the budget.
func (l *Leader) advanceLoads() {
	for l.loads.hasFinishedRead() && l.table.Budget.CanAfford(1) {
		load := l.loads.queue.Pop()
		delete(l.loads.byRecord, load.record)
		if load.record.IsUnloaded {
			l.installLoad(load)
		}
		l.table.Budget.Spend(1 + len(load.waiters) + len(load.record.Value.Bytes)/lock.BytesPerUnit)
		for _, waiter := range load.waiters {
			if waiter.onLoad != nil {
				waiter.onLoad()
			}
		}
	}
}

func (l *Leader) installLoad(load *pendingLoad) {
	value, err := decodeStoredValue(load.read.Key, load.read.Value)
	if err != nil || load.read.Err != nil {
		// Only a blocking read reports damage to the replica's group.
		l.loadValue(load.record, readBlocking)
		return
	}
	l.setLoadedValue(load.record, value)
	if key := load.record.Key; value.Kind == protocol.ValueAbsent {
		l.cache.beginProbation(l.cache.findReference(key, hashKey(key)), l.env.Clock.GetNow())
	}
}

// GetReadForTask follows a Try that returned false. If its result is not nil, the caller may run that without the
// executor's mutex and repeat Try, instead of calling Wait.
func (r *ActivityRegistration) GetReadForTask(access *lock.Access) *storage.Read {
	if !access.Record.IsUnloaded || r.awaitedLoadCount < maxAwaitedLoads {
		return nil
	}
	if load := r.leader.loads.byRecord[access.Record]; len(load.waiters) == 0 {
		return load.read
	}
	return nil
}

// waitForLoad calls onLoad in the step that ends the pendingLoad of record.
func (l *Leader) waitForLoad(record *lock.Record, onLoad func()) *loadWaiter {
	load, waiter := l.loads.byRecord[record], &loadWaiter{onLoad: onLoad}
	load.waiters = append(load.waiters, waiter)
	return waiter
}

func (r *ActivityRegistration) repeatAccess(wait *Wait, timestamp clock.Timestamp) {
	wait.load = nil
	if r.transaction != nil {
		wait.Err = r.transaction.CheckWaiter(&wait.Access)
	}
	if wait.Err == nil && !r.leader.ownsKey(wait.Operation.Key) {
		wait.Err = ErrMoved
	}
	isFinished := wait.Err != nil || r.executeAccess(&wait.Access, timestamp)
	if isFinished {
		wait.OnFinish()
		return
	}
	if r.transaction != nil {
		r.leader.observeAccess(&wait.Access, false)
	}
	r.Wait(wait, timestamp)
}

// IsLoading reports whether the operation waits for the store.
func (w *Wait) IsLoading() bool { return w.load != nil }
