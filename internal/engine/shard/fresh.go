package shard

import (
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// earlyCall is a call that waits for the clock. registration is nil once the call has left, because it may be recycled then.
type earlyCall struct{ registration *ActivityRegistration }

// admitFresh begins the read index of a call of a fresh snapshot (rule N1). It reports whether the call must wait
// for the clock to reach timestamp. A merge of timestamp would advance all clocks by the margin of each snapshot.
func (l *Leader) admitFresh(r *ActivityRegistration, timestamp clock.Timestamp) (isEarly bool) {
	r.freshAt = max(timestamp, 1)
	r.RequireReadIndex()
	if timestamp <= l.env.Clock.GetNow() {
		return false
	}
	l.early.PushBack(&r.leaderLink, r)
	r.early = &earlyCall{registration: r}
	l.earlyCalls.Push(timestamp, r.early)
	return true
}

// releaseEarlyCalls moves the calls whose timestamps the clock has reached to l.deferred.
func (l *Leader) releaseEarlyCalls() {
	for l.earlyCalls.HasKeyUpTo(l.env.Clock.GetNow()) {
		r := l.earlyCalls.Pop().registration
		if r != nil {
			l.deferred.PushBack(&r.leaderLink, r)
		}
	}
}

// GetWriters returns the coordinators that may have a commit which the resident's reads omit, or nil unless
// the resident belongs to a fresh snapshot.
func (r *ActivityRegistration) GetWriters() *ident.GroupSet {
	if r.freshAt == 0 {
		return nil
	}
	return &r.writers
}

// readCommitted returns the value of record at timestamp. It adds to writers, unless that is nil, the coordinator
// of each commit that the value may omit. Such a commit is either a version or still a prepared writer.
func (l *Leader) readCommitted(writers *ident.GroupSet, record *lock.Record, timestamp clock.Timestamp) protocol.Value {
	if writers != nil {
		l.addPreparedCoordinators(record, writers)
	}
	return l.versions.readVersion(record, timestamp, writers)
}
