package shard

// A remote resident is one whose leader has begun a handover (rule N7). It runs on, and reaches its shard only by calls.
// Once its earlier locks are committed, its ActivityRegistration has no leader, and the end of the term does not evict it.

// RefuseCall ends the registration of a call that has had no effect.
func (r *ActivityRegistration) RefuseCall() {
	r.resident.Refuse()
	r.Leave()
}

// MakeRemote requires that the resident has no Wait.
func (r *ActivityRegistration) MakeRemote() {
	r.isRemote = true
	r.waitForLog((*remoteWaiter)(r))
}

// IsRemote reports a call of MakeRemote. Try must not be called then.
func (r *ActivityRegistration) IsRemote() bool { return r.isRemote }

// HasLease is the shard's part of the fence check (rule F3). A remote resident's view is protected by committed
// locks, like that of a root. Until they are committed no later leader continues the lease.
func (r *ActivityRegistration) HasLease() bool {
	l := r.leader
	if r.isRemote {
		return l == nil || l.env.Clock.GetNow() < l.replica.lease && !l.isFailed
	}
	return l.IsServing()
}

type remoteWaiter ActivityRegistration

func (w *remoteWaiter) HandleDurable() {
	r := (*ActivityRegistration)(w)
	if !r.leaderLink.IsLinked() {
		return
	}
	r.detachResident()
	r.leader = nil
	for _, waiter := range r.remoteWaiters {
		waiter.HandleDurable()
	}
	r.remoteWaiters = nil
}

// WaitDurable calls waiter, possibly at once, when all the transaction's locks so far and the read index are committed.
func (r *ActivityRegistration) WaitDurable(waiter DurableWaiter) {
	switch {
	case !r.isRemote:
		r.waitForLog(waiter)
	case r.leader != nil:
		r.remoteWaiters = append(r.remoteWaiters, waiter)
	default:
		waiter.HandleDurable()
	}
}
