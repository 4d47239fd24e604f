package shard

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// minHotSlotCount is the lowest number of Adds in slots with which a record is hot.
const minHotSlotCount = 8

// directRead is a direct call of a snapshot transaction. A fresh one waits for its read index and then for the
// clock (rule N1). It reads only after both, when most writers are decided, and so replies as soon as it has a result.
type directRead struct {
	snapshotWait
	link               container.Link[*directRead]
	activity           protocol.ActivityID
	timestamp, quiesce clock.Timestamp
	arrivedAt          time.Duration
	caller             ident.NodeID
	isFresh            bool
	record             *lock.Record
	// key has its name in nameBytes if that is long enough.
	key       protocol.Key
	nameBytes [48]byte
}

// unconfirmedRead is a directRead that waits for the entry batch.
type unconfirmedRead struct {
	batch     uint64
	timestamp clock.Timestamp
	read      *directRead
	isHot     bool
}

// directReads has the direct reads without a result. Each is in unconfirmed, in early, in hot, or waits for a writer or the store.
type directReads struct {
	// all is in the order of arrival.
	all         container.List[*directRead]
	unconfirmed container.Queue[unconfirmedRead]
	early, hot  container.Heap[clock.Timestamp, *directRead]
	// writers is reused by each fresh read.
	writers ident.GroupSet
	pool    container.Pool[directRead]
}

func (l *Leader) tryDirectRead(from ident.NodeID, call *protocol.Call, access *lock.Access) (isAccepted bool) {
	env, reads := l.env, &l.direct.reads
	if access.Operation.Kind != protocol.OperationGet || len(access.Record.Value.Bytes) > link.MaxUnlimitedBytes {
		return false
	}
	// No message finds a direct read, so it must end soon by itself, and have little to gain from an extension.
	if call.Quiesce > env.Clock.GetNow().Add(2*env.Settings.Deadline) || call.TimeoutAt > call.Quiesce.Add(env.Settings.CohortPeriod) {
		return false
	}
	read := reads.pool.Get()
	read.activity, read.caller, read.isFresh = call.Activity, from, call.Flags&protocol.CallFresh != 0
	read.record, read.key = access.Record, copyKey(access.Operation.Key, read.nameBytes[:])
	read.timestamp, read.quiesce, read.arrivedAt = call.Age, call.Quiesce, env.Clock.GetElapsed()
	reads.all.PushBack(&read.link, read)
	if !read.isFresh {
		read.continueRead(l, read.timestamp)
		return true
	}
	isHot := access.Record.GetAddSlotCount() >= max(minHotSlotCount, len(l.originList)/4)
	reads.unconfirmed.Push(unconfirmedRead{batch: l.requestReadIndex(), timestamp: call.Age, read: read, isHot: isHot})
	return true
}

// advanceDirectReads starts the fresh reads whose read index is committed and whose timestamp the clock has reached.
func (l *Leader) advanceDirectReads() {
	reads, now := &l.direct.reads, l.env.Clock.GetNow()
	for reads.unconfirmed.GetLength() > 0 && l.batcher.IsApplied(reads.unconfirmed.Get(0).batch) {
		confirmed := reads.unconfirmed.Pop()
		heap := &reads.early
		if confirmed.isHot {
			heap = &reads.hot
		}
		heap.Push(confirmed.timestamp, confirmed.read)
	}
	l.startDirectReads(&reads.early, now)
	if reads.hot.HasKeyUpTo(now) {
		l.startDirectReads(&reads.hot, l.getActiveClosed(now))
	}
}

// getActiveClosed returns the lowest closed timestamp of the coordinators whose outcomes keep arriving. A read of a hot
// record starts once that reaches its timestamp, because it would otherwise wait for several of them in turn.
func (l *Leader) getActiveClosed(now clock.Timestamp) clock.Timestamp {
	lowest, horizon := now, now.Add(-closedDelay)
	for _, installed := range l.installed {
		if installed > horizon {
			lowest = min(lowest, installed)
		}
	}
	return lowest
}

func (l *Leader) startDirectReads(heap *container.Heap[clock.Timestamp, *directRead], limit clock.Timestamp) {
	for heap.HasKeyUpTo(limit) && l.IsServing() {
		due := make([]*directRead, 0, maxPrefetchCount)
		for len(due) < maxPrefetchCount && heap.HasKeyUpTo(limit) {
			due = append(due, heap.Pop())
			prefetch.Value(due[len(due)-1])
		}
		l.prefetchDirectReads(due)
		for _, read := range due {
			read.continueUnlessEnded(l)
		}
	}
}

func (read *directRead) continueUnlessEnded(l *Leader) {
	if read.link.IsLinked() {
		read.continueRead(l, read.timestamp)
	}
}

func (read *directRead) prefetchReader() { prefetch.Value(read) }

func (read *directRead) continueRead(l *Leader, timestamp clock.Timestamp) {
	if !l.ownsKey(read.key) {
		// The new owner would refuse the timestamp.
		l.abortDirectRead(read, ErrMoved)
		return
	}
	reads := &l.direct.reads
	reads.writers = reads.writers[:0]
	var writers *ident.GroupSet
	if read.isFresh {
		writers = &reads.writers
	}
	access := lock.Access{Record: read.record, Operation: protocol.Operation{Key: read.key}}
	l.refreshRecord(&access)
	read.record = access.Record
	if read.record.IsUnloaded {
		l.waitForLoad(read.record, func() { read.continueUnlessEnded(l) })
		return
	}
	isFinished := l.readSnapshot(writers, &access, timestamp)
	if isFinished {
		l.finishDirectRead(read, &access)
	} else {
		l.queueSnapshotRead(read, read.record, timestamp)
	}
}

// finishDirectRead sends the result of read, after the fence check (rule F3). No revocation covers a snapshot.
func (l *Leader) finishDirectRead(read *directRead, access *lock.Access) {
	env, reply := l.env, &l.direct.reply
	busyTime := env.Clock.DiscardIfJumped(env.Clock.GetElapsed() - read.arrivedAt)
	*reply = protocol.Reply{Activity: read.activity, BusyTime: busyTime, Err: access.Err, Result: l.encodeResult(access.Value)}
	if access.Err != nil {
		reply.Status = protocol.ReplyFailed
	}
	reply.Writers = l.direct.reads.writers
	switch {
	case env.Clock.GetNow() >= read.quiesce:
		l.expireDirectRead(read)
	case !l.IsServing():
		l.abortDirectRead(read, txerror.New(txerror.Unavailable, "the lease of shard %s has ended", l.getName()))
	case !env.Links.CanSend(read.caller, reply.Result, env.Settings.MaxBulkBytes):
		l.abortDirectRead(read, txerror.New(txerror.Overloaded, "shard %s has too many unsent bytes for a result of %d",
			l.getName(), len(reply.Result)))
	default:
		env.Links.Send(read.caller, reply)
		read.link.Remove()
		l.direct.reads.pool.Put(read)
	}
}

func (l *Leader) abortDirectRead(read *directRead, cause *txerror.Error) {
	l.endDirectRead(read, protocol.ReplyAborted, cause)
}

// endDirectRead does not recycle read, because a queue may still refer to it.
func (l *Leader) endDirectRead(read *directRead, status protocol.ReplyStatus, cause *txerror.Error) {
	read.link.Remove()
	read.cancelSnapshotRead()
	l.env.Links.Send(read.caller, &protocol.Reply{Activity: read.activity, Status: status, Err: cause})
}

func (l *Leader) expireDirectRead(read *directRead) {
	l.env.Counters.ExpiredActivities++
	l.abortDirectRead(read, txerror.New(txerror.Expired, "read %s expired: now=%d >= quiesce=%d", read.activity, l.env.Clock.GetNow(), read.quiesce))
}

// expireDirectReads only frees memory, so a read may stay behind an older one. Its caller has a timer of its own.
func (l *Leader) expireDirectReads(now clock.Timestamp) {
	for all := &l.direct.reads.all; all.GetLength() > 0 && all.GetFront().quiesce <= now; {
		l.expireDirectRead(all.GetFront())
	}
}

func (l *Leader) abortDirectReads(cause *txerror.Error) {
	for all := &l.direct.reads.all; all.GetLength() > 0; {
		l.abortDirectRead(all.GetFront(), cause)
	}
}
