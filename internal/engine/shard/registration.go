package shard

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// Resident is a called activity, with its local children, that a shard's leader hosts.
type Resident interface {
	// Start reports that the lease holds.
	Start()
	// Evict reports that the activity has lost its locks or its leader. It must cancel its waits.
	Evict(cause *txerror.Error)
	// Refuse is Evict for an activity that has had no effect, and whose caller may therefore send it again.
	Refuse()
	// HandleHandover reports that the leader of a started activity stops serving.
	HandleHandover()
	// VisitWaits calls visit for each operation of a started activity, or of its local children, that waits or has just waited.
	VisitWaits(visit func(*Wait))
	// GetAncestorNode returns the node of the ancestor or local child at path, or 0 for any other activity.
	GetAncestorNode(path ident.Path) ident.NodeID
}

// ActivityRegistration is a Resident's connection to the leader. After Leave or an eviction only
// Learn, Leave and Cancel may be called.
type ActivityRegistration struct {
	// firstWaitAt is 0 until an operation waits for a lock.
	firstWaitAt clock.Timestamp
	resident    Resident
	leader      *Leader
	// transaction is nil in a snapshot transaction.
	transaction                 *transaction
	leaderLink, transactionLink container.Link[*ActivityRegistration]
	path                        ident.Path
	arguments                   []byte
	isOperation, isRemote       bool
	// isPrepare marks a call that only prepares.
	isPrepare, hasStarted bool
	awaitedLoadCount      int32
	// readIndexBatch is the entry of the last RequireReadIndex, or 0.
	readIndexBatch uint64
	// freshAt is the timestamp of a fresh snapshot, or 0.
	freshAt clock.Timestamp
	writers ident.GroupSet
	// early is nil unless the call has had to wait for the clock.
	early *earlyCall
	// remoteWaiters wait until a remote resident has no leader.
	remoteWaiters []DurableWaiter
}

// Admit hosts the activity that call starts, and calls resident.Start now or once the lease holds.
func (l *Leader) Admit(r *ActivityRegistration, resident Resident, call *protocol.Call) {
	r.resident, r.leader, r.arguments, r.isOperation = resident, l, call.Arguments, call.Flags&protocol.CallOperation != 0
	r.isPrepare = call.Flags&protocol.CallPrepareOnly != 0
	if call.Flags&protocol.CallSnapshot == 0 {
		t := l.joinTransaction(call)
		if t.isCommitting {
			// The call is a delayed one, which its parent has abandoned.
			resident.Evict(l.newEndedError(t.ID, txerror.Aborted))
			return
		}
		r.transaction, r.path = t, call.Activity.Path
		t.residents.PushBack(&r.transactionLink, r)
		l.applyFacts(t, call.Facts)
	}
	if call.Flags&protocol.CallFresh != 0 {
		isEarly := l.admitFresh(r, call.Age)
		if isEarly {
			return
		}
	}
	if l.canStartCalls() {
		r.startResident()
	} else {
		l.deferred.PushBack(&r.leaderLink, r)
	}
}

// joinTransaction returns the transaction of call, which it creates if necessary.
func (l *Leader) joinTransaction(call *protocol.Call) *transaction {
	t := l.getTransaction(call.Activity.Transaction, call.Release)
	if !t.HasLocks() && t.residents.GetLength() == 0 {
		t.Age, t.IsInteractive = call.Age, call.Flags&protocol.CallInteractive != 0
		t.HasClientAge = call.Flags&protocol.CallClientAge != 0
	}
	t.CalledAt = call.Age.Add(call.Delay)
	return t
}

func (r *ActivityRegistration) startResident() {
	if split := &r.leader.split; r.isPrepare && split.drain != nil {
		split.frozenPrepares.PushBack(&r.leaderLink, r)
		return
	}
	r.hasStarted = true
	r.leader.started.PushBack(&r.leaderLink, r)
	r.resident.Start()
}

// GetLeader returns the leader that admitted the activity, or nil if none did.
func (r *ActivityRegistration) GetLeader() *Leader { return r.leader }

func (r *ActivityRegistration) detachResident() {
	r.leaderLink.Remove()
	r.transactionLink.Remove()
	r.transaction = nil
	if r.early != nil {
		r.early.registration = nil
	}
}

func (r *ActivityRegistration) evictResident(cause *txerror.Error) {
	r.detachResident()
	r.resident.Evict(cause)
}

// Leave ends the registration. The activity's locks stay.
func (r *ActivityRegistration) Leave() {
	t := r.transaction
	r.detachResident()
	if t != nil {
		r.leader.endIfUnused(t)
	}
}

// Learn applies facts about the transaction's activities.
func (r *ActivityRegistration) Learn(facts ...nesting.Fact) {
	if r.transaction != nil && !r.isRemote {
		r.leader.applyFacts(r.transaction, facts)
	}
}

// CanVote reports whether the shard still has what the transaction did there.
// A split's source names its target in each vote, also if the moved locks were those of a failed call and have expired.
func (r *ActivityRegistration) CanVote() bool {
	t := r.transaction
	return t != nil && (t.IsParticipant() || t.hasMovedLocks() || t.Age <= r.leader.split.state.cutAt)
}

// HasVoted reports whether the shard has a vote of the transaction.
func (r *ActivityRegistration) HasVoted() bool {
	return r.transaction != nil && !r.isRemote && r.transaction.IsPrepared()
}

// GetRelease returns the transaction's release time at the shard.
func (r *ActivityRegistration) GetRelease() clock.Timestamp { return r.transaction.getRelease() }

// Prepare votes for the transaction. The vote is valid once WaitDurable has called back. A remote resident has
// voted for its earlier writes, and its calls vote for the later ones.
func (r *ActivityRegistration) Prepare() {
	if !r.isRemote {
		r.leader.prepareTransaction(r.transaction)
	}
}

func (l *Leader) prepareTransaction(t *transaction) {
	if !t.IsPrepared() {
		l.table.Prepare(&t.Transaction, l.env.Clock.Tick())
		t.isHeaderDirty = true
	}
}

// LogLocks adds the transaction's locks and vote to the open entry, so that a later WaitDurable is shorter.
func (r *ActivityRegistration) LogLocks() {
	if r.transaction != nil && !r.isRemote {
		r.leader.logChanges(r.transaction)
	}
}

func (l *Leader) logChanges(t *transaction) {
	if t.isHeaderDirty || t.HasUnloggedGrants() || !t.isLogged {
		l.logTransaction(t)
	}
}

// waitForLog is WaitDurable at a leader that still proposes entries.
func (r *ActivityRegistration) waitForLog(waiter DurableWaiter) {
	batch := r.readIndexBatch
	if t := r.transaction; t != nil {
		r.leader.logChanges(t)
		batch = max(batch, t.batch)
		if t.IsPrepared() && t.IsSweeping() {
			// A snapshot passes a lock that does not show the vote yet, so the commit timestamp must be later.
			long := t.getLongState()
			long.sweepWaits = append(long.sweepWaits, durableWait{batch: batch, waiter: waiter})
			return
		}
	}
	r.leader.waitDurable(durableWait{batch: batch, waiter: waiter, transaction: r.transaction})
}
