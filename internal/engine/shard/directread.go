package shard

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/link"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// directRead is a direct call of a snapshot transaction. A fresh one waits for its read index and then for the
// clock (rule N1). It reads only after both, when most writers are decided, and so replies as soon as it has a result.
type directRead struct {
	Wait
	link               container.Link[*directRead]
	activity           protocol.ActivityID
	timestamp, quiesce clock.Timestamp
	arrivedAt          time.Duration
	caller             ident.NodeID
	// writerSet is the memory of Wait.writers in a fresh read.
	writerSet ident.GroupSet
}

// unconfirmedRead is a directRead that waits for the entry batch.
type unconfirmedRead struct {
	batch     uint64
	timestamp clock.Timestamp
	read      *directRead
}

// directReads has the direct reads without a result. Each is in unconfirmed, in early, or waits for a writer.
type directReads struct {
	// all is in the order of arrival.
	all         container.List[*directRead]
	unconfirmed container.Queue[unconfirmedRead]
	early       container.Heap[clock.Timestamp, *directRead]
	pool        container.Pool[directRead]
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
	if read.OnFinish == nil {
		read.OnFinish = func() { l.finishDirectRead(read) }
	}
	read.Access, read.activity, read.caller, read.writers = *access, call.Activity, from, nil
	read.timestamp, read.quiesce, read.arrivedAt = call.Age, call.Quiesce, env.Clock.GetElapsed()
	reads.all.PushBack(&read.link, read)
	if call.Flags&protocol.CallFresh == 0 {
		l.startDirectRead(read)
		return true
	}
	read.writerSet, read.writers = read.writerSet[:0], &read.writerSet
	reads.unconfirmed.Push(unconfirmedRead{batch: l.requestReadIndex(), timestamp: call.Age, read: read})
	return true
}

// advanceDirectReads starts the fresh reads whose read index is committed and whose timestamp the clock has reached.
func (l *Leader) advanceDirectReads() {
	reads, now := &l.direct.reads, l.env.Clock.GetNow()
	for reads.unconfirmed.GetLength() > 0 && l.batcher.IsApplied(reads.unconfirmed.Get(0).batch) {
		confirmed := reads.unconfirmed.Pop()
		reads.early.Push(confirmed.timestamp, confirmed.read)
	}
	for reads.early.HasKeyUpTo(now) && l.IsServing() {
		due := make([]*directRead, 0, maxPrefetchCount)
		for len(due) < maxPrefetchCount && reads.early.HasKeyUpTo(now) {
			due = append(due, reads.early.Pop())
			prefetch.Value(due[len(due)-1])
		}
		l.prefetchDirectReads(due)
		for _, read := range due {
			if read.link.IsLinked() {
				l.refreshRecord(&read.Access)
				l.startDirectRead(read)
			}
		}
	}
}

func (l *Leader) startDirectRead(read *directRead) {
	isFinished := l.readSnapshot(read.writers, &read.Access, read.timestamp)
	if isFinished {
		l.finishDirectRead(read)
	} else {
		l.queueSnapshotRead(&read.Wait, read.timestamp)
	}
}

// finishDirectRead sends the result of read, after the fence check (rule F3). No revocation covers a snapshot.
func (l *Leader) finishDirectRead(read *directRead) {
	env, reply := l.env, &l.direct.reply
	*reply = protocol.Reply{Activity: read.activity, BusyTime: env.Clock.GetElapsed() - read.arrivedAt, Err: read.Err,
		Result: l.encodeResult(read.Value)}
	if read.Err != nil {
		reply.Status = protocol.ReplyFailed
	}
	if read.writers != nil {
		reply.Writers = read.writerSet
	}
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
		// The key would keep its frame in memory.
		read.Access = lock.Access{}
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
