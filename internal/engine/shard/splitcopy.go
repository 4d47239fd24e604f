package shard

import (
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

const (
	// maxRemainderBytes is the size of the changed records below which the drain may start.
	maxRemainderBytes = 1 << 20
	// maxChangedBytes is their size at which the attempt starts again, because the target is silent or too slow.
	maxChangedBytes = 256 << 20
	// maxAckAge is how long ago the target must have acknowledged a page when the drain starts. After the cut, the
	// source sends an empty page at this interval, which shows whether the target still has the others.
	maxAckAge = 250 * time.Millisecond
)

// splitCopy is one attempt of the source to pass the records of move to the target (rule S3).
type splitCopy struct {
	move shardmap.Move
	// kept and moved are the two ownerships after the move. selects is true for the records of moved.
	kept, moved shardmap.Ownership
	selects     lock.KeyFilter
	sender      pageSender
	// The first scan starts once the entry startBatch is applied, so that each earlier write is in the store.
	startBatch uint64
	// scan is nil before that. Each later round replaces it with one of changed.
	scan *storeScan
	// changed has the last committed value of each moving record that was written since the current round began.
	changed writeSet
	// cutPages is nil until the cut. They follow the pages of scan.
	cutPages          [][]byte
	hasQueuedCutPages bool
	// The next drain starts no earlier than drainAt, after postponedCount that have failed, the last because of obstacle.
	drainAt        time.Duration
	postponedCount int
	obstacle       string
}

func newKeyFilter(ownership shardmap.Ownership) lock.KeyFilter {
	return func(key protocol.Key) bool { return key.Space.IsMovable() && protocol.OwnsKey(&ownership, key) }
}

// beginCopy starts the first attempt of the term for a split without a cut.
func (l *Leader) beginCopy(move shardmap.Move) {
	c := &splitCopy{move: move}
	c.kept, c.moved = l.getOwnership().Split(move)
	c.selects = newKeyFilter(c.moved)
	l.split.copy = c
	l.restartCopy()
}

// restartCopy starts a new attempt, for which the target erases what it has.
func (l *Leader) restartCopy() {
	c := l.split.copy
	l.endDrain()
	c.scan.close()
	c.sender = pageSender{target: c.move.Target, attempt: l.newSplitAttempt()}
	c.startBatch, c.scan, c.changed, c.hasQueuedCutPages = l.requestReadIndex(), nil, writeSet{}, false
	// The target may have to erase first, and an empty page tells it so.
	c.sender.unacked.Push(nil)
}

func (l *Leader) endCopy() {
	if c := l.split.copy; c != nil {
		l.endDrain()
		c.scan.close()
		l.split.copy = nil
	}
}

// trackChange follows each committed change of a record while the leader has a copy.
func (l *Leader) trackChange(record *lock.Record) {
	c := l.split.copy
	if !c.selects(record.Key) {
		return
	}
	l.scratch.Reset()
	if record.Value.Kind != protocol.ValueAbsent {
		protocol.PutValue(&l.scratch, record.Value)
	}
	l.cache.keyBuffer = appendStoredKey(l.cache.keyBuffer[:0], record.Key)
	c.changed.putWrite(&write{key: l.cache.keyBuffer, value: l.scratch.Data, hash: hashKey(record.Key)})
}

func (l *Leader) advanceCopy() (hasMore bool) {
	c := l.split.copy
	if !l.env.Topology.HasShard(c.move.Target) {
		return false
	}
	if c.changed.byteCount > maxChangedBytes {
		l.restartCopy()
	}
	// A pending erasure and the scan select different records.
	if c.scan == nil && l.batcher.IsApplied(c.startBatch) {
		c.scan = l.beginScan(c.selects, false)
	}
	switch {
	case c.scan == nil:
	case c.scan.err != nil:
		l.reportScanFailure(c.scan.err)
		l.restartCopy()
	case !c.scan.isFinished():
		hasMore = c.queueScannedPage(l)
	case l.split.drain != nil:
		l.advanceDrain()
	case c.cutPages != nil:
		l.queueCutPages()
	case c.sender.isIdle():
		hasMore = l.finishCopyRound()
	}
	c.sender.sendDuePages(l.env)
	return hasMore
}

func (c *splitCopy) queueScannedPage(l *Leader) (hasMore bool) {
	canQueue := func() bool { return c.scan.canAdvance() && c.sender.unacked.GetLength() < pageWindow }
	if canQueue() {
		if data := c.scan.takePage(l); data != nil {
			c.sender.unacked.Push(data)
		}
	}
	return canQueue()
}

// finishCopyRound follows the acknowledgement of every page so far. It starts another round, or the drain.
func (l *Leader) finishCopyRound() (hasMore bool) {
	c, now := l.split.copy, l.env.Clock.GetElapsed()
	switch {
	case c.changed.byteCount > maxRemainderBytes:
		c.scan, c.changed = &storeScan{selects: c.selects, blocks: c.changed.blocks}, writeSet{}
		return true
	case now < c.drainAt || !l.IsServing() || l.split.isUnconfirmed:
	case now-c.sender.ackedAt > maxAckAge:
		c.sender.unacked.Push(nil)
	default:
		l.beginDrain()
		return l.split.drain != nil
	}
	return false
}

// queueCutPages waits until no leader of the source can serve the records again (rule S5).
func (l *Leader) queueCutPages() {
	c := l.split.copy
	switch {
	case !c.hasQueuedCutPages && l.canAcknowledge(l.split.stateBatch):
		c.hasQueuedCutPages = true
		for _, data := range c.cutPages {
			c.sender.unacked.Push(data)
		}
	case c.hasQueuedCutPages && c.sender.isIdle() && l.env.Clock.GetElapsed()-c.sender.ackedAt > maxAckAge:
		c.sender.unacked.Push(nil)
	}
}

// HandleSplitAck continues the copy.
func (l *Leader) HandleSplitAck(ack *protocol.SplitAck) {
	c := l.split.copy
	if c == nil || ack.Attempt != c.sender.attempt {
		return
	}
	switch now := l.env.Clock.GetElapsed(); {
	case ack.IsComplete && c.cutPages == nil:
		l.repeatLostCut(ack.Received)
	case ack.IsComplete:
		c.sender.acknowledgePages(math.MaxUint64, now)
	case ack.IsLost:
		l.restartCopy()
	default:
		c.sender.acknowledgePages(ack.PageCount, now)
		l.confirmOwnership()
	}
}

// confirmOwnership follows the target's start of an attempt of this leader. It then takes no page of a lost cut.
func (l *Leader) confirmOwnership() {
	s := &l.split
	s.isUnconfirmed = false
	if minTerm := l.getDescriptor().MinTerm; minTerm > s.state.confirmedTerm {
		s.state.confirmedTerm = minTerm
		l.batcher.BeginRecords()
		l.logSplitState()
	}
}
