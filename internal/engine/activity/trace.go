package activity

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// interactiveName stands for the procedure of an interactive transaction.
const interactiveName = "fencetx.interactive"

// Tracer receives a span for each activity of a sampled transaction. Its methods are called concurrently,
// under an executor's mutex, and must neither block nor call the engine.
type Tracer interface {
	// IsSampled is called once for each transaction, at the node of its root.
	IsSampled(id ident.TransactionID) bool
	// BeginSpan reports the start of an activity. shard is 0 in a root and its local children.
	// remote has the client's span for a root, and the caller's for a call. It may be zero.
	BeginSpan(id protocol.ActivityID, name string, shard ident.GroupID, remote protocol.TraceParent)
	// GetSpan returns nil unless the activity has an open span.
	GetSpan(id protocol.ActivityID) *protocol.TraceParent
	// AddEvent reports an instant within an activity.
	AddEvent(id protocol.ActivityID, name, description string)
	// EndSpan reports the end of an activity, with its error or nil. It may be repeated.
	EndSpan(id protocol.ActivityID, err *txerror.Error)
}

// isTraced is all that an activity of an unsampled transaction executes.
func (t *tree) isTraced() bool { return t.flags&protocol.CallSampled != 0 && t.runtime.tracer != nil }

// observeStart follows the registration of a root. procedureName is empty in an interactive transaction.
// parent may be nil.
func (t *root) observeStart(procedureName string, parent *protocol.TraceParent) {
	r := t.runtime
	t.procedureName, t.stages.StartedAt = procedureName, r.env.Clock.GetElapsed()
	if r.tracer == nil {
		return
	}
	remote := *cmp.Or(parent, &protocol.TraceParent{})
	if !remote.IsSampled && !r.tracer.IsSampled(t.id) {
		return
	}
	t.flags |= protocol.CallSampled
	if t.session != nil {
		procedureName = interactiveName
	}
	r.tracer.BeginSpan(t.top.getID(), procedureName, 0, remote)
}

// observeOutcome accounts for the outcome that the client receives.
func (t *root) observeOutcome(response *protocol.Response) {
	env := t.runtime.env
	switch duration := env.Clock.GetElapsed() - t.stages.StartedAt; {
	case response.Outcome == protocol.OutcomeAborted || response.Outcome == protocol.OutcomeRecorded:
		env.Counters.AbortsByCode[min(int(response.Err.Code), len(env.Counters.AbortsByCode)-1)]++
		t.recordAbort(response.Err, duration)
	case response.Outcome != protocol.OutcomeCommitted:
	case t.isSnapshot():
		env.Counters.SnapshotDuration.Observe(duration)
	case t.session != nil:
		env.Counters.InteractiveDuration.Observe(duration)
	default:
		env.Counters.OneShotDuration.Observe(duration)
	}
	if response.Outcome == protocol.OutcomeCommitted && t.session == nil {
		t.recordStages()
	}
	t.top.endSpan(response.Err)
}

// observeLastReply skips a reply whose siblings still run, so that it writes to the root once for each round.
func (c *Child) observeLastReply(reply *protocol.Reply) {
	if t := c.parent.tree.root; t != nil && c.parent.runningCount == 1 {
		t.stages.SentAt, t.stages.RepliedAt = c.delivery.ChangedAt, t.runtime.env.Clock.GetElapsed()
		t.stages.CalleeTime, t.stages.Node = reply.BusyTime, c.delivery.Node
	}
}

func (t *root) recordStages() {
	env := t.runtime.env
	var roundTrip time.Duration
	if callee := env.Topology.GetNode(t.stages.Node); callee != nil {
		roundTrip = env.Topology.GetRoundTrip(env.Topology.GetNode(env.Self).Site, callee.Site)
	}
	now := env.Clock.GetElapsed()
	durations := env.Stages.RecordCommit(t.procedureName, &t.stages, now, env.Self, roundTrip)
	if latency := t.stages.AdmissionDelay + now - t.stages.StartedAt; latency >= slowLatency {
		t.logSlowCommit(latency, durations)
	}
}

func (a *Activity) endSpan(err *txerror.Error) {
	if a.tree.isTraced() {
		a.tree.runtime.tracer.EndSpan(a.getID(), err)
	}
}
