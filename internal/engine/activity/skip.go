package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// HandleSkipQuery answers after a read index, because a successor of leader reports the transaction as aborted (rule N2).
func (r *Runtime) HandleSkipQuery(from ident.NodeID, leader *coordinator.Leader, query *protocol.SkipQuery) {
	t, exists := leader.FindRoot(query.Owner.Transaction).(*root)
	isOpen := exists && t.state == rootRunning && t.checkFence() && !t.top.hasRequiredFailure()
	answer := &protocol.SkipAnswer{SkipQuery: *query, IsHeld: isOpen && t.hasSucceeded(query.Owner.Path)}
	leader.SendAfterReadIndex(from, answer)
}

// hasSucceeded reports whether the activity at path belongs to a request of the client that has succeeded, and that
// nothing has undone since.
func (t *root) hasSucceeded(path ident.Path) bool {
	if _, hasFailed := t.knowledge.FindFailure(path); hasFailed {
		return false
	}
	for a := &t.top; a.isOpenToClient(); {
		c := a.findChild(path)
		if !c.isRunning() {
			return true
		}
		a = c.local
	}
	return false
}

// isOpenToClient reports whether a, an activity of an interactive transaction or nil, is its open root or an open
// subtransaction. Any other is a procedure or a selector, which runs within one request.
func (a *Activity) isOpenToClient() bool {
	return a != nil && a.phase == phaseRunning && !a.isBodyRunning && !a.isHedged
}
