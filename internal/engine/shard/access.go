package shard

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// closedDelay is how long a snapshot read waits before it asks for a coordinator's closed timestamp.
// Under load the timestamp arrives sooner, with other outcomes.
const closedDelay = 100 * time.Millisecond

// Wait is an operation that waits for a lock, or in a snapshot for a prepared writer's outcome.
type Wait struct {
	lock.Request
	timestamp clock.Timestamp
	// writer is a prepared writer that may still commit at or below timestamp.
	writer ident.TransactionID
	link   container.Link[*Wait]
}

// Try executes access, of which the caller sets Path and Operation, and reports whether it has a
// result. Otherwise the caller passes it to Wait. timestamp is that of a snapshot transaction.
func (r *Residency) Try(access *lock.Access, timestamp clock.Timestamp) (isFinished bool) {
	l := r.leader
	if r.transaction == nil {
		return l.readSnapshot(access, timestamp)
	}
	access.Transaction, access.Record = &r.transaction.Transaction, l.loadRecord(access.Operation.Key)
	isFinished = l.table.Try(access)
	l.observeAccess(access, isFinished)
	return isFinished
}

// Wait continues an access for which Try has just returned false. The caller sets wait.Access and wait.OnFinish.
func (r *Residency) Wait(wait *Wait, timestamp clock.Timestamp) {
	l := r.leader
	if r.transaction == nil {
		wait.timestamp = timestamp
		l.queueSnapshotRead(wait)
		return
	}
	now := l.env.Clock.GetNow()
	l.table.Wait(&wait.Request, now, now.Add(l.env.Settings.Deadline/2), (*inquirer)(l))
}

// Cancel withdraws wait, whose OnFinish is then not called. It reports false if wait already has its result.
func (r *Residency) Cancel(wait *Wait) bool {
	if wait.link.IsLinked() {
		wait.link.Remove()
		return true
	}
	return r.leader.table.Cancel(&wait.Request)
}

// findUndecidedWriter returns a transaction that may still commit a write to record at or below timestamp,
// or nil. One that has not voted will do so above the clock.
func (l *Leader) findUndecidedWriter(record *lock.Record, timestamp clock.Timestamp) *lock.Transaction {
	return record.FindUndecidedWriter(timestamp, func(coordinator ident.GroupID, term uint32) clock.Timestamp {
		return l.origins[coordinator].getClosed(term)
	})
}

// readSnapshot sets the result of access, or sets l.undecided to a writer that it must wait for.
func (l *Leader) readSnapshot(access *lock.Access, timestamp clock.Timestamp) (isFinished bool) {
	if err := l.checkTimestamp(timestamp); err != nil {
		access.Err = err
		return true
	}
	record := l.loadRecord(access.Operation.Key)
	switch writer := l.findUndecidedWriter(record, timestamp); {
	case writer == nil:
		access.Value = l.versions.readVersion(record, timestamp)
	case writer.IsInDoubt():
		access.Err = txerror.New(txerror.Conflict, "record %q has an in-doubt intent, whose coordinator is unreachable", access.Operation.Key.Name)
	default:
		l.undecided = writer.ID
		return false
	}
	return true
}

// queueSnapshotRead follows a readSnapshot without a result.
func (l *Leader) queueSnapshotRead(wait *Wait) {
	wait.writer = l.undecided
	l.origins[wait.writer.Coordinator].snapshotReads.PushBack(&wait.link, wait)
}

// retrySnapshotRead repeats the read once its writer is decided.
func (o *origin) retrySnapshotRead(wait *Wait) {
	l := o.leader
	if o.getClosed(wait.writer.Term) < wait.timestamp {
		if t := l.transactions.Get(wait.writer); t != nil && t.IsPrepared() && !t.IsInDoubt() {
			o.snapshotReads.PushBack(&wait.link, wait)
			return
		}
	}
	if l.readSnapshot(&wait.Access, wait.timestamp) {
		wait.OnFinish()
	} else {
		l.queueSnapshotRead(wait)
	}
}

// retrySnapshotReads continues the reads that wait for the coordinator.
func (o *origin) retrySnapshotReads() {
	for count := o.snapshotReads.GetLength(); count > 0 && o.snapshotReads.GetLength() > 0; count-- {
		o.retrySnapshotRead(o.snapshotReads.PopFront())
	}
}

// inquirer implements lock.Inquirer.
type inquirer Leader

func (i *inquirer) AskCoordinator(holder *lock.Transaction, urgency protocol.Urgency) {
	i.origins[holder.ID.Coordinator].queueQuestion(holder.ID, urgency)
}

func (i *inquirer) AskAncestor(request *lock.Request, owner ident.Path) {
	ancestor := protocol.ActivityID{Transaction: request.Transaction.ID, Path: owner.GetCommonAncestor(request.Path)}
	for r := range i.transactions.Get(ancestor.Transaction).residents.Iterate() {
		if node := r.resident.GetAncestorNode(ancestor.Path); node != 0 {
			i.env.Links.Send(node, &protocol.AncestorQuery{Ancestor: ancestor, Shard: i.replica.group, Owner: owner, Waiter: request.Path})
			return
		}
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
