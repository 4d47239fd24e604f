package shard

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxLayerKeys bounds the keys that one step of a RangeRead takes from each layer.
const maxLayerKeys = 512

// RangeRead reads one page of a key range in bounded steps.
//
// A step merges a part of the range from four layers: the cache, the two write sets and the checkpoint. Outside a snapshot
// it locks that part before it ends, so no write comes between. It stops before a record whose read must wait. The caller
// reads that record by an ordinary operation, so a range lock itself never waits.
type RangeRead struct {
	// Page is the result once IsFinished.
	Page protocol.Page

	registration *ActivityRegistration
	query        *protocol.Query
	path         ident.Path
	timestamp    clock.Timestamp
	remaining    protocol.KeyRange
	// layerKeyCount is the number of keys that a step takes from each layer. It grows, because some are of absent records.
	layerKeyCount int

	// stored has the records from remaining.Start to storedEnd in the checkpoint with the number checkpointCount.
	stored          []layerEntry
	storedEnd       protocol.Key
	checkpointCount uint64
	// checkpoint is open between a Step and the next Load, which sets loadErr.
	checkpoint storage.Iterator
	loadErr    error
}

// layerEntry is what one layer has for a key: a cached record, or else a stored value, which is nil for a deletion.
type layerEntry struct {
	key    protocol.Key
	cached *lock.Record
	stored []byte
}

func decodeStoredKey(key []byte) protocol.Key {
	return protocol.Key{Space: protocol.Space(key[0]), Name: string(key[1:])}
}

// BeginRangeRead starts query for the activity at path. timestamp is that of a snapshot transaction.
func (r *ActivityRegistration) BeginRangeRead(query *protocol.Query, path ident.Path, timestamp clock.Timestamp) *RangeRead {
	read := &RangeRead{registration: r, query: query, path: path, timestamp: timestamp, remaining: query.Range,
		layerKeyCount: min(query.Limit, maxLayerKeys)}
	if query.After.Name != "" {
		read.remaining = query.Range.Intersect(protocol.KeyRange{Start: query.After.GetSuccessor(), End: query.Range.End})
	}
	return read
}

// IsFinished reports whether Page is complete.
func (r *RangeRead) IsFinished() bool { return r.Page.HasMore || r.remaining.IsEmpty() }

// Step does a bounded amount of work, and Load must follow. If blocked is not nil, the caller then reads
// that key and calls AddValue.
func (r *RangeRead) Step() (blocked *protocol.Key, err *txerror.Error) {
	l := r.registration.leader
	store := &l.replica.store
	if r.loadErr != nil {
		return nil, l.reportReadFailure(r.loadErr)
	}
	if err := l.checkEpoch(r.query.Epoch); err != nil {
		return nil, err
	}
	if r.registration.transaction == nil {
		if err := l.checkTimestamp(r.timestamp); err != nil {
			return nil, err
		}
	}
	isOrdered := l.requestKeyOrder() && store.extendOrders()
	switch {
	case !isOrdered:
		return nil, nil
	case r.checkpointCount != store.checkpointCount || protocol.CompareKeys(r.remaining.Start, r.storedEnd) >= 0:
		r.checkpointCount = store.checkpointCount
		r.checkpoint, r.loadErr = store.checkpointed.NewIterator(getStoredRange(r.remaining))
		return nil, nil
	default:
		return r.readPart()
	}
}

func getStoredRange(keyRange protocol.KeyRange) storage.KeyRange {
	return storage.KeyRange{Lower: appendStoredKey(nil, keyRange.Start), Upper: appendStoredKey(nil, keyRange.End)}
}

// Load reads from the disk what the next Step needs. The caller must not hold an executor's mutex.
func (r *RangeRead) Load() {
	if r.checkpoint == nil {
		return
	}
	r.stored, r.storedEnd = nil, r.remaining.End
	byteCount := 0
	for key, value, exists := r.checkpoint.Next(); exists; key, value, exists = r.checkpoint.Next() {
		if len(r.stored) >= r.layerKeyCount || byteCount >= r.query.MaxBytes {
			r.storedEnd = decodeStoredKey(key)
			break
		}
		r.stored = append(r.stored, layerEntry{key: decodeStoredKey(key), stored: bytes.Clone(value)})
		byteCount += len(value)
	}
	r.checkpoint, r.loadErr = nil, r.checkpoint.Close()
	if errors.Is(r.loadErr, storage.ErrInterrupted) {
		// The checkpoint may be intact, so the next Step opens it again.
		r.stored, r.storedEnd, r.loadErr = nil, r.remaining.Start, nil
	}
}

// AddValue continues the read after key, which has value.
func (r *RangeRead) AddValue(key protocol.Key, value protocol.Value) {
	r.remaining.Start = key.GetSuccessor()
	if value.Kind != protocol.ValueAbsent {
		// The name of a cached record is valid only until its eviction.
		key.Name = strings.TrimSuffix(r.remaining.Start.Name, "\x00")
		r.Page.AddRecord(r.query, protocol.Record{Key: key, Value: value})
	}
}

func (r *RangeRead) readPart() (blocked *protocol.Key, err *txerror.Error) {
	start := r.remaining.Start
	entries, end := r.mergeLayers()
	for _, entry := range entries {
		if !r.registration.leader.ownsKey(entry.key) {
			continue
		}
		access := lock.Access{Path: r.path, Record: entry.cached,
			Operation: protocol.Operation{Kind: protocol.OperationGet, Key: entry.key, NoWait: r.query.NoWait}}
		isFinished := r.readEntry(&entry, &access)
		if access.Err != nil && access.Transaction != nil {
			r.registration.leader.table.ClaimRange(&access, r.query.Range)
		}
		if !isFinished || access.Err != nil {
			end = protocol.Key{Space: entry.key.Space, Name: strings.Clone(entry.key.Name)}
			blocked = &end
			break
		}
		r.AddValue(entry.key, access.Value)
		if r.Page.HasMore {
			end = r.remaining.Start
			break
		}
	}
	r.remaining.Start, r.layerKeyCount = end, min(2*r.layerKeyCount, maxLayerKeys)
	return blocked, r.lockRange(protocol.KeyRange{Start: start, End: end})
}

// mergeLayers returns the newest entry of each key from remaining.Start to end, in order.
func (r *RangeRead) mergeLayers() (entries []layerEntry, end protocol.Key) {
	l, part := r.registration.leader, protocol.KeyRange{Start: r.remaining.Start, End: r.storedEnd}
	for key, record := range l.cache.order.records.Ascend(btreemap.GE(part.Start), btreemap.LT(part.End)) {
		if len(entries) == r.layerKeyCount {
			part.End = record.CopyKey()
			break
		}
		entries = append(entries, layerEntry{key: key, cached: record})
	}
	for _, set := range [...]*writeSet{&l.replica.store.dirty, &l.replica.store.flushing} {
		bounds, maxLength := getStoredRange(part), len(entries)+r.layerKeyCount
		for key, c := range set.order.cells.Ascend(btreemap.GE(bounds.Lower), btreemap.LT(bounds.Upper)) {
			if len(entries) == maxLength {
				part.End = decodeStoredKey(key)
				break
			}
			entries = append(entries, layerEntry{key: decodeStoredKey(key), stored: c.getValue()})
		}
	}
	entries = slices.DeleteFunc(append(entries, r.stored...), func(entry layerEntry) bool { return !part.Contains(entry.key) })
	slices.SortStableFunc(entries, func(left, right layerEntry) int { return protocol.CompareKeys(left.key, right.key) })
	return slices.CompactFunc(entries, func(left, right layerEntry) bool { return left.key == right.key }), part.End
}

// readEntry sets the result of access, unless it must wait.
func (r *RangeRead) readEntry(entry *layerEntry, access *lock.Access) (isFinished bool) {
	l, record := r.registration.leader, entry.cached
	if record == nil {
		value, err := decodeStoredValue([]byte(entry.key.Name), bytes.Clone(entry.stored))
		access.Value = value
		if err != nil {
			access.Err = l.reportReadFailure(err)
		}
		return true
	}
	if record.IsUnloaded {
		l.loadValue(record, readInBackground)
	}
	if record.IsUnloaded {
		return false
	}
	if r.registration.transaction == nil || record.MayBlockRead() {
		return r.registration.executeAccess(access, r.timestamp)
	}
	access.Value = record.Value
	return true
}

func (r *RangeRead) lockRange(keyRange protocol.KeyRange) *txerror.Error {
	if r.registration.transaction == nil || keyRange.IsEmpty() {
		return nil
	}
	key := lock.NewRangeKey(keyRange)
	access := lock.Access{Path: r.path, Record: r.registration.leader.loadRecord(key),
		Operation: protocol.Operation{Kind: protocol.OperationGet, Key: key}}
	// Nothing writes that record, so only a limit can refuse its lock.
	r.registration.executeAccess(&access, 0)
	return access.Err
}
