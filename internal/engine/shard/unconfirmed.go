package shard

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Without release times, a prepared transaction is in doubt once its coordinator's stream has not advanced for
// 1/confirmationDivisor of the deadline after a question.
const confirmationDivisor = 3

// askForOutcome handles the timer of a transaction whose locks do not expire.
func (t *transaction) askForOutcome() {
	o, long := t.origin, t.getLongState()
	l := o.leader
	o.queueQuestion(t.ID, protocol.UrgencyIdle)
	t.setTimer()
	switch {
	case !t.IsPrepared():
	case !long.unconfirmedLink.IsLinked():
		o.unconfirmed.PushBack(&long.unconfirmedLink, t)
		l.env.Timers.Set(&long.timer, l.env.Clock.GetNow().Add(l.env.Settings.Deadline/confirmationDivisor), t)
	case !t.IsInDoubt():
		l.table.SetUnreachable(&t.Transaction)
		o.reads.markDecided(t.ID)
		o.retrySnapshotReads()
	}
}

// confirmTransactions follows an advance of the coordinator's stream.
func (o *coordinatorState) confirmTransactions() {
	for o.unconfirmed.GetLength() > 0 {
		t := o.unconfirmed.PopFront()
		if t.IsInDoubt() && !t.isCommitting {
			o.leader.table.SetInDoubt(&t.Transaction, false)
			// The stream has no abort that the shard has not asked for.
			o.queueQuestion(t.ID, protocol.UrgencyIdle)
		}
	}
}
