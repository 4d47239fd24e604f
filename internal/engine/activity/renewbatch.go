package activity

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// handlesPerStep is the part of a renewal that one step handles, in about 1 ms. Each transaction also needs a timer in
// each period, so a value above the step's budget of timers lets renewals starve the extension.
const handlesPerStep = 1024

// renewalBatch is a RequestRenew in progress.
type renewalBatch struct {
	runtime   *Runtime
	leader    *coordinator.Leader
	request   *protocol.Request
	done      func(protocol.Response)
	arrivedAt time.Duration
	nextIndex int
	ended     []protocol.Ended
	link      container.Link[*renewalBatch]
}

func (r *Runtime) renewHandles(leader *coordinator.Leader, request *protocol.Request, done func(protocol.Response)) {
	b := &renewalBatch{runtime: r, leader: leader, request: request, done: done, arrivedAt: r.env.Clock.GetElapsed()}
	r.renewals.PushBack(&b.link, b)
	b.renewNextHandles()
}

// AdvanceRenewals continues the oldest renewal that one step could not finish, and reports whether any remains.
func (r *Runtime) AdvanceRenewals() (hasMore bool) {
	if r.renewals.GetLength() > 0 {
		r.renewals.GetFront().renewNextHandles()
	}
	return r.renewals.GetLength() > 0
}

// isExtensionLate reports that the executor is behind with renewals, or with the timers that extend its roots. Each step
// gives those a fixed budget, so their share of a starved executor rises only if new transactions wait.
func (r *Runtime) isExtensionLate() bool {
	env := r.env
	lateness := env.Timers.GetLateness(env.Clock.GetNow())
	if r.renewals.GetLength() > 0 {
		lateness = max(lateness, env.Clock.GetElapsed()-r.renewals.GetFront().arrivedAt)
	}
	return lateness > env.Settings.CohortPeriod/2
}

func (b *renewalBatch) renewNextHandles() {
	env, handles := b.runtime.env, b.request.Handles
	if b.leader.HasSteppedDown() {
		// It would report a transaction as aborted that its successor may commit.
		b.sendResponse(protocol.Response{Err: txerror.New(txerror.Unavailable, "the coordinator's leader stepped down during the renewal")})
		return
	}
	for end := min(b.nextIndex+handlesPerStep, len(handles)); b.nextIndex < end; b.nextIndex++ {
		switch a, ended := b.runtime.resolveHandle(b.leader, handles[b.nextIndex], b.request); {
		case a == nil:
			b.ended = append(b.ended, protocol.Ended{Index: b.nextIndex, Outcome: ended.Outcome, Cause: ended.Err})
		case a.hasAborted():
			b.ended = append(b.ended, protocol.Ended{Index: b.nextIndex, Outcome: protocol.OutcomeAborted, Cause: a.findAbortCause().getError(protocol.RequestRenew)})
		default:
			a.tree.root.renewDeadline()
		}
	}
	if b.nextIndex == len(handles) {
		b.link.Remove()
		b.leader.ReserveTerm()
		b.leader.SendConfirmed(protocol.Response{Deadline: env.Settings.Deadline, Ended: b.ended}, b.done)
	}
}

func (b *renewalBatch) sendResponse(response protocol.Response) {
	b.link.Remove()
	b.done(response)
}

func (r *Runtime) failRenewals(cause *txerror.Error) {
	for r.renewals.GetLength() > 0 {
		r.renewals.GetFront().sendResponse(protocol.Response{Err: cause})
	}
}
