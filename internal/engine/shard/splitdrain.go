package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxDrainTime, or a third of the deadline, is how long the records stay frozen before the leader gives up a drain.
	maxDrainTime = 700 * time.Millisecond
	// revoteInterval separates the repeats of a protocol.RevoteQuery.
	revoteInterval = 250 * time.Millisecond
	// drainBackoff separates two drains. It doubles maxDrainBackoffShift times.
	drainBackoff         = 2 * time.Second
	maxDrainBackoffShift = 3
)

// splitDrain freezes the moving records until their locks may move (rule S4). No lock on them is granted meanwhile,
// and the shard starts no round of prepares. Snapshots and the other records go on.
type splitDrain struct {
	id protocol.SplitAttempt
	// The times are local.
	startedAt, deadline, askAt time.Duration
	// blockers has the transactions that may commit a write to a moving record without another vote, in the order of their IDs.
	blockers []ident.TransactionID
	// revoting has those whose roots have promised to ask for one.
	revoting map[ident.TransactionID]bool
	// frozen has the accesses that wait for the end of the drain.
	frozen []*loadWaiter
	// The replica has each lock once the entry startBatch is applied, apart from logged.
	startBatch uint64
	logged     []loggedChange
}

// beginDrain freezes nothing if it finds an intent, which no drain would outlast.
func (l *Leader) beginDrain() {
	c, now := l.split.copy, l.env.Clock.GetElapsed()
	d := &splitDrain{id: l.newSplitAttempt(), startedAt: now, deadline: now + min(maxDrainTime, l.env.Policy.Deadline/3), askAt: now,
		revoting: map[ident.TransactionID]bool{}}
	l.promoteMovingSlots()
	for _, t := range l.listTransactions() {
		if !t.HasMutationOn(c.selects) || t.needsAnotherVote() {
			continue
		}
		if t.IsInDoubt() {
			l.postponeDrain(fmt.Sprintf("transaction %s is in doubt", t.ID))
			return
		}
		d.blockers = append(d.blockers, t.ID)
	}
	l.split.drain, d.startBatch = d, l.requestReadIndex()
	for r := range l.started.Iterate() {
		r.resident.VisitWaits(func(wait *Wait) {
			if r.isFrozen(wait.Operation.Key) && l.table.Withdraw(&wait.Request) {
				r.waitForDrain(wait)
			}
		})
	}
}

// listTransactions returns those in the lock table, in the order of their IDs.
func (l *Leader) listTransactions() (all []*transaction) {
	l.transactions.Visit(func(_ ident.TransactionID, t **transaction) { all = append(all, *t) })
	slices.SortFunc(all, func(left, right *transaction) int { return left.ID.Compare(right.ID) })
	return all
}

// promoteMovingSlots moves each transaction with a slot on a moving record to the lock table.
func (l *Leader) promoteMovingSlots() {
	for _, o := range l.originList {
		var sequences []uint64
		for index, reference := range o.slots.records.GetElements() {
			if reference != 0 && l.split.copy.selects(l.cache.getRecord(reference).Key) {
				sequences = append(sequences, o.slots.slots.GetElements()[index].sequence)
			}
		}
		for _, sequence := range sequences {
			o.promoteTransaction(o.getSlotID(sequence))
		}
	}
}

// needsAnotherVote reports that the root commits none of the writes so far without a call that only prepares, and that
// has not started. A call of a one-shot transaction may vote with its reply.
func (t *transaction) needsAnotherVote() bool {
	for r := range t.residents.Iterate() {
		if r.isPrepare {
			return !r.hasStarted
		}
	}
	return !t.IsPrepared() && !t.isCommitting && (t.IsInteractive || t.residents.GetLength() == 0)
}

// isFrozen reports whether a locking access to key must wait for the drain.
func (l *Leader) isFrozen(key protocol.Key) bool {
	return l.split.drain != nil && l.split.copy.selects(key)
}

func (r *ActivityRegistration) isFrozen(key protocol.Key) bool {
	return r.transaction != nil && r.leader.isFrozen(key)
}

// waitForDrain repeats the access of wait when the drain ends, here or at the target.
func (r *ActivityRegistration) waitForDrain(wait *Wait) {
	wait.load = &loadWaiter{isFrozen: true, onLoad: func() {
		wait.load = nil
		wait.Err = r.transaction.CheckWaiter(&lock.Access{Path: wait.Path, Record: &lock.Record{Key: wait.Operation.Key}})
		if wait.Err != nil || r.Try(&wait.Access, 0) {
			wait.OnFinish()
		} else {
			r.Wait(wait, 0)
		}
	}}
	r.leader.split.drain.frozen = append(r.leader.split.drain.frozen, wait.load)
}

// IsFrozen reports whether the operation waits for a split.
func (w *Wait) IsFrozen() bool { return w.load != nil && w.load.isFrozen }

func (l *Leader) advanceDrain() {
	d, c, now := l.split.drain, l.split.copy, l.env.Clock.GetElapsed()
	d.blockers = slices.DeleteFunc(d.blockers, func(id ident.TransactionID) bool {
		t := l.findTransaction(id)
		return t == nil || d.revoting[id] || t.needsAnotherVote() || !t.HasMutationOn(c.selects)
	})
	switch {
	case !l.IsServing():
		l.postponeDrain("its leader has stopped serving")
	case len(d.blockers) == 0 && l.batcher.IsApplied(d.startBatch):
		l.cutSource()
	case now >= d.deadline && len(d.blockers) > 0:
		l.postponeDrain(fmt.Sprintf("transaction %s did not finish in time", d.blockers[0]))
	case now >= d.deadline:
		l.postponeDrain("its log is slow")
	case now >= d.askAt:
		d.askAt = now + revoteInterval
		l.askForRevotes()
	}
}

func (l *Leader) askForRevotes() {
	d := l.split.drain
	var query *protocol.RevoteQuery
	for index, id := range d.blockers {
		o := l.getOrigin(id.Coordinator)
		if query == nil {
			query = &protocol.RevoteQuery{Pair: o.getPair(), Term: id.Term, Drain: d.id}
		}
		query.Sequences = append(query.Sequences, id.Sequence)
		// The root may have ended without knowing this shard.
		o.queueQuestion(id, protocol.UrgencyIdle)
		if next := index + 1; next == len(d.blockers) || d.blockers[next].Coordinator != id.Coordinator || d.blockers[next].Term != id.Term {
			l.env.SendToLeader(id.Coordinator, query)
			query = nil
		}
	}
}

// HandleRevoteAck ignores the promises for an earlier drain, because the shard may have voted since.
func (l *Leader) HandleRevoteAck(ack *protocol.RevoteAck) {
	if d := l.split.drain; d != nil && ack.Drain == d.id {
		for _, sequence := range ack.Sequences {
			d.revoting[ident.TransactionID{Coordinator: ack.Coordinator, Term: ack.Term, Sequence: sequence}] = true
		}
	}
}

func (l *Leader) postponeDrain(obstacle string) {
	c := l.split.copy
	c.obstacle, c.drainAt = obstacle, l.env.Clock.GetElapsed()+drainBackoff<<min(c.postponedCount, maxDrainBackoffShift)
	c.postponedCount++
	l.env.Logger.Warn("a split is postponed", "group", l.getName(), "reason", obstacle)
	l.endDrain()
}

// endDrain continues the accesses and the calls that have waited for the drain, if there is one.
func (l *Leader) endDrain() {
	d := l.split.drain
	if d == nil {
		return
	}
	l.split.drain = nil
	for l.split.frozenPrepares.GetLength() > 0 {
		r := l.split.frozenPrepares.GetFront()
		l.deferred.PushBack(&r.leaderLink, r)
	}
	for _, waiter := range d.frozen {
		if waiter.onLoad != nil {
			waiter.onLoad()
		}
	}
}
