package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// ConcurrentSiblingText ends the message of a deadlock in a serial retry that did not run the siblings one at a time.
const ConcurrentSiblingText = ", one of which ran outside the retry's serial order"

// questions is what shards have told a parent about the lock waits of one child's subtree.
type questions struct {
	requesters []requester
	// In every cycle of waits among siblings, the youngest waits for an older one and blocks an older one.
	// A wait ends when either sibling settles.
	olderOwner, olderWaiter *Child
}

type requester struct {
	node  ident.NodeID
	shard ident.GroupID
}

func (c *Child) getQuestions() *questions {
	extra := c.ensureExtra()
	if extra.questions == nil {
		extra.questions = &questions{}
	}
	return extra.questions
}

// answer is a Facts message that waits for the locks from which the facts derive.
type answer struct {
	runtime *Runtime
	node    ident.NodeID
	message protocol.Facts
}

func (a *answer) HandleDurable() { a.runtime.env.Links.Send(a.node, &a.message) }

func (a *Activity) sendAnswer(to requester) {
	// Nothing more is inherited in a failed tree, and an answer would prevent the release of its finished children.
	if t := a.tree; t.top.err == nil {
		message := protocol.Facts{Transaction: t.id, Shard: to.shard, Facts: t.announceFacts(a.path)}
		t.waitDurable(&answer{runtime: t.runtime, node: to.node, message: message})
	}
}

func (c *Child) answerQuestions() {
	if c.extra.questions != nil {
		for _, to := range c.extra.questions.requesters {
			c.parent.sendAnswer(to)
		}
		c.extra.questions = nil
	}
}

// blocksRelative reports whether a shard waits for c to settle.
func (c *Child) blocksRelative() bool {
	questions := c.getExtra().questions
	return questions != nil && len(questions.requesters) > 0
}

// findChild returns the child of a that contains path, or nil if a has forgotten it.
func (a *Activity) findChild(path ident.Path) *Child {
	if index, isDescendant := path.GetBranch(a.path); isDescendant && int(index) < len(a.children) {
		return a.children[index]
	}
	return nil
}

// HandleAncestorQuery answers once the lock owner's branch has settled, and breaks deadlocks among siblings.
func (r *Runtime) HandleAncestorQuery(from ident.NodeID, query *protocol.AncestorQuery) {
	a := r.activities.findActivity(query.Ancestor)
	if a == nil || a.phase == phaseFinished {
		return
	}
	to := requester{node: from, shard: query.Shard}
	owner, waiter := a.findChild(query.Owner), a.findChild(query.Waiter)
	if query.Waiter != a.path && (!waiter.isRunning() || waiter.isQuiescing()) {
		// The wait is over, and must not cause an acceptance.
		return
	}
	if owner != nil && owner.outcome.IsTentative() {
		owner.acceptChild()
	}
	if !owner.isRunning() {
		a.sendAnswer(to)
		return
	}
	if questions := owner.getQuestions(); !slices.Contains(questions.requesters, to) {
		questions.requesters = append(questions.requesters, to)
	}
	// An operation holds a lock only after its wait, so it is in no cycle.
	if waiter == nil || waiter.isOperation() || owner.isOperation() {
		return
	}
	// Either may refer to the other from here on, so neither may be recycled.
	waiter.ensureExtra()
	younger := waiter
	if owner.index > waiter.index {
		younger = owner
		younger.getQuestions().olderWaiter = waiter
	} else {
		younger.getQuestions().olderOwner = owner
	}
	if younger.extra.questions.olderWaiter.isRunning() && younger.extra.questions.olderOwner.isRunning() {
		a.tree.breakDeadlock(younger, younger.extra.questions.olderWaiter, younger.extra.questions.olderOwner)
	}
}

// breakDeadlock fences t. Undoing one of siblings would keep its read locks, and so the deadlock.
func (t *tree) breakDeadlock(siblings ...*Child) {
	cause := txerror.New(txerror.Conflict, "activity %s is in a deadlock with its siblings", siblings[0].getID())
	cause.Reason = protocol.ReasonSiblingDeadlock
	if t.serial != nil && slices.ContainsFunc(siblings, func(c *Child) bool { return !t.serial.needsLock(c) }) {
		cause.Message += ConcurrentSiblingText
	}
	t.recordDeadlock(siblings...)
	t.fenceTree(cause)
}
