package coordinator

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Rule N8: a term with renewed transactions is reserved in the log for the node that has their roots, its owner.
// An owner that loses the leadership suspends the term. Any other leader is an interim one: it begins no transaction
// and decides nothing about the term, until it has returned the leadership or has applied the term's revocation.

const (
	// interimTimeout is how long the interim leaders of one reservation together wait for the owner.
	interimTimeout = time.Second
	// suspensionTimeout is how long an owner waits for the leadership. It covers an election and interimTimeout.
	suspensionTimeout = 2 * time.Second
)

// reservation is the last applied recordReservation.
type reservation struct {
	// term is that of the transactions of the leader that wrote the record in raftTerm.
	raftTerm, term uint32
	// owner is the only node that may continue term after raftTerm, or 0.
	owner ident.NodeID
}

func putReservation(w *wire.Writer, r reservation) {
	w.PutByte(recordReservation)
	w.PutUint32(r.raftTerm)
	w.PutUint32(r.term)
	w.PutUint32(uint32(r.owner))
}

func readReservation(r *wire.Reader) reservation {
	return reservation{raftTerm: r.GetUint32(), term: r.GetUint32(), owner: ident.NodeID(r.GetUint32())}
}

// getOpenTerm returns the oldest term that an entry of raftTerm does not revoke.
func (r reservation) getOpenTerm(raftTerm uint32) uint32 {
	if r.owner != 0 || r.raftTerm == raftTerm {
		return r.term
	}
	return raftTerm
}

// ownerWait is a replica's own record of the wait for a reservation's owner. Successive interim leaders share it, because a
// slow owner loses each leadership that it is handed.
type ownerWait struct {
	// deadline is 0 before the first interim leader. resumedAt is 0 unless the owner has led since the latest one.
	deadline, resumedAt time.Duration
}

func (c *Replica) applyReservation(applied reservation) {
	c.reservation, c.ownerWait.resumedAt = applied, c.env.Clock.GetElapsed()
	if applied.owner == 0 {
		c.ownerWait = ownerWait{}
	}
}

// observeTerm starts the wait if raftTerm has an interim leader, unless it continues an earlier wait.
func (c *Replica) observeTerm(raftTerm uint32) {
	if c.reservation.owner == 0 || raftTerm <= c.reservation.raftTerm {
		return
	}
	wait, now := &c.ownerWait, c.env.Clock.GetElapsed()
	hasOwnerRecovered := wait.resumedAt != 0 && now-wait.resumedAt >= interimTimeout
	if wait.deadline == 0 || hasOwnerRecovered {
		wait.deadline = now + interimTimeout
	}
	wait.resumedAt = 0
}

// interimState belongs to a leader that was elected while a term was reserved.
type interimState struct {
	deadline   time.Duration
	isRevoking bool
}

// IsInterim reports whether the leader may know nothing of a transaction that can still commit.
func (l *Leader) IsInterim() bool { return l.interim != nil }

// GetAwaitedOwner returns the node to which an interim leader should return the leadership, or 0.
func (l *Leader) GetAwaitedOwner() ident.NodeID {
	if l.interim == nil || l.interim.isRevoking {
		return 0
	}
	return l.replica.reservation.owner
}

// ReserveTerm follows a renewal. Once the open entry is committed, the open transactions can survive an election.
func (l *Leader) ReserveTerm() {
	if !l.isReserved && l.interactiveCount > 0 && l.handover.phase != handoverOneShot {
		l.logReservation(l.env.Self)
	}
}

// cancelReservation lets the next leader revoke the term at once.
func (l *Leader) cancelReservation() {
	if l.isReserved {
		l.logReservation(0)
	}
}

func (l *Leader) logReservation(owner ident.NodeID) {
	l.isReserved = owner != 0
	putReservation(l.batcher.BeginRecords(), reservation{raftTerm: l.raftTerm, term: l.term, owner: owner})
}

// advanceInterim proposes the revocation once the owner is late, or its process has ended.
func (l *Leader) advanceInterim() {
	owner := l.GetAwaitedOwner()
	if owner == 0 {
		return
	}
	hasLostRoots := owner == l.env.Self || l.env.Topology.GetNode(owner) == nil || l.hasProcessEnded(owner)
	if hasLostRoots || l.env.Clock.GetElapsed() >= l.interim.deadline {
		l.interim.isRevoking = true
		l.logReservation(0)
	}
}

// hasProcessEnded needs a refused connection attempt, because the connection to a running process may be reset too.
func (l *Leader) hasProcessEnded(node ident.NodeID) bool {
	return l.env.Links.Connect(node) == 0 && l.env.IsPortClosed != nil && l.env.IsPortClosed(node)
}

// finishInterim follows each applied entry.
func (l *Leader) finishInterim() {
	if l.interim != nil && l.replica.term == l.term {
		l.interim, l.termStart = nil, l.env.Clock.GetNow()
		l.restartStreams()
	}
}

// mayContinueTerm reports whether the log reserves the term of l for this node.
func (l *Leader) mayContinueTerm() bool {
	reserved := l.replica.reservation
	return reserved.owner == l.env.Self && reserved.term == l.term
}

// suspendTerm keeps the interactive roots of a leader that has stopped serving. Until resumeTerm it sends no outcome
// and no round, and defers each decision.
func (l *Leader) suspendTerm() {
	l.isSuspended = true
	cause := l.newStepDownCause()
	for entry := range l.order.Iterate() {
		if !entry.isInteractive {
			entry.root.HandleSuspension(cause)
		}
	}
	for l.proposals.GetLength() > 0 {
		if entry := l.proposals.Pop().entry; entry.isInteractive {
			entry.root.HandleSuspension(cause)
		}
	}
	l.env.Timers.Set(&l.stepDownTimer, l.env.Clock.GetNow().Add(suspensionTimeout), (*suspensionExpiry)(l.replica))
}

// suspensionExpiry receives the expiry of Leader.stepDownTimer in a suspended term.
type suspensionExpiry Replica

func (e *suspensionExpiry) HandleTimer() { (*Replica)(e).EndSuspension() }

// EndSuspension aborts the transactions of a suspended term, if the replica has one.
func (c *Replica) EndSuspension() {
	if l := c.suspended; l != nil {
		c.suspended, l.isSuspended = nil, false
		l.stepDownTimer.Stop()
		l.endTerm()
	}
}

// endRevokedSuspension follows each change of the reservation.
func (c *Replica) endRevokedSuspension() {
	if c.suspended != nil && !c.suspended.mayContinueTerm() {
		c.EndSuspension()
	}
}

// resumeTerm continues a suspended term in raftTerm. The replica has applied every entry of the earlier Raft terms.
func (l *Leader) resumeTerm(raftTerm uint32) {
	l.stepDownTimer.Stop()
	l.isSuspended, l.handover = false, handover{}
	l.startServing(raftTerm)
	l.env.Logger.Info("resumed the term of its open transactions", "group", l.env.Topology.GetGroup(l.replica.group).Name,
		"term", raftTerm, "resumed_term", l.term, "transactions", l.interactiveCount)
	l.logReservation(l.env.Self)
	for index := range l.responses.GetLength() {
		l.responses.Get(index).batch = l.batcher.GetOpenBatch()
	}
}
