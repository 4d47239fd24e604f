package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxKnownFailures bounds the failures in a reply, a round or a decision. The children that were running when a tree
// reached protocol.MaxFailedChildren may still fail.
const maxKnownFailures = protocol.MaxFailedChildren + protocol.MaxRunningChildren

// maxRangesForSeparateUndo is the size of a tree's knowledge above which a failing activity records no failures for its
// finished children. It is far below protocol.MaxFailedChildren, because those failures count against that limit.
const maxRangesForSeparateUndo = protocol.MaxFailedChildren / 16

// recordFailure schedules the report of a new failure, so that the locks which it covers go while the tree runs on.
func (t *tree) recordFailure(failure nesting.Fact) {
	if t.top.err != nil {
		return
	}
	if t.newFailures == nil {
		t.newFailures = &nesting.Knowledge{}
		t.runtime.queueFunction(t.reportFailures)
	}
	t.newFailures.Add(failure)
}

// reportFailures tells the tree's participants. If that message is lost, a shard that extends the transaction
// hears of the failures from the root's rounds, and at any other the locks expire.
func (t *tree) reportFailures() {
	failures := *t.newFailures
	t.newFailures = nil
	if t.top.phase == phaseFinished {
		return
	}
	if err := t.checkFailureCount(maxKnownFailures); err != nil {
		t.fenceTree(err)
		return
	}
	for _, p := range t.participants {
		if p.membership != nil {
			p.membership.ReportFailures()
		}
	}
	t.sendFacts(failures)
}

func (t *tree) sendFacts(facts []nesting.Fact) {
	if t.registration.IsRemote() && !t.isSnapshot() {
		t.runtime.env.SendToLeader(t.shard, &protocol.Facts{Transaction: t.id, Shard: t.shard, Facts: facts})
	}
	for _, p := range t.participants {
		t.runtime.env.SendToLeader(p.Shard, &protocol.Facts{Transaction: t.id, Shard: p.Shard, Facts: facts})
	}
}

// listOwnFailures returns the failures among the descendants of the tree's top activity.
func (t *tree) listOwnFailures() (failures []nesting.Fact) {
	for _, failure := range t.knowledge.GetFailures() {
		if t.top.path.Contains(failure.Parent) {
			failures = append(failures, failure)
		}
	}
	return failures
}

// forwardFailures tells the root what a called activity would otherwise report only with its reply, so that no
// extension prolongs the locks of a failed descendant.
func (t *tree) forwardFailures() {
	if failures := t.listOwnFailures(); len(failures) > 0 {
		t.runtime.env.Links.Send(t.getNodeAtDepth(0), &protocol.Facts{Transaction: t.id, Facts: failures})
	}
}

// HandleFailures receives the message of forwardFailures.
func (r *Runtime) HandleFailures(message *protocol.Facts) {
	if t := r.findRoot(message.Transaction); t != nil && t.state == rootRunning {
		t.addFacts(message.Facts...)
		t.enforceFailureLimit()
	}
}

func (t *tree) checkFailureCount(limit int) *txerror.Error {
	if len(t.knowledge) <= limit || len(t.knowledge.GetFailures()) <= limit {
		return nil
	}
	return txerror.New(txerror.InvalidArgument, "failed subtransaction count %d is above the limit %d",
		len(t.knowledge.GetFailures()), protocol.MaxFailedChildren)
}

// enforceFailureLimit bounds the failures that other nodes report.
func (t *tree) enforceFailureLimit() {
	if err := t.checkFailureCount(maxKnownFailures); err != nil {
		t.fenceTree(err)
	}
}
