package activity

import (
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// releaseQueryInterval separates the repeats of a ReleaseQuery.
const releaseQueryInterval = 250 * time.Millisecond

// pendingRelease is an aborted interactive transaction whose locks may still be in a shard's log (rule N2).
// Its shards are queried only while a client waits.
type pendingRelease struct {
	runtime *Runtime
	id      ident.TransactionID
	// releaseAt is an upper bound of the transaction's release times. It is unused if locks do not expire.
	releaseAt clock.Timestamp
	// age is that of the transaction, or 0 if it is unknown.
	age clock.Timestamp
	// isListed reports that shards has every shard that may hold a lock and has not acknowledged.
	isListed bool
	shards   []ident.GroupID
	waiters  []*releaseWaiter
	// leader has received the last waiter's request. It is nil before the first.
	leader *coordinator.Leader
	timer  timer.Timer
}

// releaseWaiter is a RequestAwaitRelease that has no response yet. It implements Ticket.
type releaseWaiter struct {
	pending *pendingRelease
	done    func(protocol.Response)
}

func (w *releaseWaiter) Cancel() {
	if index := slices.Index(w.pending.waiters, w); index >= 0 {
		w.pending.waiters = slices.Delete(w.pending.waiters, index, index+1)
		w.done(protocol.Response{Err: protocol.ErrRequestCanceled})
	}
}

// trackRelease registers the transaction id, whose locks were last extended at or before abortedAt. It returns
// nil if their release time has passed.
func (r *Runtime) trackRelease(id ident.TransactionID, abortedAt clock.Timestamp) *pendingRelease {
	releaseAt := abortedAt.Add(r.env.Policy.Deadline + r.env.Policy.ReleaseDelay)
	if r.env.Policy.ExpiresLocks && r.env.Clock.GetNow() >= releaseAt {
		return nil
	}
	if r.pendingReleases == nil {
		r.pendingReleases = map[ident.TransactionID]*pendingRelease{}
	}
	p := &pendingRelease{runtime: r, id: id, releaseAt: releaseAt}
	r.pendingReleases[id] = p
	r.env.Timers.Set(&p.timer, releaseAt, p)
	return p
}

// listReleasedShards follows the release of an aborted interactive transaction at its participants.
func (t *root) listReleasedShards() {
	env := t.runtime.env
	p := t.runtime.pendingReleases[t.id]
	// An aborted call may not have replied, so its own calls may have locks at shards that the root does not know.
	isAborted := func(failure nesting.Fact) bool { return failure.Status == nesting.Aborted }
	switch {
	case p == nil:
		return
	case !slices.ContainsFunc(t.GetFailures(), isAborted):
		p.isListed, p.age = true, t.age
		for _, participant := range t.participants {
			p.shards = append(p.shards, participant.Shard)
		}
	case env.Policy.ExpiresLocks:
		return
	default:
		p.listAllShards()
	}
	if len(p.shards) == 0 || len(p.waiters) > 0 {
		t.leader.FlushOutcomes()
		env.Timers.Set(&p.timer, env.Clock.GetNow(), p)
	}
}

// listAllShards replaces the wait for the release time if locks do not expire and the participants are unknown.
func (p *pendingRelease) listAllShards() {
	p.isListed = true
	for _, group := range p.runtime.env.Topology.Groups {
		// The source of an unfinished split names its target once that may have a lock.
		if group.Role == topology.RoleShard && !p.runtime.env.Topology.IsSplitUnfinished(group.ID) {
			p.shards = append(p.shards, group.ID)
		}
	}
}

// awaitRelease executes a RequestAwaitRelease.
func (r *Runtime) awaitRelease(leader *coordinator.Leader, request *protocol.Request, done func(protocol.Response)) Ticket {
	a, response := r.resolveHandle(leader, request.Handle, request)
	if a != nil {
		leader.SendConfirmed(protocol.Response{Outcome: protocol.OutcomeOpen}, done)
		return nil
	}
	if response.Outcome != protocol.OutcomeAborted {
		done(response)
		return nil
	}
	id := request.Handle.Transaction
	p := r.pendingReleases[id]
	if p == nil && !r.env.Policy.ExpiresLocks {
		p = r.trackRelease(id, r.env.Clock.GetNow())
		p.listAllShards()
	}
	if p == nil && id.Term < leader.GetTerm() {
		p = r.trackRelease(id, leader.GetTermStart())
	}
	if p == nil {
		done(protocol.Response{Outcome: protocol.OutcomeAborted})
		return nil
	}
	waiter := &releaseWaiter{pending: p, done: done}
	p.waiters, p.leader = append(p.waiters, waiter), leader
	if len(p.waiters) == 1 {
		// A query that overtakes its release would have to be repeated.
		leader.FlushOutcomes()
		p.sendQueries()
	}
	return waiter
}

// sendQueries queries the remaining shards if a client waits, and sets the timer.
func (p *pendingRelease) sendQueries() {
	env, due := p.runtime.env, p.releaseAt
	if !env.Policy.ExpiresLocks {
		due = env.Clock.GetNow().Add(env.Policy.Deadline)
	}
	if len(p.waiters) > 0 {
		due = min(due, env.Clock.GetNow().Add(releaseQueryInterval))
		for _, shard := range p.shards {
			env.SendToLeader(shard, &protocol.ReleaseQuery{Transaction: p.id, Shard: shard, Age: p.age})
		}
	}
	env.Timers.Set(&p.timer, due, p)
}

// mayFinish reports that no shard can have a lock, or that a later awaitRelease can start anew.
func (p *pendingRelease) mayFinish() bool {
	env := p.runtime.env
	switch {
	case p.isListed && len(p.shards) == 0:
		return true
	case env.Policy.ExpiresLocks:
		return env.Clock.GetNow() >= p.releaseAt
	default:
		return p.isListed && len(p.waiters) == 0
	}
}

// HandleTimer implements timer.Handler.
func (p *pendingRelease) HandleTimer() {
	env := p.runtime.env
	if p.mayFinish() {
		p.finishRelease(protocol.Response{Outcome: protocol.OutcomeAborted})
		return
	}
	if !env.Policy.ExpiresLocks && p.leader != nil && p.leader.GetStepDownCause() != nil {
		// The node may be cut off, and no release time would end the wait.
		failure := txerror.New(txerror.Unavailable, "the coordinator's leader stepped down before the release of transaction %s", p.id)
		p.finishRelease(protocol.Response{Err: failure})
		return
	}
	for _, shard := range p.shards {
		env.Routes.Probe(shard)
	}
	p.sendQueries()
}

// HandleReleaseAck answers the waiters of a transaction whose last shard has logged the release.
func (r *Runtime) HandleReleaseAck(ack *protocol.ReleaseAck) {
	p := r.pendingReleases[ack.Transaction]
	if p == nil || !slices.Contains(p.shards, ack.Shard) {
		return
	}
	p.shards = slices.DeleteFunc(p.shards, func(shard ident.GroupID) bool { return shard == ack.Shard })
	for _, target := range ack.SplitTargets {
		if !slices.Contains(p.shards, target) {
			p.shards = append(p.shards, target)
			r.env.SendToLeader(target, &protocol.ReleaseQuery{Transaction: p.id, Shard: target, Age: p.age})
		}
	}
	if len(p.shards) == 0 {
		p.finishRelease(protocol.Response{Outcome: protocol.OutcomeAborted})
	}
}

func (r *Runtime) failReleaseWaiters(cause *txerror.Error) {
	for _, id := range slices.SortedFunc(maps.Keys(r.pendingReleases), ident.TransactionID.Compare) {
		r.pendingReleases[id].finishRelease(protocol.Response{Err: cause})
	}
}

func (p *pendingRelease) finishRelease(response protocol.Response) {
	p.timer.Stop()
	delete(p.runtime.pendingReleases, p.id)
	waiters := p.waiters
	p.waiters = nil
	for _, waiter := range waiters {
		waiter.done(response)
	}
}
