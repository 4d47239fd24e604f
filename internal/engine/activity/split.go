package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A split moves locks to a shard that their root has not called (rule S4). The root learns of that target from the
// source's next acknowledgement of a round or its vote, whichever it needs first, or from the target's question.

// HandleSplitTarget implements coordinator.Root. The transaction earns nothing more until target has acknowledged it.
func (t *root) HandleSplitTarget(target ident.GroupID) {
	if t.state == rootEnded {
		return
	}
	p := t.addParticipant(target, 0)
	if p.isSplitTarget {
		return
	}
	p.isSplitTarget = true
	p.limitRelease(t.quiesce)
	t.runtime.queueFunction(func() { t.enrolSplitTarget(target) })
}

// enrolSplitTarget saves the target a period, because its release time is that of the source's last round.
func (t *root) enrolSplitTarget(target ident.GroupID) {
	if t.state != rootRunning {
		return
	}
	env, p := t.runtime.env, t.addParticipant(target, 0)
	if failures := t.GetFailures(); len(failures) > 0 {
		env.SendToLeader(target, &protocol.Facts{Transaction: t.id, Shard: target, Facts: failures})
	}
	if p.membership == nil && env.Policy.ExpiresLocks && !t.isExtensionSuspended {
		p.membership = t.leader.Enrol(&t.entry, target)
		p.membership.Expedite()
	}
}

// HandleRevoteQuery answers for each root that has not begun its round of prepares.
func (r *Runtime) HandleRevoteQuery(from ident.NodeID, query *protocol.RevoteQuery) {
	ack := protocol.RevoteAck{RevoteQuery: *query}
	ack.Sequences = slices.DeleteFunc(ack.Sequences, func(sequence uint64) bool {
		t := r.findRoot(ident.TransactionID{Coordinator: query.Coordinator, Term: query.Term, Sequence: sequence})
		if t == nil || t.state != rootRunning {
			return true
		}
		t.addParticipant(query.Shard, 0).needsRevote = true
		return false
	})
	r.env.Links.Send(from, &ack)
}

// awaitsPrepare reports whether the root has yet to ask the shard for a vote.
func (p *participant) awaitsPrepare() bool {
	return !p.isAskedToVote && (needsVote(p.Flags) || p.needsRevote && p.Flags&protocol.ParticipantHasWrites != 0)
}

// nameSplitTargets makes the vote of a call that only prepares report each target as a writer without a vote.
func (t *tree) nameSplitTargets() {
	for _, target := range t.registration.ListSplitTargets() {
		t.addParticipant(target, protocol.ParticipantInView|protocol.ParticipantHasWrites)
	}
}

// VisitWaits implements shard.Resident.
func (t *tree) VisitWaits(visit func(*shard.Wait)) { t.top.visitWaits(visit) }

func (a *Activity) visitWaits(visit func(*shard.Wait)) {
	if a.waits != nil {
		for _, wait := range a.waits.accesses {
			visit(&wait.Wait)
		}
	}
	for _, c := range a.children {
		if c.isRunning() && c.local != nil {
			c.local.visitWaits(visit)
		}
	}
}

// backgroundTask is the argument of RunInBackground.
type backgroundTask struct {
	runtime      *Runtime
	work, finish func()
}

func (t *backgroundTask) Run() {
	t.work()
	t.runtime.mutex.Lock()
	defer t.runtime.unlockEngine()
	t.finish()
}

// RunInBackground implements environment.Environment.RunInBackground.
func (r *Runtime) RunInBackground(work, finish func()) {
	r.scheduler.Spawn(&backgroundTask{runtime: r, work: work, finish: finish})
}
