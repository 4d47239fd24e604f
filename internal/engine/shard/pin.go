package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxViews and maxViewBytes bound the views of one shard. A single view may exceed maxViewBytes,
	// because the write sets and the versions that it copies have bounds of their own.
	maxViews     = 256
	maxViewBytes = 256 << 20
	// overlayEntryBytes is the memory of an overlay's entry, apart from its key and value.
	overlayEntryBytes = 80
	viewRetryAfter    = 100 * time.Millisecond

	// A unit of the budget of Pin.Step examines one cache slot or copies bytesPerUnit of a write set.
	// To capture a record costs captureUnits.
	bytesPerUnit = 64
	captureUnits = 8
)

type pinPhase uint8

const (
	pinFirstSweep pinPhase = iota
	pinCopy
	pinSecondSweep
	pinFinished
)

// Pin builds a View in bounded steps, between which the leader goes on committing. For the timestamp T:
//
//  1. The first sweep of the cache waits for each prepared writer that may commit at or below T. Every
//     locked record is cached, also one that does not exist yet. The sweep captures the value at T of
//     each record that has a later version or an unapplied write. For any other record, the replica's
//     store then has every commit up to T.
//  2. The copy opens the checkpoint and copies the write sets over it. They change meanwhile, but only
//     in records that the first sweep captured or that have a version above T.
//  3. The second sweep captures the latter. They are cached for as long as the versions of T are
//     retained, and each step fails if they are not.
//
// Each of the three visits only the keys of the prefix if the leader has them in order, and otherwise all.
type Pin struct {
	view  *View
	phase pinPhase
	// writers is the result of ActivityRegistration.GetWriters.
	writers *ident.GroupSet
	// slot is the next cache slot of a sweep, and blocks has the uncopied blocks of the write sets, newer set first.
	slot   int
	blocks [][]byte
	// With isOrdered, lastKey replaces slot: it is the last key that a sweep has examined. orders may replace blocks,
	// and lastKey is then the last key copied from its first element.
	isOrdered bool
	lastKey   []byte
	orders    []*cellOrder

	// captured and copied pass the work of one Step to Merge.
	captured []protocol.Record
	copied   []byte

	// changes is nil unless the Pin is from BeginChangePin.
	changes *changeCopy

	overlay   writeSet
	byteCount int
}

// BeginPin starts to build a view. It replaces a view with the same token that an earlier attempt, or an earlier run of
// this attempt, has left. A late copy of an earlier attempt has a higher timestamp, and fails. BeginPin also fails unless the
// shard's ownership has epoch.
func (l *Leader) BeginPin(id protocol.ViewID, prefix protocol.Prefix, epoch uint64, idleTimeout time.Duration, writers *ident.GroupSet) (*Pin, *txerror.Error) {
	if epoch != protocol.AnyEpoch {
		if err := l.checkEpoch(epoch); err != nil {
			return nil, err
		}
	}
	if existing := l.findView(id.Token); existing != nil {
		if cmp.Or(cmp.Compare(existing.id.AttemptIndex, id.AttemptIndex), cmp.Compare(existing.id.Timestamp, id.Timestamp)) > 0 {
			return nil, txerror.New(txerror.Aborted, "shard %s has the snapshot of attempt %d at timestamp %d, which follows attempt %d at %d",
				l.getName(), existing.id.AttemptIndex, existing.id.Timestamp, id.AttemptIndex, id.Timestamp)
		}
		existing.Close()
	}
	if viewCount, _ := l.measureViews(prefix); viewCount >= maxViews {
		return nil, l.newViewRefusal("%d open snapshots, and its limit is %d", viewCount, maxViews)
	}
	v := &View{leader: l, id: id, prefix: prefix, idleTimeout: max(idleTimeout, l.env.Policy.Deadline), ownership: *l.getOwnership()}
	l.views = append(l.views, v)
	v.setTimer()
	p := &Pin{view: v, writers: writers}
	// The first byte is the key space.
	if len(prefix) > 1 {
		p.isOrdered = l.requestKeyOrder()
	}
	return p, nil
}

// measureViews sums the views that share their limits with one of prefix. Those of timers have their own, so that
// no client's scans stop the timers.
func (l *Leader) measureViews(prefix protocol.Prefix) (viewCount, byteCount int) {
	selectsTimers := func(p protocol.Prefix) bool { return p != "" && protocol.Space(p[0]) == protocol.SpaceTimer }
	for _, v := range l.views {
		if selectsTimers(v.prefix) == selectsTimers(prefix) {
			viewCount, byteCount = viewCount+1, byteCount+v.byteCount
		}
	}
	return viewCount, byteCount
}

func (l *Leader) newViewRefusal(format string, arguments ...any) *txerror.Error {
	err := txerror.New(txerror.Overloaded, "shard %s has %s", l.getName(), fmt.Sprintf(format, arguments...))
	err.RetryAfter = viewRetryAfter
	return err
}

// IsFinished reports whether RenewView returns the view.
func (p *Pin) IsFinished() bool { return p.view.getOverlay != nil }

// Abort closes the view.
func (p *Pin) Abort() { p.view.Close() }

// Step does about budget units of work, and Merge must follow. If undecided is not nil, the caller first
// waits for a snapshot read of that key. After an error the caller calls Abort.
func (p *Pin) Step(budget int) (undecided *protocol.Key, err *txerror.Error) {
	if err := p.checkView(); err != nil {
		return nil, err
	}
	switch p.phase {
	case pinFirstSweep, pinSecondSweep:
		undecided, isComplete := p.sweepCache(budget)
		if !isComplete {
			return undecided, nil
		}
		p.phase, p.slot, p.lastKey = p.phase+1, 0, nil
		if p.phase == pinCopy && p.changes != nil {
			return nil, p.copyChangeLog()
		} else if p.phase == pinCopy {
			return nil, p.openStore()
		}
	case pinCopy:
		for len(p.blocks) > 0 && len(p.copied) < budget*bytesPerUnit {
			p.copied, p.blocks = append(p.copied, p.blocks[0]...), p.blocks[1:]
		}
		p.copyOrderedCells(budget)
		if len(p.blocks)+len(p.orders) == 0 {
			p.phase = pinSecondSweep
		}
	default:
		overlay := p.overlay
		p.view.getOverlay = sync.OnceValue(func() []storage.Write {
			return slices.SortedFunc(overlay.iterateWrites(), func(left, right storage.Write) int { return bytes.Compare(left.Key, right.Key) })
		})
		if p.changes != nil {
			p.finishChangeView()
		}
		p.view.setTimer()
	}
	return nil, nil
}

func (p *Pin) checkView() *txerror.Error {
	v, l := p.view, p.view.leader
	if v.isClosed {
		return txerror.New(txerror.Aborted, "shard %s closed the snapshot at timestamp %d before it was complete", l.getName(), v.id.Timestamp)
	}
	if l.isFailed {
		// The cache may have a record whose read failed.
		return txerror.New(txerror.Unavailable, "shard %s cannot read its store", l.getName())
	}
	v.byteCount = p.byteCount
	_, totalBytes := l.measureViews(v.prefix)
	if totalBytes > maxViewBytes && totalBytes > v.byteCount {
		return l.newViewRefusal("%d bytes in open snapshots, and its limit is %d", totalBytes, maxViewBytes)
	}
	return cmp.Or(l.checkEpoch(v.ownership.Epoch), l.checkTimestamp(v.id.Timestamp))
}

// iterateRecords yields the records that the current sweep has yet to examine. A sweep resumes at the one at which it breaks.
func (p *Pin) iterateRecords(yield func(*lock.Record) bool) {
	l, prefix := p.view.leader, p.view.prefix
	if p.changes != nil && p.phase == pinSecondSweep {
		p.iterateLaterRecords(yield)
		return
	}
	if !p.isOrdered {
		for l.GetCachedRecord(p.slot) != nil && yield(l.GetCachedRecord(p.slot)) {
			p.slot++
		}
		return
	}
	start := p.getResumeKey()
	lower := btreemap.GE(protocol.Key{Space: protocol.Space(start[0]), Name: string(start[1:])})
	for key, record := range l.cache.order.records.Ascend(lower, btreemap.Max[protocol.Key]()) {
		if !prefix.Matches(key) || !yield(record) {
			return
		}
		p.lastKey = appendStoredKey(p.lastKey[:0], key)
	}
}

// getResumeKey returns the lowest stored key of the prefix that is above lastKey.
func (p *Pin) getResumeKey() []byte {
	if p.lastKey == nil {
		return []byte(p.view.prefix)
	}
	return append(slices.Clone(p.lastKey), 0)
}

func (p *Pin) copyOrderedCells(budget int) {
	prefix := []byte(p.view.prefix)
	for ; len(p.orders) > 0; p.orders, p.lastKey = p.orders[1:], nil {
		for key, c := range p.orders[0].cells.Ascend(btreemap.GE(p.getResumeKey()), btreemap.Max[[]byte]()) {
			if !bytes.HasPrefix(key, prefix) {
				break
			}
			if budget <= 0 {
				return
			}
			p.copied, p.lastKey = append(p.copied, c...), append(p.lastKey[:0], key...)
			budget -= 1 + len(c)/bytesPerUnit
		}
	}
}

// sweepCache stops at a record with an undecided writer or whose value it must load, and returns its key.
func (p *Pin) sweepCache(budget int) (undecided *protocol.Key, isComplete bool) {
	l, timestamp := p.view.leader, p.view.id.Timestamp
	for record := range p.iterateRecords {
		if budget <= 0 {
			return nil, false
		}
		budget--
		isChanged := !l.batcher.IsApplied(record.LastBatch) || l.versions.hasVersionAbove(record, timestamp)
		if (!isChanged && !record.IsLocked()) || !p.view.prefix.Matches(record.Key) || !l.ownsKey(record.Key) {
			continue
		}
		_, hasSlotWriter := l.findSlotWriter(record, timestamp)
		if hasSlotWriter || l.findUndecidedWriter(record, timestamp) != nil {
			return new(record.CopyKey()), false
		}
		if p.writers != nil {
			l.addPreparedCoordinators(record, p.writers)
		}
		if isChanged && record.IsUnloaded {
			// Its versions are from a handover.
			l.loadValue(record, readInBackground)
		}
		if isChanged && record.IsUnloaded {
			return new(record.CopyKey()), false
		}
		if isChanged {
			value := l.versions.readVersion(record, timestamp, p.writers)
			p.captured = append(p.captured, protocol.Record{Key: record.CopyKey(), Value: value})
			budget -= captureUnits
		}
	}
	return nil, true
}

func (p *Pin) openStore() *txerror.Error {
	v, store := p.view, &p.view.leader.replica.store
	checkpoint, err := store.checkpointed.NewIterator(getPrefixRange(v.prefix))
	if err != nil {
		return v.leader.reportReadFailure(err)
	}
	// A block is not reused while a view exists, so it stays readable after its checkpoint has ended.
	isOrdered := p.isOrdered && store.extendOrders()
	if isOrdered {
		p.orders = []*cellOrder{store.dirty.order, store.flushing.order}
	} else {
		p.blocks = slices.Concat(store.dirty.blocks, store.flushing.blocks)
	}
	v.checkpoint = checkpoint
	return nil
}

func getPrefixRange(prefix protocol.Prefix) storage.KeyRange {
	if prefix == "" {
		return storage.KeyRange{Upper: []byte{storage.DerivedKeyTag}}
	}
	return getStoredRange(protocol.NewPrefixRange(decodeStoredKey([]byte(prefix))))
}

// Merge adds the result of the last Step to the overlay. It needs no mutex.
func (p *Pin) Merge() {
	var key []byte
	var value wire.Writer
	for _, record := range p.captured {
		if value.Data = value.Data[:0]; record.Value.Kind != protocol.ValueAbsent {
			protocol.PutValue(&value, record.Value)
		}
		key = appendStoredKey(key[:0], record.Key)
		p.putOverlay(&write{key: key, value: value.Data, hash: hashStoredKey(key)})
	}
	prefix := []byte(p.view.prefix)
	for c := range iterateCells(p.copied) {
		if !bytes.HasPrefix(c.getKey(), prefix) {
			continue
		}
		// A captured value, and one of the newer write set, take precedence.
		if hash := hashStoredKey(c.getKey()); p.overlay.findReference(c.getKey(), hash) == 0 {
			p.putOverlay(&write{key: c.getKey(), value: c.getValue(), hash: hash})
		}
	}
	p.captured, p.copied = p.captured[:0], p.copied[:0]
}

func (p *Pin) putOverlay(w *write) {
	p.overlay.putWrite(w)
	p.byteCount += overlayEntryBytes + len(w.key) + len(w.value)
}
