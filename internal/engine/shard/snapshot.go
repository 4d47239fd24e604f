package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// closedDelay is the age of a closed timestamp up to which its coordinator counts as active.
const closedDelay = 100 * time.Millisecond

// snapshotWait is the position of a snapshotReader among the reads that wait for a coordinator.
type snapshotWait struct {
	// ticket is 0 unless the reader is in reads.
	ticket uint64
	reads  *snapshotReads
}

func (w *snapshotWait) getWait() *snapshotWait { return w }

// snapshotReader is a Wait or a directRead.
type snapshotReader interface {
	getWait() *snapshotWait
	prefetchReader()
	// continueRead finishes the read or queues it.
	continueRead(l *Leader, timestamp clock.Timestamp)
}

// snapshotRead is a wait for a prepared writer that may still commit at or below timestamp. It has what
// decides whether the read can continue, so that the reader is touched only then.
type snapshotRead struct {
	ticket    uint64
	timestamp clock.Timestamp
	writer    ident.TransactionID
	// reader is nil if the read was cancelled.
	reader snapshotReader
	// record had the read's key when the wait began. It may have been evicted since.
	record *lock.Record
}

// snapshotReads has the reads that wait for one coordinator.
type snapshotReads struct {
	// waiting is sorted by ticket. Its first element is not cancelled.
	waiting []snapshotRead
	// decided has a bit for each sequence number, modulo its size, of the writers that have ended or become in doubt since the last retry.
	decided [4]uint64
}

func (s *snapshotReads) getDecidedBit(id ident.TransactionID) (word *uint64, mask uint64) {
	return &s.decided[id.Sequence/64%uint64(len(s.decided))], 1 << (id.Sequence % 64)
}

func (s *snapshotReads) markDecided(id ident.TransactionID) {
	word, mask := s.getDecidedBit(id)
	*word |= mask
}

func (s *snapshotReads) cancelRead(ticket uint64) {
	if index, exists := slices.BinarySearchFunc(s.waiting, ticket, func(read snapshotRead, ticket uint64) int { return cmp.Compare(read.ticket, ticket) }); exists {
		s.waiting[index].reader = nil
	}
	for len(s.waiting) > 0 && s.waiting[0].reader == nil {
		s.waiting = s.waiting[1:]
	}
}

func (w *snapshotWait) cancelSnapshotRead() {
	if w.ticket != 0 {
		w.reads.cancelRead(w.ticket)
		w.ticket = 0
	}
}

// checkTimestamp returns an error unless the leader has the versions of timestamp.
func (l *Leader) checkTimestamp(timestamp clock.Timestamp) *txerror.Error {
	if now := l.env.Clock.GetNow(); timestamp < l.versions.oldest || timestamp > now {
		return txerror.New(txerror.Unavailable, "snapshot timestamp %d is outside the versions that shard %s retains, from %d to %d",
			timestamp, l.getName(), l.versions.oldest, now)
	}
	return nil
}

// findUndecidedWriter returns a transaction that may still commit a write to record at or below timestamp,
// or nil. One that has not voted will do so above the clock.
func (l *Leader) findUndecidedWriter(record *lock.Record, timestamp clock.Timestamp) *lock.Transaction {
	for {
		writer := record.FindUndecidedWriter(timestamp, l.progress)
		if writer == nil || !writer.IsReleased() {
			return writer
		}
		l.table.Reconcile(writer, record)
	}
}

// readSnapshot sets the result of access, or sets l.undecided to a writer that it must wait for.
func (l *Leader) readSnapshot(writers *ident.GroupSet, access *lock.Access, timestamp clock.Timestamp) (isFinished bool) {
	if err := l.checkTimestamp(timestamp); err != nil {
		access.Err = err
		return true
	}
	record := access.Record
	switch writer := l.findUndecidedWriter(record, timestamp); {
	case writer == nil:
		id, hasSlotWriter := l.findSlotWriter(record, timestamp)
		if hasSlotWriter {
			l.undecided = id
			return false
		}
		access.Value = l.readCommitted(writers, record, timestamp)
	case writer.IsInDoubt():
		access.Err = txerror.New(txerror.Conflict, "record %q at shard %s has an in-doubt intent, whose coordinator is unreachable",
			access.Operation.Key.Name, l.getName())
	default:
		l.undecided = writer.ID
		return false
	}
	return true
}

// queueSnapshotRead follows a readSnapshot without a result.
func (l *Leader) queueSnapshotRead(reader snapshotReader, record *lock.Record, timestamp clock.Timestamp) {
	wait := reader.getWait()
	l.lastTicket++
	wait.reads, wait.ticket = &l.origins[l.undecided.Coordinator].reads, l.lastTicket
	wait.reads.waiting = append(wait.reads.waiting,
		snapshotRead{ticket: wait.ticket, timestamp: timestamp, writer: l.undecided, reader: reader, record: record})
}

func (o *coordinatorState) isDecided(read *snapshotRead) bool {
	if o.getClosed(read.writer.Term) >= read.timestamp {
		return true
	}
	if word, mask := o.reads.getDecidedBit(read.writer); *word&mask == 0 {
		return false
	}
	if o.slots.hasTransaction(read.writer.Term, read.writer.Sequence) {
		return false
	}
	t := o.leader.transactions.Get(read.writer)
	return t == nil || !t.IsPrepared() || t.IsInDoubt()
}

// takeDecidedReads removes the reads whose writers are decided, and appends them to decided.
func (o *coordinatorState) takeDecidedReads(decided []snapshotRead) []snapshotRead {
	waiting, length := o.reads.waiting, 0
	for index := range waiting {
		switch read := &waiting[index]; {
		case read.reader == nil:
		case o.isDecided(read):
			decided = append(decided, *read)
		default:
			waiting[length] = *read
			length++
		}
	}
	clear(waiting[length:])
	o.reads = snapshotReads{waiting: waiting[:length]}
	return decided
}

// retrySnapshotReads continues the reads that wait for the coordinator.
func (o *coordinatorState) retrySnapshotReads() {
	l := o.leader
	decided := o.takeDecidedReads(l.readBuffer)
	l.readBuffer = nil
	for index := range decided {
		if index%maxPrefetchCount == 0 {
			l.prefetchReads(decided[index:min(index+maxPrefetchCount, len(decided))])
		}
		l.retrySnapshotRead(&decided[index])
	}
	clear(decided)
	l.readBuffer = decided[:0]
}

// refreshRecord replaces the record of a snapshot read if it was evicted during a wait. The new one may be unloaded.
func (l *Leader) refreshRecord(access *lock.Access) {
	if access.Record.Key != access.Operation.Key || access.Record.IsUnloaded {
		access.Record = l.requestRecord(access.Operation.Key, readInBackground)
	}
}

func (l *Leader) retrySnapshotRead(read *snapshotRead) {
	wait := read.reader.getWait()
	if wait.ticket != read.ticket {
		// The OnFinish of an earlier read has cancelled it.
		return
	}
	wait.ticket = 0
	read.reader.continueRead(l, read.timestamp)
}

func (w *Wait) prefetchReader() { prefetch.Value(w) }

func (w *Wait) continueRead(l *Leader, timestamp clock.Timestamp) {
	w.load = nil
	if !l.ownsKey(w.Operation.Key) {
		w.Err = ErrMoved
		w.OnFinish()
		return
	}
	l.refreshRecord(&w.Access)
	if w.Record.IsUnloaded {
		w.load = l.waitForLoad(w.Record, func() { w.continueRead(l, timestamp) })
		return
	}
	isFinished := l.readSnapshot(w.writers, &w.Access, timestamp)
	if isFinished {
		w.OnFinish()
	} else {
		l.queueSnapshotRead(w, w.Record, timestamp)
	}
}
