package activity

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxStaleCandidates bounds the records without the term that one page of an index reads, so that a page ends within its deadline.
const maxStaleCandidates = 2048

// ReadPage executes query at the hosting shard. After protocol.ErrNotInPlace the caller repeats it in a call to that shard.
func (a *Activity) ReadPage(query *protocol.Query) (protocol.Page, error) {
	read := a.readRange
	if query.Index != "" {
		read = a.readIndex
	}
	page, err := read(query)
	if err == nil {
		err = a.runQueryStep(func() *txerror.Error { return nil })
	}
	if err != nil {
		return protocol.Page{}, err
	}
	return page, nil
}

// runQueryStep runs step under the mutex, between two fence checks.
func (a *Activity) runQueryStep(step func() *txerror.Error) *txerror.Error {
	t := a.tree
	t.runtime.mutex.Lock()
	defer t.runtime.unlockEngine()
	if err := a.checkFence(); err != nil {
		return err
	}
	isInPlace := t.root == nil && !t.registration.IsRemote()
	if isInPlace && t.isSerial() {
		isInPlace = a.tryLockSerial()
	}
	if !isInPlace {
		return protocol.ErrNotInPlace
	}
	t.hasAccessed = true
	err := step()
	// A failed read ends the lease.
	return cmp.Or(a.checkFence(), err)
}

func (a *Activity) readRecord(key protocol.Key, query *protocol.Query) (protocol.Value, *txerror.Error) {
	value, err := a.Access(a.GetContext(), a.tree.shard, protocol.Operation{Kind: protocol.OperationGet, Key: key, NoWait: query.NoWait})
	return value, txerror.Convert(err)
}

func (a *Activity) readRange(query *protocol.Query) (protocol.Page, *txerror.Error) {
	read := a.tree.registration.BeginRangeRead(query, a.path, a.tree.age)
	for !read.IsFinished() {
		var blocked *protocol.Key
		err := a.runQueryStep(func() (err *txerror.Error) {
			blocked, err = read.Step()
			return err
		})
		read.Load()
		if err == nil && blocked != nil {
			var value protocol.Value
			value, err = a.readRecord(*blocked, query)
			read.AddValue(*blocked, value)
		}
		if err != nil {
			return protocol.Page{}, err
		}
	}
	return read.Page, nil
}

func (a *Activity) readIndex(query *protocol.Query) (protocol.Page, *txerror.Error) {
	if !a.IsSnapshot() {
		return protocol.Page{}, txerror.New(txerror.InvalidArgument, "a read of index %q needs a snapshot transaction", query.Index)
	}
	var read *shard.IndexRead
	err := a.runQueryStep(func() (err *txerror.Error) {
		read, err = a.tree.registration.BeginIndexRead(query, a.tree.age)
		return err
	})
	if err != nil {
		return protocol.Page{}, err
	}
	defer read.Close()
	for !read.IsFinished() {
		var blocked *protocol.Key
		err = a.runQueryStep(func() (err *txerror.Error) {
			blocked, err = read.Step()
			return err
		})
		read.ExtractTerms()
		if err == nil && blocked != nil {
			_, err = a.readRecord(*blocked, query)
		}
		if err != nil {
			return protocol.Page{}, err
		}
	}
	return a.readCandidates(read, query)
}

func (a *Activity) readCandidates(read *shard.IndexRead, query *protocol.Query) (page protocol.Page, _ *txerror.Error) {
	staleCount := 0
	for key, err := range read.IterateCandidates() {
		record := protocol.Record{Key: key}
		if err == nil {
			record.Value, err = a.readRecord(key, query)
		}
		hasTerm := false
		if err == nil {
			hasTerm, err = read.HasTerm(record)
		}
		switch {
		case err != nil:
			return protocol.Page{}, err
		case hasTerm:
			page.AddRecord(query, record)
		default:
			staleCount++
			page.Last, page.HasMore = key, staleCount == maxStaleCandidates
		}
		if page.HasMore {
			return page, nil
		}
	}
	if end, exists := read.GetScanEnd(); exists {
		page.Last, page.HasMore = end, true
	}
	return page, nil
}
