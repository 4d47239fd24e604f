package shard

import (
	"cmp"
	"errors"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/index"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// recordsPerSweepStep bounds the marked records that one step of an IndexRead examines.
	recordsPerSweepStep = 2048
	buildRetryAfter     = 5 * time.Second
)

type indexPhase uint8

const (
	indexFirstSweep indexPhase = iota
	indexOpen
	indexSecondSweep
	indexFinished
)

// IndexRead finds, in bounded steps, a superset of the records that have a term at a snapshot's timestamp T.
//
//  1. The first sweep visits the marked records. It waits for each prepared writer that may commit at or below T, and
//     tests the value at T of each record with a later version or an unapplied write.
//  2. One step opens the checkpoint and takes the terms of the write sets. Those have the value at T of any other
//     record, unless it has changed since the first sweep.
//  3. The second sweep tests the latter.
//
// A step runs no user code. It copies the records, and ExtractTerms follows without the mutex.
type IndexRead struct {
	registration *ActivityRegistration
	shardName    string
	query        *protocol.Query
	timestamp    clock.Timestamp
	index        *index.Index
	reader       *index.Reader
	failure      *index.FailureStatus
	phase        indexPhase
	// ownership is a copy, because IterateCandidates has no mutex.
	ownership ownershipCache
	// nextReference is the position of the current sweep.
	nextReference uint32
	checkpoint    storage.Iterator
	// sweptBatches and cellBatches are the input of ExtractTerms. The latter belong to the write sets.
	sweptBatches, cellBatches []*index.Batch
}

// recordMarks has a bit for each reference of the cache. That of an indexed record is set while the record is active:
// locked, loading, or with a version or a write that the store lacks. Only a sweep clears it.
type recordMarks []uint64

// markRecord precedes anything that can make record active.
func (l *Leader) markRecord(record *lock.Record) {
	if l.publisher != nil {
		l.publisher.marks.setMark(record.Reference)
	}
	if l.env.Indexes.MayCover(record.Key) {
		l.marks.setMark(record.Reference)
	}
}

func (m *recordMarks) setMark(reference uint32) {
	if int(reference/64) >= len(*m) {
		*m = container.Extend(*m, int(reference/64)+1)
	}
	(*m)[reference/64] |= 1 << (reference % 64)
}

func (m recordMarks) clearMark(reference uint32) { m[reference/64] &^= 1 << (reference % 64) }

// findMark returns the lowest marked reference that is at least first, or 0.
func (m recordMarks) findMark(first uint32) uint32 {
	for mask, word := ^uint64(0)<<(first%64), int(first/64); word < len(m); mask, word = ^uint64(0), word+1 {
		if m[word]&mask != 0 {
			return uint32(64*word + bits.TrailingZeros64(m[word]&mask))
		}
	}
	return 0
}

func (l *Leader) isActive(record *lock.Record) bool {
	if record.IsLocked() || l.versions.isRetained(record.LastVersion) || !l.batcher.IsApplied(record.LastBatch) {
		return true
	}
	return l.loads.byRecord[record] != nil
}

func (l *Leader) checkMarks() {
	for slot := 0; l.GetCachedRecord(slot) != nil; slot++ {
		if record := l.GetCachedRecord(slot); l.env.Indexes.MayCover(record.Key) && l.isActive(record) {
			invariant.Check(l.marks.findMark(record.Reference) == record.Reference, "each active record of an index is marked")
		}
	}
}

// cellTerms has the terms of a writeSet's cells up to a cursor, except for those in pending.
type cellTerms struct {
	*index.Builder
	cursor  cellCursor
	pending []*index.Batch
}

// extendTerms appends the pending batches to batches.
func (s *writeSet) extendTerms(indexes *index.Set, batches *[]*index.Batch) (isComplete bool) {
	if s.terms == nil {
		s.terms = &cellTerms{Builder: indexes.NewBuilder()}
	}
	terms, next := s.terms, indexes.NewReadBatch()
	terms.pending = slices.DeleteFunc(terms.pending, func(batch *index.Batch) bool {
		isFinished := batch.IsFinished()
		if isFinished {
			terms.AddBatch(batch)
		}
		return isFinished
	})
	isComplete = s.visitNextCells(&terms.cursor, func(c cell) {
		if terms.Covers(c.getKey()) {
			next.AddRecord(c.getKey(), c.getValue())
		}
	}, next.IsFull)
	if !next.IsEmpty() {
		terms.pending = append(terms.pending, next)
	}
	*batches = append(*batches, terms.pending...)
	return isComplete
}

// mayOverwriteCell is false if extendTerms would miss the new value of key.
func (s *writeSet) mayOverwriteCell(key []byte) bool { return s.terms == nil || !s.terms.Covers(key) }

// BeginIndexRead starts query in a snapshot transaction. The caller calls Close.
func (r *ActivityRegistration) BeginIndexRead(query *protocol.Query, timestamp clock.Timestamp) (*IndexRead, *txerror.Error) {
	l := r.leader
	found := l.env.Indexes.FindIndex(query.Index)
	if found == nil {
		return nil, protocol.NewUnknownIndexError(query.Index, l.env.Topology.GetNode(l.env.Self).Name)
	}
	if err := l.checkEpoch(query.Epoch); err != nil {
		return nil, err
	}
	if invariant.IsExhaustive {
		l.checkMarks()
	}
	return &IndexRead{registration: r, shardName: l.getName(), query: query, timestamp: timestamp, index: found, reader: found.NewReader(query),
		failure: &l.replica.indexFailure, ownership: *l.getOwnership()}, nil
}

// IsFinished reports whether IterateCandidates may follow.
func (r *IndexRead) IsFinished() bool { return r.phase == indexFinished }

// Step does a bounded amount of work. If blocked is not nil, the caller then waits for a read of that key.
func (r *IndexRead) Step() (blocked *protocol.Key, err *txerror.Error) {
	l := r.registration.leader
	if err := cmp.Or(l.checkEpoch(r.query.Epoch), l.checkTimestamp(r.timestamp)); err != nil {
		return nil, err
	}
	if r.phase != indexOpen {
		return r.sweepMarks()
	}
	store := &l.replica.store
	r.cellBatches = nil
	isComplete := store.dirty.extendTerms(&l.env.Indexes, &r.cellBatches) && store.flushing.extendTerms(&l.env.Indexes, &r.cellBatches)
	if !isComplete {
		return nil, nil
	}
	r.reader.AddSegments(store.dirty.terms.Builder)
	r.reader.AddSegments(store.flushing.terms.Builder)
	checkpoint, openErr := store.checkpointed.NewIterator(storage.KeyRange{})
	if openErr != nil {
		return nil, l.reportReadFailure(openErr)
	}
	r.checkpoint, r.phase = checkpoint, indexSecondSweep
	return nil, nil
}

func (r *IndexRead) selectsKey(key protocol.Key) bool {
	return key.Space.BelongsToSite() != r.query.IsGlobal && r.index.Covers(key) && r.ownership.ownsKey(key)
}

func (r *IndexRead) sweepMarks() (blocked *protocol.Key, err *txerror.Error) {
	l := r.registration.leader
	batch := l.env.Indexes.NewReadBatch()
	r.sweptBatches = append(r.sweptBatches, batch)
	for count := 0; count < recordsPerSweepStep && !batch.IsFull(); count++ {
		reference := l.marks.findMark(r.nextReference)
		if reference == 0 {
			r.phase, r.nextReference = r.phase+1, 0
			break
		}
		record := &l.cache.getRecord(reference).Record
		if !l.isActive(record) {
			l.marks.clearMark(reference)
		}
		isChanged := !l.batcher.IsApplied(record.LastBatch) || l.versions.hasVersionAbove(record, r.timestamp)
		if (isChanged || record.IsLocked()) && r.selectsKey(record.Key) {
			access := lock.Access{Record: record, Operation: protocol.Operation{Kind: protocol.OperationGet, Key: record.Key}}
			isFinished := !record.IsUnloaded && r.registration.executeAccess(&access, r.timestamp)
			if !isFinished || access.Err != nil {
				return new(record.CopyKey()), access.Err
			}
			batch.AddDecodedRecord(protocol.Record{Key: record.Key, Value: access.Value})
		}
		r.nextReference = reference + 1
	}
	return nil, nil
}

// ExtractTerms runs the user code for the records of the steps so far. The caller must not hold an executor's mutex.
func (r *IndexRead) ExtractTerms() {
	for _, batch := range r.cellBatches {
		batch.ExtractTerms()
		// Before the checkpoint is open, a later step finds these terms in their write set.
		if r.checkpoint != nil {
			r.reader.AddBatch(batch)
		}
	}
	for _, batch := range r.sweptBatches {
		batch.ExtractTerms()
		r.reader.AddBatch(batch)
	}
	r.sweptBatches, r.cellBatches = nil, nil
}

// IterateCandidates yields the keys after query.After that may have the term, in the query's order. An error is
// the last element. The caller must not hold an executor's mutex.
func (r *IndexRead) IterateCandidates() iter.Seq2[protocol.Key, *txerror.Error] {
	return func(yield func(protocol.Key, *txerror.Error) bool) {
		r.ExtractTerms()
		for key, err := range r.reader.IterateCandidates(r.checkpoint) {
			if err != nil {
				yield(key, r.convertError(err))
				return
			}
			if r.selectsKey(key) && !yield(key, nil) {
				return
			}
		}
	}
}

// GetScanEnd returns the key at which IterateCandidates has ended for lack of budget. Candidates may follow it.
func (r *IndexRead) GetScanEnd() (end protocol.Key, exists bool) { return r.reader.GetScanEnd() }

func (r *IndexRead) convertError(err error) *txerror.Error {
	failure := txerror.New(txerror.Unavailable, "shard %s cannot read index %q: %v", r.shardName, r.query.Index, err)
	if errors.Is(err, index.ErrBuilding) {
		failure.Reason, failure.RetryAfter = protocol.ReasonIndexBuilding, buildRetryAfter
	}
	return failure
}

// HasTerm reports whether a candidate is a result. It runs user code, and needs no mutex.
func (r *IndexRead) HasTerm(record protocol.Record) (bool, *txerror.Error) {
	hasTerm, err := r.reader.HasTerm(record)
	if err != nil {
		r.failure.SetFailure(err)
		return false, txerror.New(txerror.Internal, "shard %s: %v", r.shardName, err)
	}
	return hasTerm, nil
}

// GetIndexFailure describes a record for which the function of an index fails, or returns "".
func (s *Replica) GetIndexFailure() string { return s.indexFailure.GetDescription() }

// Close releases the checkpoint. IterateCandidates has reported its error. It needs no mutex.
func (r *IndexRead) Close() {
	if r.checkpoint != nil {
		_ = r.checkpoint.Close()
	}
}

// GetIndexStatus returns what the last checkpoint has found of the replica's indexes. It needs no mutex.
func (s *Replica) GetIndexStatus() *index.FailureStatus { return &s.indexFailure }
