package activity

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxInspectedChildren bounds the children of one activity, settled ones included, that a description
// examines. They are the latest, because an open transaction may have made any number of calls.
const maxInspectedChildren = 4 * protocol.MaxRunningChildren

var rootStateNames = [...]string{rootRunning: "running", rootPreparing: "preparing", rootCommitting: "committing",
	rootConfirming: "committing", rootAborting: "aborting", rootEnded: "ended"}

func (r *Runtime) findRoot(id ident.TransactionID) *root { return r.activities.roots.Get(id) }

// DescribeRoot returns the state of a root that a Runtime has registered with a coordinator's leader.
func DescribeRoot(registered coordinator.Root) inspection.Root {
	t := registered.(*root)
	now := t.runtime.env.Clock.GetNow()
	getRemainder := func(limit clock.Timestamp) *time.Duration {
		if limit == clock.Never {
			return nil
		}
		return new(limit.Sub(now))
	}
	result := inspection.Root{ID: t.id, Procedure: t.procedureName, State: rootStateNames[t.state], Age: now.Sub(t.age), QuiesceIn: t.quiesce.Sub(now),
		RenewIn: getRemainder(t.renewedUntil), TimeoutIn: getRemainder(t.timeoutAt), ShardCount: len(t.participants), Cause: t.top.err}
	if t.session != nil {
		result.IsInteractive = true
		result.Principal, _ = protocol.GetPrincipalName(t.session.principal)
	}
	return result
}

// DescribeTransaction adds to result what the runtime and the given leaders have of the transaction id, with
// at most limit activities and limit locks.
func (r *Runtime) DescribeTransaction(id ident.TransactionID, leaders []*shard.Leader, result *inspection.Transaction, limit int) {
	if t := r.findRoot(id); t != nil {
		result.Root = new(DescribeRoot(t))
		t.top.describeSubtree(t.procedureName, result, limit)
	}
	for _, leader := range leaders {
		for resident := range leader.DescribeTransaction(id, result, limit) {
			if !resident.(*tree).top.describeSubtree("", result, limit) {
				break
			}
		}
	}
}

// describeSubtree adds a, its waits, its local descendants and their calls to result. It reports whether they fit.
func (a *Activity) describeSubtree(procedure string, result *inspection.Transaction, limit int) bool {
	t := a.tree
	env := t.runtime.env
	now := env.Clock.GetNow()
	add := func(description inspection.Activity) bool {
		isAdded := inspection.AppendBounded(&result.Activities, description, limit)
		result.IsTruncated = result.IsTruncated || !isAdded
		return isAdded
	}
	if !add(inspection.Activity{Path: a.path, Procedure: procedure, State: a.getStateName(), IsHosted: true, Node: env.Self, Shard: t.shard,
		QuiesceIn: t.quiesce.Sub(now), IsLongRunning: t.flags&protocol.CallLongRunning != 0, Cause: a.err}) {
		return false
	}
	if a.waits != nil {
		for _, wait := range a.waits.accesses {
			if wait.IsLoading() {
				continue
			}
			if !inspection.AppendBounded(&result.Locks, t.registration.GetLeader().DescribeWait(&wait.Request), limit) {
				result.IsTruncated = true
				break
			}
		}
	}
	runningCount := a.runningCount
	for _, c := range a.children[max(len(a.children)-maxInspectedChildren, 0):] {
		if !c.isRunning() {
			continue
		}
		runningCount--
		if c.local != nil && !c.local.describeSubtree("", result, limit) || c.local == nil && !add(c.describeCall(now)) {
			return false
		}
	}
	result.IsTruncated = result.IsTruncated || runningCount > 0
	return true
}

func (a *Activity) getStateName() string {
	switch {
	case a.isFenced:
		return "fenced"
	case a.self == nil && a.tree.isReplyPending:
		return "replying"
	case a.phase == phaseRunning:
		return "running"
	default:
		return "ending"
	}
}

func (c *Child) describeCall(now clock.Timestamp) inspection.Activity {
	description := inspection.Activity{Path: c.getPath(), Procedure: getCallName(c.flags, c.procedure), State: "sent", Node: c.delivery.Node, Shard: c.shard,
		QuiesceIn: min(c.quiesce, c.parent.tree.quiesce).Sub(now), IsLongRunning: c.isLongRunning(), Cause: c.getExtra().cause}
	if !c.isSent {
		description.State, description.Node = "unsent", 0
	} else if c.isQuiescing() {
		description.State = "quiescing"
	}
	return description
}

// getCallName also names the calls that run no procedure.
func getCallName(flags protocol.CallFlags, procedure string) string {
	switch {
	case flags&protocol.CallOperation != 0:
		return "fencetx.access"
	case flags&protocol.CallSequence != 0:
		// procedure is only the fallback, which most sequences never run.
		return "fencetx.sequence"
	case flags&protocol.CallPrepareOnly != 0:
		return "fencetx.prepare"
	default:
		return procedure
	}
}

// AbortTransaction aborts id for an operator. The error has the code NotFound if the node does not
// host its root, and OutcomeUnknown if its commit is proposed, so that only the log decides.
func (r *Runtime) AbortTransaction(id ident.TransactionID) *txerror.Error {
	switch t := r.findRoot(id); {
	case t == nil:
		return txerror.New(txerror.NotFound, "transaction %s is not open at this node", id)
	case t.state == rootCommitting || t.state == rootConfirming:
		return txerror.New(txerror.OutcomeUnknown, "transaction %s has proposed its commit and can no longer be aborted", id)
	default:
		t.fenceTree(txerror.New(txerror.Aborted, "an operator aborted transaction %s", id))
		return nil
	}
}

// HandleFloorRaise implements coordinator.Root.
func (t *root) HandleFloorRaise() {
	t.runtime.queueFunction(func() {
		if t.state == rootRunning {
			t.runtime.env.Counters.Preemptions++
			t.fenceTree(txerror.New(txerror.Conflict, "transaction %s was preempted by a retention run, because an absent ID that it has looked up may expire", t.id))
		}
	})
}
