package shard

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Wait is an operation that waits for the store, for a lock, or in a snapshot for a prepared writer's outcome.
type Wait struct {
	lock.Request
	snapshotWait
	// writers is the result of ActivityRegistration.GetWriters.
	writers *ident.GroupSet
	// SharesTimeout makes a wait for a lock end with the timeout of the registration's first one.
	SharesTimeout bool
	// load is nil unless the operation waits for the store.
	load *loadWaiter
}

// Try executes access, of which the caller sets Path and Operation, and reports whether it has a
// result. Otherwise the caller passes it to Wait. timestamp is that of a snapshot transaction.
func (r *ActivityRegistration) Try(access *lock.Access, timestamp clock.Timestamp) (isFinished bool) {
	if !r.leader.ownsKey(access.Operation.Key) {
		access.Err = ErrMoved
		return true
	}
	access.Record = r.leader.requestRecord(access.Operation.Key, readInBackground)
	if access.Record.IsUnloaded {
		return false
	}
	isFinished = r.executeAccess(access, timestamp)
	if r.transaction != nil {
		r.leader.observeAccess(access, isFinished)
	}
	return isFinished
}

// executeAccess is Try for an access whose record is loaded.
func (r *ActivityRegistration) executeAccess(access *lock.Access, timestamp clock.Timestamp) (isFinished bool) {
	l := r.leader
	if r.transaction == nil {
		return l.readSnapshot(r.GetWriters(), access, timestamp)
	}
	if l.isFrozen(access.Operation.Key) {
		return false
	}
	access.Transaction = &r.transaction.Transaction
	l.promoteForAccess(access)
	isFinished = l.table.Try(access)
	if len(r.transaction.GetChanges()) > maxUnloggedBytes {
		l.logTransaction(r.transaction)
	}
	return isFinished
}

// Wait continues an access for which Try has just returned false. The caller sets wait.Access and wait.OnFinish.
func (r *ActivityRegistration) Wait(wait *Wait, timestamp clock.Timestamp) {
	l := r.leader
	if r.isFrozen(wait.Operation.Key) {
		r.waitForDrain(wait)
		return
	}
	if wait.Record.IsUnloaded {
		r.awaitedLoadCount++
		wait.load = l.waitForLoad(wait.Record, func() { r.repeatAccess(wait, timestamp) })
		return
	}
	if r.transaction == nil {
		wait.writers = r.GetWriters()
		l.queueSnapshotRead(wait, wait.Record, timestamp)
		return
	}
	l.promoteRecord(wait.Record)
	now := l.env.Clock.GetNow()
	start := now
	if r.firstWaitAt = cmp.Or(r.firstWaitAt, now); wait.SharesTimeout {
		start = r.firstWaitAt
	}
	l.table.Wait(&wait.Request, now, start.Add(l.env.Settings.Deadline/2), (*inquirer)(l))
}

// Cancel withdraws wait, whose OnFinish is then not called. It reports false if wait already has its result.
func (r *ActivityRegistration) Cancel(wait *Wait) bool {
	if wait.IsLoading() {
		wait.load.onLoad, wait.load = nil, nil
		return true
	}
	if wait.ticket != 0 {
		wait.cancelSnapshotRead()
		return true
	}
	return r.leader.table.Cancel(&wait.Request)
}

// inquirer implements lock.Inquirer.
type inquirer Leader

func (i *inquirer) AskCoordinator(holder *lock.Transaction, urgency protocol.Urgency) {
	i.origins[holder.ID.Coordinator].queueQuestion(holder.ID, urgency)
}

// AskForSettlements names no owner, so that the root answers at once and accepts no tentative child.
func (i *inquirer) AskForSettlements(id ident.TransactionID) {
	i.env.SendToLeader(id.Coordinator, &protocol.AncestorQuery{Ancestor: protocol.ActivityID{Transaction: id}, Shard: i.replica.group})
}

func (i *inquirer) AskForRetry(coordinator ident.GroupID, age clock.Timestamp) {
	i.env.SendToLeader(coordinator, &protocol.ClaimQuery{Pair: protocol.Pair{Coordinator: coordinator, Shard: i.replica.group}, Age: age})
}

// HandleClaimRenewal extends the claims of a transaction whose retry is running.
func (l *Leader) HandleClaimRenewal(renewal *protocol.ClaimRenewal) {
	l.table.RenewClaims(renewal.Age, renewal.Release)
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

func (l *Leader) reportScarcity(caller ident.NodeID, message protocol.ScarceCounter) {
	if caller != 0 {
		message.Shard = l.replica.group
		l.env.Links.Send(caller, &message)
	}
}

// HasLockWork reports whether a change of the locks since the last Advance may let a waiter proceed.
func (l *Leader) HasLockWork() bool { return l.table.HasWork() }
