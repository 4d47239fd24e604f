package activity

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Limits on all activities of one executor. Work past a limit does not start, and fails with txerror.Overloaded.
const (
	// maxTasks bounds the bodies that have a goroutine or wait for one.
	maxTasks = 250_000
	// maxFencedBodies bounds, for one procedure, the bodies that run on after their activities were fenced. Nothing
	// can stop a goroutine, so a procedure that blocks for ever is refused before it exhausts maxTasks for the others.
	maxFencedBodies = 10_000
	// maxSpinningBodies replaces maxFencedBodies while the scheduler is saturated.
	maxSpinningBodies = 32
	// No fan-out exceeds narrowFanOut while the unfinished children beyond that, of all activities, reach maxWideChildren.
	maxWideChildren, narrowFanOut = 32_768, 64
)

// errFanOutsFull is shared, because one fan-out may get it thousands of times.
var errFanOutsFull = &txerror.Error{Code: txerror.Overloaded, RetryAfter: countRetryAfter,
	Message: fmt.Sprintf("the node has reached the limit of %d children in fan-outs above %d", maxWideChildren, narrowFanOut)}

// capacity is the use of the limits above.
type capacity struct {
	taskCount, wideChildCount int
	// wideBatchCallCount is wideChildCount for RunCalls, whose finished calls keep their memory until it returns.
	wideBatchCallCount int
	// fencedBodyCounts has a key for each procedure with such bodies, and fencedBodyCount is the sum of its values.
	fencedBodyCounts map[string]int
	fencedBodyCount  int
	// outputBytes is the sum of tree.outputBytes. exemptTree, unless nil, has some and is exempt from the limit
	// on that sum, so that one of several large fan-outs succeeds.
	outputBytes int
	exemptTree  *tree
}

// getProcedureName returns the name of the procedure of t, for which its local children count too.
func (t *tree) getProcedureName() string {
	if t.root != nil {
		return t.root.procedureName
	}
	return string(t.procedureBytes)
}

func (t *tree) countFencedBody(change int) {
	r, name := t.runtime, t.getProcedureName()
	if r.fencedBodyCounts == nil {
		r.fencedBodyCounts = map[string]int{}
	}
	r.fencedBodyCount += change
	r.fencedBodyCounts[name] += change
	if r.fencedBodyCounts[name] == 0 {
		delete(r.fencedBodyCounts, name)
	}
}

// countBodyEnd follows the return of the body of a, or the decision not to start it.
func (a *Activity) countBodyEnd() {
	if a.hasTask {
		a.tree.runtime.taskCount--
	}
	if a.isBodyRunning && a.isFenced {
		a.tree.countFencedBody(-1)
	}
	a.isBodyRunning = false
}

// checkTaskCapacity returns an error if no further body of t may start.
func (t *tree) checkTaskCapacity() *txerror.Error {
	r := t.runtime
	if limit := max(maxTasks, 2*r.env.Settings.MaxRunningTransactions); r.taskCount >= limit {
		return r.refuseRequest(countRetryAfter, "runs %d procedures, and its limit is %d", r.taskCount, limit)
	}
	if r.fencedBodyCount < maxSpinningBodies {
		return nil
	}
	name := t.getProcedureName()
	if count := r.fencedBodyCounts[name]; count >= maxFencedBodies || count >= maxSpinningBodies && r.scheduler.IsSaturated() {
		return r.refuseRequest(countRetryAfter, "has %d runs of procedure %q that have not returned although their contexts have ended", count, name)
	}
	return nil
}

// checkFanOutCapacity lets a fan-out that is wide already grow further. Otherwise, in an overload, each would get
// some of its children and none would succeed.
func (a *Activity) checkFanOutCapacity() *txerror.Error {
	count := a.tree.runtime.wideChildCount
	if a.runningCount == narrowFanOut && count >= maxWideChildren || a.runningCount > narrowFanOut && count >= 8*maxWideChildren {
		return errFanOutsFull
	}
	return nil
}

// checkLinkCapacity returns an error if the link to peer does not admit payload.
func (r *Runtime) checkLinkCapacity(peer ident.NodeID, payload []byte) *txerror.Error {
	if r.env.Links.CanSend(peer, payload, r.env.Settings.MaxBulkBytes) {
		return nil
	}
	return r.refuseRequest(countRetryAfter, "has reached the limit of %d bytes of unsent inputs and outputs for node %s",
		r.env.Settings.MaxBulkBytes, r.env.Topology.GetNode(peer).Name)
}

// countOutput follows the completion of a call with output. It fails a tree whose parallel calls have returned too much.
func (c *Child) countOutput(output []byte) {
	t := c.parent.tree
	if c.parent.runningCount == 0 {
		t.releaseOutputBytes(t.outputBytes)
	} else if len(output) > link.MaxUnlimitedBytes {
		t.chargeOutputBytes(len(output))
	}
}

// chargeOutputBytes fences t if it or its executor holds too many large outputs.
func (t *tree) chargeOutputBytes(byteCount int) {
	r, limit := t.runtime, t.runtime.env.Settings.MaxBulkBytes
	t.outputBytes += byteCount
	r.outputBytes += byteCount
	switch {
	case t.outputBytes > limit:
		t.fenceTree(txerror.New(txerror.InvalidArgument, "parallel calls have returned %d bytes, above the limit %d", t.outputBytes, limit))
	case r.outputBytes <= limit/2 || r.exemptTree == t:
	case r.exemptTree == nil:
		r.exemptTree = t
	default:
		t.fenceTree(r.refuseRequest(countRetryAfter, "holds %d bytes of large outputs, and its limit is %d", r.outputBytes, limit/2))
	}
}

func (t *tree) releaseOutputBytes(byteCount int) {
	if t.outputBytes == 0 {
		return
	}
	r := t.runtime
	byteCount = min(byteCount, t.outputBytes)
	t.outputBytes -= byteCount
	r.outputBytes -= byteCount
	if t.outputBytes == 0 && r.exemptTree == t {
		r.exemptTree = nil
	}
}

// uncountOutput follows the receipt of output by the caller's code.
func (t *tree) uncountOutput(output []byte) {
	if len(output) > link.MaxUnlimitedBytes {
		t.releaseOutputBytes(len(output))
	}
}

// dropOutput frees the output of a finished child, which no code will receive from now on.
func (c *Child) dropOutput() {
	c.parent.tree.uncountOutput(c.payload)
	c.payload = nil
}

// uncountUnreceivedOutputs follows the end of a, whose code has not waited for all its futures.
func (a *Activity) uncountUnreceivedOutputs() {
	for index := 0; a.self != nil && a.tree.outputBytes > 0 && index < len(a.children); index++ {
		if c := a.children[index]; c != nil && !c.outcome.IsKnown() {
			a.tree.uncountOutput(c.payload)
		}
	}
}
