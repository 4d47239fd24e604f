package shard

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/txmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// typicalLocksOverhead estimates the size of a recordLocks without its header and changes.
const typicalLocksOverhead = 12

// loggedTransaction is a transaction's locks as a follower keeps them. They alias a log entry or the
// last checkpoint.
type loggedTransaction struct{ header, changes []byte }

// lockRecord is a recordLocks or, with a nil header, a recordEnd.
type lockRecord struct {
	id ident.TransactionID
	loggedTransaction
}

// loggedTransactions is a replica's copy of the locks in the log.
type loggedTransactions struct {
	txmap.Map[loggedTransaction]
	staged []lockRecord
}

// stageRecord adds a lockRecord, which takes effect by the next applyStaged.
func (l *loggedTransactions) stageRecord(id ident.TransactionID, header, changes []byte) {
	l.Prefetch(id)
	l.staged = append(l.staged, lockRecord{})
	record := &l.staged[len(l.staged)-1]
	if record.id, record.header, record.changes = id, header, changes; len(l.staged) == maxStagedRecords {
		l.applyStaged()
	}
}

func (l *loggedTransactions) applyStaged() {
	for index := range l.staged {
		if record := &l.staged[index]; record.header == nil {
			l.Delete(record.id)
		} else if logged := l.Insert(record.id); logged.header == nil {
			*logged = record.loggedTransaction
		} else {
			logged.header, logged.changes = record.header, append(logged.changes, record.changes...)
		}
	}
	l.staged = l.staged[:0]
}

// putCheckpoint writes a recordLocks for each transaction.
func (l *loggedTransactions) putCheckpoint(w *wire.Writer) {
	// Growth by append would allocate five times the size, and the loop would pay for that in garbage collection.
	byteCount := 0
	l.Visit(func(_ ident.TransactionID, logged *loggedTransaction) {
		byteCount += len(logged.header) + len(logged.changes) + typicalLocksOverhead
	})
	w.Data = slices.Grow(w.Data, byteCount)
	l.Visit(func(id ident.TransactionID, logged *loggedTransaction) {
		w.PutByte(recordLocks)
		start := len(w.Data)
		putLocks(w, id, logged.header, logged.changes)
		// A long transaction would otherwise keep its whole log entry in memory.
		r := wire.Reader{Data: w.Data[start:]}
		protocol.GetTransactionID(&r)
		*logged = loggedTransaction{header: r.GetBytes(), changes: r.GetBytes()}
	})
}

func putLocks(w *wire.Writer, id ident.TransactionID, header, changes []byte) {
	protocol.PutTransactionID(w, id)
	w.PutBytes(header)
	w.PutBytes(changes)
}
