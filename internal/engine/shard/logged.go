package shard

import (
	"bytes"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/txmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// typicalLocksOverhead estimates the size of a recordLocks without its header and changes, and of its recordBase.
const typicalLocksOverhead = 20

const maxAppendedBytes = 64 << 10

// maxCopiedBytes is the length above which a checkpoint refers to changes, so that its start does not copy a large transaction.
const maxCopiedBytes = 8 << 10

// loggedTransaction is a transaction's locks as a follower keeps them. They may alias the last checkpoint.
type loggedTransaction struct {
	header, changes []byte
	// earlierChanges precedes changes. It is nil unless those have outgrown maxAppendedBytes.
	earlierChanges *[][]byte
	// base is the recordBase of header.
	base coarseTime
}

// appendChanges copies only short changes, because a large transaction would be copied again at each growth.
func (t *loggedTransaction) appendChanges(changes []byte) {
	switch {
	case len(t.changes) == 0:
		t.changes = changes
	case len(t.changes)+len(changes) <= maxAppendedBytes:
		t.changes = append(t.changes, changes...)
	default:
		t.earlierChanges, t.changes = new(append(t.getEarlierChanges(), t.changes)), changes
	}
}

func (t *loggedTransaction) getEarlierChanges() [][]byte {
	if t.earlierChanges == nil {
		return nil
	}
	return *t.earlierChanges
}

// lockRun is consecutive recordLocks of one block. Their fields are byteCount bytes of deferredFields.
type lockRun struct {
	block     ident.TransactionID
	mask      uint64
	reading   clock.Timestamp
	base      coarseTime
	byteCount int
}

// lockBlock describes 64 consecutive transactions while they have deferred runs.
type lockBlock struct {
	// ended has the transactions whose deferred records are all followed by a recordEnd.
	ended    uint64
	runCount int
}

func getBlock(id ident.TransactionID) (block ident.TransactionID, mask uint64) {
	return ident.TransactionID{Coordinator: id.Coordinator, Term: id.Term, Sequence: id.Sequence/64 + 1}, 1 << (id.Sequence % 64)
}

// loggedTransactions is a replica's copy of the locks in the log.
//
// Only a checkpoint or an election reads it, and most transactions end within a round trip. So a
// recordLocks is deferred, a recordEnd sets a bit, and a record whose bit is set is never applied.
type loggedTransactions struct {
	applied        txmap.Map[loggedTransaction]
	deferred       container.Queue[lockRun]
	deferredFields container.ByteQueue
	blocks         txmap.Map[lockBlock]
	// isRunOpen reports that the previous record of the entry was a recordLocks. The caller clears it.
	isRunOpen bool
	// base is the last recordBase. The caller sets it.
	base coarseTime
}

// deferLocks copies the fields of a valid recordLocks of id, in an entry with the given clock reading.
func (l *loggedTransactions) deferLocks(id ident.TransactionID, fields []byte, reading clock.Timestamp) {
	blockID, mask := getBlock(id)
	block := l.blocks.Insert(blockID)
	if block.ended&mask != 0 {
		// The transaction lost all its locks and has new ones.
		l.applyDeferred(clock.Never)
		block, l.isRunOpen = l.blocks.Insert(blockID), false
	}
	isContiguous := l.deferredFields.Push(fields)
	if !l.isRunOpen || !isContiguous || l.deferred.Get(l.deferred.GetLength()-1).block != blockID {
		l.deferred.Push(lockRun{block: blockID, reading: reading, base: l.base})
		block.runCount++
	}
	run := l.deferred.Get(l.deferred.GetLength() - 1)
	run.mask, run.byteCount, l.isRunOpen = run.mask|mask, run.byteCount+len(fields), true
}

func (l *loggedTransactions) applyEnd(id ident.TransactionID) {
	blockID, mask := getBlock(id)
	if block := l.blocks.Find(blockID); block != nil {
		block.ended |= mask
	}
	l.applied.Delete(id)
}

// applyDeferred ends the deferral of the entries with a clock reading up to horizon.
func (l *loggedTransactions) applyDeferred(horizon clock.Timestamp) {
	for l.deferred.GetLength() > 0 && l.deferred.Get(0).reading <= horizon {
		run := l.deferred.Pop()
		block := l.blocks.Find(run.block)
		if run.mask&^block.ended != 0 {
			l.applyRun(&run, block.ended)
		}
		l.deferredFields.Pop(run.byteCount)
		if block.runCount--; block.runCount == 0 {
			l.blocks.Delete(run.block)
		}
	}
}

func (l *loggedTransactions) applyRun(run *lockRun, ended uint64) {
	for r := (wire.Reader{Data: l.deferredFields.Peek(run.byteCount)}); r.HasMore(); {
		id, record := getLocks(&r)
		if _, mask := getBlock(id); ended&mask != 0 {
			continue
		}
		// Changes that no checkpoint copies must not keep a much longer run in memory.
		isMinorPart := len(record.changes) > maxCopiedBytes && 2*len(record.changes) < run.byteCount
		if run.byteCount <= container.MaxRecycledBytes || isMinorPart {
			record.header, record.changes = bytes.Clone(record.header), bytes.Clone(record.changes)
		}
		logged := l.applied.Insert(id)
		logged.header, logged.base = record.header, run.base
		logged.appendChanges(record.changes)
	}
}

// getAll returns every transaction that has locks.
func (l *loggedTransactions) getAll() *txmap.Map[loggedTransaction] {
	l.applyDeferred(clock.Never)
	return &l.applied
}

// putCheckpoint writes the locks of each transaction. The returned parts precede what then remains in w.
func (l *loggedTransactions) putCheckpoint(w *wire.Writer) (parts [][]byte) {
	// Growth by append would allocate five times the size, and the loop would pay for that in garbage collection.
	byteCount := 0
	countBytes := func(header, changes []byte) {
		byteCount += len(header) + typicalLocksOverhead
		if len(changes) <= maxCopiedBytes {
			byteCount += len(changes)
		}
	}
	l.getAll().Visit(func(_ ident.TransactionID, logged *loggedTransaction) {
		countBytes(logged.header, logged.changes)
		for _, changes := range logged.getEarlierChanges() {
			countBytes(logged.header, changes)
		}
	})
	w.Data = slices.Grow(w.Data, byteCount)
	putChanges := func(id ident.TransactionID, header, changes []byte) loggedTransaction {
		if len(changes) <= maxCopiedBytes {
			return copyLocks(w, id, header, changes)
		}
		w.PutByte(recordLocks)
		putLocksPrefix(w, id, header, len(changes))
		parts = append(parts, slices.Clip(w.Data), slices.Clip(changes))
		w.Data = w.Data[len(w.Data):]
		return loggedTransaction{header: bytes.Clone(header), changes: changes}
	}
	l.getAll().Visit(func(id ident.TransactionID, logged *loggedTransaction) {
		putBase(w, logged.base)
		earlier := logged.getEarlierChanges()
		for index := range earlier {
			earlier[index] = putChanges(id, logged.header, earlier[index]).changes
		}
		kept := putChanges(id, logged.header, logged.changes)
		logged.header, logged.changes = kept.header, kept.changes
	})
	return parts
}

// copyLocks writes a recordLocks and returns its copy, with which a long transaction keeps no log entry in memory.
func copyLocks(w *wire.Writer, id ident.TransactionID, header, changes []byte) loggedTransaction {
	w.PutByte(recordLocks)
	start := len(w.Data)
	putLocks(w, id, header, changes)
	_, copied := getLocks(&wire.Reader{Data: w.Data[start:]})
	return copied
}

func getLocks(r *wire.Reader) (ident.TransactionID, loggedTransaction) {
	return protocol.GetTransactionID(r), loggedTransaction{header: r.GetBytes(), changes: r.GetBytes()}
}

func putLocks(w *wire.Writer, id ident.TransactionID, header, changes []byte) {
	putLocksPrefix(w, id, header, len(changes))
	w.Data = append(w.Data, changes...)
}

func putLocksPrefix(w *wire.Writer, id ident.TransactionID, header []byte, changesLength int) {
	protocol.PutTransactionID(w, id)
	w.PutBytes(header)
	w.PutCount(changesLength)
}
