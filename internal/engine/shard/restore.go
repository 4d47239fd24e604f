package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// transactionUnits is the cost of the restoration of a transaction without its locks, in units of lock.Budget.
// headerUnits is the part for its header.
const transactionUnits, headerUnits = 3, 2

// maxHandoverLocks is the number of restored locks, about half a second of work, above which a handover is postponed.
const maxHandoverLocks = 400_000

var errUnknownGroup = errors.New("the topology lacks a group of the transaction")

// restoration is a new leader's rebuild of the lock table. It runs in steps, so that the node's other groups keep
// their leaders, and reads nothing from the store. Until it has finished, the leader gets only extension rounds. The
// headers of all transactions precede the first lock, so that the rounds need not wait for the locks.
type restoration struct {
	// unstarted has the logged transactions that are not in the table yet.
	unstarted container.Queue[ident.TransactionID]
	// lockless has the transactions whose header is restored, and none of their locks.
	lockless container.Queue[*transaction]
	// failures has what the last round reported about each transaction whose locks were incomplete.
	failures map[*transaction][]nesting.Fact
	// changes has what remains of the locks of current.
	current    *transaction
	changes    [][]byte
	hasMembers bool
	// awaitsTopology reports that the last header has named a group which the node does not know.
	awaitsTopology bool
}

func (l *Leader) beginRestoration() {
	l.restoration = &restoration{failures: map[*transaction][]nesting.Fact{}}
	// The record has no effect where the conversion has preceded it, so it may be lost with the term.
	l.batcher.BeginRecord(recordSlotConversion)
	if err := l.replica.convertSlotLog(); err != nil {
		l.reportFailure(fmt.Errorf("restore the locks of the slot log: %w", err))
	}
	l.replica.transactions.getAll().Visit(func(id ident.TransactionID, _ *loggedTransaction) { l.restoration.unstarted.Push(id) })
	l.advanceRestoration()
}

// advanceRestoration does one step. A transaction that names a group which the node does not know yet waits for the topology.
func (l *Leader) advanceRestoration() {
	r, budget := l.restoration, &l.table.Budget
	budget.Renew()
	for l.table.HasSweeps() || len(r.changes) > 0 || r.unstarted.GetLength()+r.lockless.GetLength() > 0 {
		var id ident.TransactionID
		var err error
		switch {
		case !budget.CanAfford(1):
			return
		case len(r.changes) > 0:
			id = r.current.ID
			err = l.restoreChanges()
		case r.unstarted.GetLength() > 0:
			id = r.unstarted.Pop()
			err = l.restoreHeader(id)
			if r.awaitsTopology = errors.Is(err, errUnknownGroup); r.awaitsTopology {
				r.unstarted.Push(id)
				return
			}
		case r.lockless.GetLength() > 0:
			budget.Spend(transactionUnits - headerUnits)
			r.current = r.lockless.Pop()
			logged := l.replica.transactions.getAll().Find(r.current.ID)
			r.changes = append(append(r.changes, logged.getEarlierChanges()...), logged.changes)
		default:
			// Another transaction may have logged that it took a lock which a sweep has yet to remove.
			l.table.AdvanceSweep()
		}
		if err != nil {
			l.reportFailure(fmt.Errorf("restore the locks of transaction %s: %w", id, err))
		}
	}
	if r.hasMembers {
		// Each change of the leader interrupts the rounds, and two in succession can outlast the deadline.
		l.earliestHandover = l.env.Clock.GetElapsed() + 2*l.env.Settings.CohortPeriod
	}
	if l.table.GetLockCount() > maxHandoverLocks {
		// The next restoration is as long, unless the transactions have ended by then.
		l.earliestHandover = l.env.Clock.GetElapsed() + 2*l.env.Settings.Deadline
	}
	if l.isSuccessor {
		l.announceSuccession()
	}
	l.restoration, l.split.restoredMoves = nil, nil
	budget.Renew()
}

// AwaitsTopology reports that the replica leads, and cannot restore its locks until the node has a later topology.
func (s *Replica) AwaitsTopology() bool {
	return s.isRestoring() && s.leader.restoration.awaitsTopology
}

// isRestoringHeaders reports that the cohorts may still lack members.
func (l *Leader) isRestoringHeaders() bool {
	return l.restoration != nil && l.restoration.unstarted.GetLength() > 0
}

// restoreHeader creates a transaction without its locks. It ends one that is revoked.
func (l *Leader) restoreHeader(id ident.TransactionID) error {
	r := l.restoration
	l.table.Budget.Spend(headerUnits)
	logged := l.replica.transactions.getAll().Find(id)
	h, err := decodeHeader(logged)
	if err != nil {
		return err
	}
	if l.split.restoredMoves[id] {
		h.splitTargets = append(h.splitTargets, l.split.state.cut.Target)
	}
	isUnknown := func(group ident.GroupID) bool { return int(group) > len(l.env.Topology.Groups) }
	if isUnknown(id.Coordinator) || slices.ContainsFunc(h.callees, isUnknown) || slices.ContainsFunc(h.splitTargets, isUnknown) {
		return errUnknownGroup
	}
	t := l.getTransaction(id, h.release)
	t.Age, t.IsInteractive, t.isLogged, t.isRestored = h.age, h.flags&headerInteractive != 0, true, true
	if len(h.callees) > 0 {
		t.getLongState().callees = h.callees
	}
	for _, target := range h.splitTargets {
		t.addSplitTarget(target)
	}
	urgency := protocol.UrgencyIdle
	if h.flags&headerMovedHere != 0 {
		t.getLongState().isMovedHere, urgency = true, protocol.UrgencyMoved
	}
	if h.flags&headerMember != 0 {
		t.origin.cohort.addMember(t)
		r.hasMembers = true
	}
	if h.flags&headerPrepared != 0 {
		// A lower vote only makes a read wait, and equal votes let the leader restore a record's writers in any order.
		l.table.Prepare(&t.Transaction, 0)
	}
	if l.env.Revocations.Covers(t.ID) {
		if !t.IsPrepared() {
			l.env.Counters.RevokedLockHolders++
			l.endTransaction(t, txerror.Aborted)
			return nil
		}
		l.revoked.Push(t.ID)
	}
	// Its outcome may have been sent to the previous leader.
	t.origin.queueQuestion(t.ID, urgency)
	// The timer of its term must not start its own.
	t.term.timed.PushBack(&t.termLink, t)
	t.getLongState().hasIncompleteLocks = true
	r.lockless.Push(t)
	return nil
}

// restoreChanges continues the locks of the current transaction, unless it has expired.
func (l *Leader) restoreChanges() (err error) {
	r := l.restoration
	t := r.current
	if !t.IsPrepared() && t.hasExpired() {
		r.changes = nil
	} else {
		r.changes[0], err = l.table.Restore(&t.Transaction, r.changes[0], l.findOrAddUnloaded)
		if len(r.changes[0]) == 0 {
			r.changes = slices.Delete(r.changes, 0, 1)
		}
	}
	if len(r.changes) > 0 {
		return err
	}
	t.long.hasIncompleteLocks = false
	if l.split.restoredMoves[t.ID] {
		l.removeMovedLocks(t)
	}
	l.applyFacts(t, r.failures[t])
	if l.env.Policy.ExpiresLocks {
		// The release time may have passed while the shard had no leader.
		t.startTimer()
	}
	return err
}

// VisitRestoring calls visit for each logged transaction that will hold locks, if the replica is restoring them.
func (s *Replica) VisitRestoring(visit func(id ident.TransactionID, isInDoubt bool)) {
	if !s.isRestoring() {
		return
	}
	s.transactions.getAll().Visit(func(id ident.TransactionID, logged *loggedTransaction) {
		h, _ := decodeHeader(logged) // The restoration reports the error.
		if h.flags&headerMember != 0 {
			h.release = max(h.release, s.cohortReleases[id.Coordinator])
		}
		if hasExpired := s.leader.hasPassed(h.release); !hasExpired || h.flags&headerPrepared != 0 {
			visit(id, hasExpired)
		}
	})
}
