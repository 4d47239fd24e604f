package shard

import (
	"iter"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

// termTransactions has the transactions of one term of a coordinator, in the order of their arrival.
//
// Most end long before their release time, so a new one has no timer. The term's timer is due at or before
// the release time of each of those, and starts the timers of the few that remain then.
type termTransactions struct {
	term           uint32
	counts         lock.HolderCounts
	untimed, timed container.List[*transaction]
	// due is that of timer, or clock.Never.
	due   clock.Timestamp
	timer timer.Timer
}

// isEmpty is false while a sweep still releases locks of the term, so that status counts them.
func (s *termTransactions) isEmpty() bool {
	return s.untimed.GetLength()+s.timed.GetLength()+s.counts.Holders == 0
}

// getTerm returns the list for a new transaction of term.
func (o *coordinatorState) getTerm(term uint32) *termTransactions {
	if o.lastTerm != nil && o.lastTerm.term == term {
		return o.lastTerm
	}
	index := slices.IndexFunc(o.terms, func(other *termTransactions) bool { return other.term == term })
	if index < 0 {
		o.terms = slices.DeleteFunc(o.terms, (*termTransactions).isEmpty)
		index, o.terms = len(o.terms), append(o.terms, &termTransactions{term: term, due: clock.Never})
	}
	o.lastTerm = o.terms[index]
	return o.lastTerm
}

// iterateTransactions yields the coordinator's transactions. The loop body must not end any.
func (o *coordinatorState) iterateTransactions() iter.Seq[*transaction] {
	return iterateTerms(o.terms...)
}

func iterateTerms(terms ...*termTransactions) iter.Seq[*transaction] {
	return func(yield func(*transaction) bool) {
		for _, term := range terms {
			for _, list := range [...]*container.List[*transaction]{&term.timed, &term.untimed} {
				for t := range list.Iterate() {
					if !yield(t) {
						return
					}
				}
			}
		}
	}
}

func (s *termTransactions) addTransaction(t *transaction) {
	env := t.origin.leader.env
	if t.term, t.Counts = s, &s.counts; !env.Policy.ExpiresLocks {
		s.timed.PushBack(&t.termLink, t)
		t.setTimer()
		return
	}
	s.untimed.PushBack(&t.termLink, t)
	// After half a deadline a mass expiry is still ahead, so it gets the wheel's budget.
	if due := min(t.release, env.Clock.GetNow().Add(env.Policy.Deadline/2)); due < s.due {
		s.due = due
		env.Timers.Set(&s.timer, due, s)
	}
}

// HandleTimer implements timer.Handler.
func (s *termTransactions) HandleTimer() {
	for s.due = clock.Never; s.untimed.GetLength() > 0; {
		s.untimed.GetFront().startTimer()
	}
}

// startTimer sets the timer of an untimed transaction, or handles its release time if that has passed.
func (t *transaction) startTimer() {
	t.term.timed.PushBack(&t.termLink, t)
	t.HandleTimer()
}

func (o *coordinatorState) stopTimers() {
	for _, term := range o.terms {
		term.timer.Stop()
		for t := range term.timed.Iterate() {
			t.getLongState().timer.Stop()
		}
	}
}

func (t *transaction) setTimer() {
	env := t.origin.leader.env
	due := t.getRelease().Add(env.Policy.ReleaseDelay)
	if !env.Policy.ExpiresLocks {
		due = env.Clock.GetNow().Add(env.Policy.Deadline)
	}
	env.Timers.Set(&t.getLongState().timer, due, t)
}

// hasPassed reports whether locks with the given release time have expired.
func (l *Leader) hasPassed(release clock.Timestamp) bool {
	return l.env.Policy.ExpiresLocks && l.env.Clock.GetNow() >= release.Add(l.env.Policy.ReleaseDelay)
}

func (t *transaction) hasExpired() bool { return t.origin.leader.hasPassed(t.getRelease()) }

// HandleTimer handles the release time (rule F2). An extension does not move the timer, so it may be early.
func (t *transaction) HandleTimer() {
	o := t.origin
	l := o.leader
	switch {
	case t.isCommitting:
	case !l.env.Policy.ExpiresLocks:
		t.askForOutcome()
	case !t.hasExpired():
		t.setTimer()
	case !t.IsPrepared() || o.hasMissedCommit(t):
		l.env.Counters.ExpiredLockHolders++
		l.observeCleanup(t)
		l.endTransaction(t, txerror.Expired)
	default:
		t.evictResidents(txerror.Expired)
		l.table.SetInDoubt(&t.Transaction, true)
		o.inDoubt.PushBack(&t.getLongState().inDoubtLink, t)
		o.reads.markDecided(t.ID)
		o.retrySnapshotReads()
	}
}
