package shard

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// releaseAck is an acknowledgement that waits for a log entry.
type releaseAck struct {
	leader  *Leader
	to      ident.NodeID
	message protocol.ReleaseAck
}

func (a *releaseAck) HandleDurable() { a.leader.env.Links.Send(a.to, &a.message) }

// HandleReleaseQuery acknowledges the release of an aborted transaction once no later leader can restore its
// locks (rule N2). If the release has not arrived, it asks for it, and the coordinator repeats the query.
func (l *Leader) HandleReleaseQuery(from ident.NodeID, query *protocol.ReleaseQuery) {
	if l.split.isAwaitingRecords {
		// A later page may bring locks of the transaction.
		return
	}
	t := l.findTransaction(query.Transaction)
	if t != nil && t.HasLocks() {
		t.origin.queueQuestion(t.ID, protocol.UrgencyIdle)
		return
	}
	ack := &releaseAck{leader: l, to: from, message: protocol.ReleaseAck{ReleaseQuery: *query, SplitTargets: l.listTargetsSince(query.Age)}}
	l.waitDurable(durableWait{batch: l.requestReadIndex(), waiter: ack})
}
