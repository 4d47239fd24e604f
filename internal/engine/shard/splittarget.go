package shard

import (
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// splitAck is an acknowledgement that waits for a log entry.
type splitAck struct {
	leader  *Leader
	to      ident.NodeID
	message protocol.SplitAck
}

func (a *splitAck) HandleDurable() { a.leader.env.Links.Send(a.to, &a.message) }

// HandleSplitPage logs the page if it is the next one of the source's newest attempt (rule S3). The source repeats any other.
func (l *Leader) HandleSplitPage(from ident.NodeID, message *protocol.SplitPage) {
	state, source := &l.split.state, l.env.Topology.GetGroup(l.replica.group).Source
	if source == 0 || !l.IsAccepting() {
		return
	}
	ack := protocol.SplitAck{Source: source, Attempt: message.Attempt}
	switch order := message.Attempt.Compare(state.attempt); {
	case state.received.Target != 0 || !l.split.isAwaitingRecords:
	case order < 0, order > 0 && message.AckedCount > 0, order == 0 && state.pageCount < message.AckedCount:
		ack.IsLost = true
	default:
		if order > 0 {
			l.discardPages(message.Attempt)
		}
		if message.Index == state.pageCount && !state.needsErasure && !l.isStoreCongested() {
			l.logPage(message.Data)
		}
		ack.PageCount = state.pageCount
	}
	ack.IsComplete, ack.Received = state.received.Target != 0 || !l.split.isAwaitingRecords, state.received
	l.waitDurable(durableWait{batch: l.requestReadIndex(), waiter: &splitAck{leader: l, to: from, message: ack}})
}

// discardPages starts attempt. The transactions keep their entries, because a root may count on their membership.
func (l *Leader) discardPages(attempt protocol.SplitAttempt) {
	for _, t := range l.listTransactions() {
		l.table.RemoveLocks(&t.Transaction, func(protocol.Key) bool { return true })
		l.logTransaction(t)
	}
	state := &l.split.state
	l.endErasure()
	state.attempt, state.pageCount, state.needsErasure = attempt, 0, state.needsErasure || state.pageCount > 0
	l.batcher.BeginRecords()
	l.logSplitState()
}

// logPage puts the whole page and its count in one entry, so that no leader applies a delta twice.
func (l *Leader) logPage(data []byte) {
	decoded, err := decodePage(data)
	if err != nil {
		l.env.Logger.Error("the source of a split sent a malformed page", "group", l.getName(), "error", err)
		return
	}
	if slices.ContainsFunc(decoded.locks, func(locks movedLocks) bool { return !l.env.Topology.HasCoordinator(locks.id.Coordinator) }) {
		return
	}
	w, state := l.beginTimedRecords(), &l.split.state
	w.Data = append(w.Data, decoded.writes...)
	for _, locks := range decoded.locks {
		l.installMovedLocks(locks)
	}
	if transfer := decoded.transfer; transfer != nil {
		putRecordWrite(w, protocol.OwnershipKey, protocol.EncodeOwnership(transfer.ownership))
		state.cutAt = transfer.cutAt
		state.received, l.versions.oldest = transfer.move, max(l.versions.oldest, transfer.cutAt)
	}
	state.pageCount++
	l.logSplitState()
}

// installMovedLocks continues the open entry. The transaction is unprepared, because its root will ask for a vote.
func (l *Leader) installMovedLocks(locks movedLocks) {
	if l.env.Revocations.Covers(locks.id) {
		return
	}
	// The shard may have acknowledged a round for the transaction, and forgotten it because it had no lock.
	t := l.getTransaction(locks.id, max(locks.release, l.getOrigin(locks.id.Coordinator).cohort.release))
	if !t.HasLocks() {
		t.Age, t.IsInteractive = locks.age, locks.isInteractive
	}
	t.getLongState().isMovedHere, t.isRestored = true, true
	// Without a limit, no sweep leaves a lock that a later transaction of the page has taken.
	budget := l.table.Budget
	l.table.Budget.Limit = 0
	_, err := l.table.Restore(&t.Transaction, locks.changes, l.findOrAddUnloaded)
	l.table.Budget = budget
	if err != nil {
		l.reportFailure(fmt.Errorf("restore the moved locks of transaction %s: %w", t.ID, err))
	}
	l.logLocks(l.batcher.ContinueRecords(), t, locks.changes)
	t.origin.queueQuestion(t.ID, protocol.UrgencyMoved)
}

// deferFacts keeps facts until the target has all locks. The table ignores a failure that covers no lock, and would
// let a parent inherit a moved lock whose failure is on a later page.
func (l *Leader) deferFacts(t *transaction, facts []nesting.Fact) {
	l.split.earlyFacts = append(l.split.earlyFacts, protocol.Facts{Transaction: t.ID, Facts: slices.Clone(facts)})
}

// activateTarget follows the application of the last page, and precedes the first call.
func (l *Leader) activateTarget() {
	s := &l.split
	s.isAwaitingRecords = false
	// An inspection may have read a locked record before its last page was applied.
	for slot := 0; l.GetCachedRecord(slot) != nil; slot++ {
		if record := l.cache.getRecord(uint32(slot + 1)); record.isUsed && (!record.IsUnloaded || l.loads.byRecord[&record.Record] != nil) {
			l.cache.byteCount -= len(record.Value.Bytes)
			l.loadValue(&record.Record, readBlocking)
		}
	}
	for index := range s.earlyFacts {
		l.HandleFacts(&s.earlyFacts[index])
	}
	s.earlyFacts = nil
}

// GetUnpublishedMove returns the move that has given the shard its records, if the node's topology lacks it.
func (l *Leader) GetUnpublishedMove() (move shardmap.Move, exists bool) {
	move = l.replica.splitLog.received
	return move, move.Target != 0 && l.env.Topology.IsSplitUnfinished(l.replica.group)
}
