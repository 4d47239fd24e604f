package coordinator

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// queuedCommit repeats the timestamp, so that a search of a queue follows no pointer.
type queuedCommit struct {
	timestamp clock.Timestamp
	commit    *protocol.Commit
}

// deferredDecision is a valid decision record of the given kind. Its fields are byteCount bytes of deferredFields.
type deferredDecision struct {
	timestamp clock.Timestamp
	kind      byte
	byteCount int
}

// undeliveredCommits has, for each shard, the commits that it has not acknowledged.
//
// A follower rarely needs them, so it defers each decision, and afterwards queues it only for the shards
// that still lack it.
type undeliveredCommits struct {
	// queues and acked are indexed by shard. A queue is in timestamp order.
	queues []container.Queue[queuedCommit]
	// acked is the timestamp up to which a shard has acknowledged the deferred decisions.
	acked []clock.Timestamp
	// lastAcks is indexed by shard, and has the highest acknowledged timestamp.
	lastAcks       []clock.Timestamp
	deferred       container.Queue[deferredDecision]
	deferredFields container.ByteQueue
	reader         wire.Reader
}

func (u *undeliveredCommits) setGroupCount(groupCount int) {
	if groupCount >= len(u.queues) {
		u.queues, u.acked = container.Extend(u.queues, groupCount+1), container.Extend(u.acked, groupCount+1)
		u.lastAcks = container.Extend(u.lastAcks, groupCount+1)
	}
}

// deferDecision copies the fields of a valid decision record.
func (u *undeliveredCommits) deferDecision(timestamp clock.Timestamp, kind byte, fields []byte) {
	u.deferred.Push(deferredDecision{timestamp: timestamp, kind: kind, byteCount: len(fields)})
	u.deferredFields.Push(fields)
}

// queueDeferred ends the deferral of the decisions up to horizon.
func (u *undeliveredCommits) queueDeferred(horizon clock.Timestamp) {
	for u.deferred.GetLength() > 0 && u.deferred.Get(0).timestamp <= horizon {
		r, record := &u.reader, u.deferred.Pop()
		*r = wire.Reader{Data: u.deferredFields.Peek(record.byteCount)}
		decoded := readDecision(record.kind, r)
		var commit *protocol.Commit
		for range r.GetCount() {
			if shard := protocol.GetGroup(r); decoded.Timestamp > u.acked[shard] {
				if commit == nil {
					commit = new(decoded)
				}
				u.queues[shard].Push(queuedCommit{timestamp: decoded.Timestamp, commit: commit})
			}
		}
		u.deferredFields.Pop(record.byteCount)
	}
}

// getQueues returns the complete queues.
func (u *undeliveredCommits) getQueues() []container.Queue[queuedCommit] {
	u.queueDeferred(clock.Never)
	return u.queues
}

// removeAcked removes the commits for shard up to closed.
func (u *undeliveredCommits) removeAcked(shard ident.GroupID, closed clock.Timestamp) {
	u.lastAcks[shard] = max(u.lastAcks[shard], closed)
	for queue := &u.queues[shard]; queue.GetLength() > 0 && queue.Get(0).timestamp <= closed; {
		queue.Pop()
	}
	if length := u.deferred.GetLength(); length > 0 {
		u.acked[shard] = max(u.acked[shard], min(closed, u.deferred.Get(length-1).timestamp))
	}
}
