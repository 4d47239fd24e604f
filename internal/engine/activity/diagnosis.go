package activity

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/stage"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// slowLatency is the latency from which a commit is logged.
	slowLatency = 500 * time.Millisecond
	// logInterval separates an executor's log records of one kind, so that they cost nothing during an overload.
	logInterval = time.Second
	// maxDescribedRecords bounds the records of a sequence in an error.
	maxDescribedRecords = 4
)

// appendWait adds to the cause of an interruption what the activity waited for, unless subject is empty.
func appendWait(cause *txerror.Error, subject string) *txerror.Error {
	if subject == "" {
		return cause
	}
	described := *cause
	described.Message += " while waiting for " + subject
	return &described
}

// describeWait names one thing that a running activity waits for, or returns "".
func (a *Activity) describeWait() string {
	if a.phase != phaseRunning || a.isFenced {
		return ""
	}
	if a.waits != nil && len(a.waits.accesses) > 0 {
		return a.waits.accesses[0].describeWait()
	}
	for _, c := range a.children[max(len(a.children)-maxInspectedChildren, 0):] {
		if subject := c.describeWait(); subject != "" {
			return subject
		}
	}
	return ""
}

func (c *Child) describeWait() string {
	switch {
	case !c.isRunning():
		return ""
	case c.local != nil:
		return c.local.describeWait()
	case c.shard == 0:
		// The call waits for the serial lock, and has not been dispatched.
		return ""
	default:
		return c.describeTarget() + " at shard " + c.getShardName() + c.describeCalleeWait()
	}
}

// describeCalleeWait returns a suffix with the last wait that the callee has reported, or "".
func (c *Child) describeCalleeWait() string {
	if wait := c.getExtra().calleeWait; wait != "" {
		return ", which waited for " + wait
	}
	return ""
}

// describeTarget names the procedure or the records of a running call.
func (c *Child) describeTarget() string {
	if c.flags&(protocol.CallOperation|protocol.CallSequence) == 0 {
		return "procedure " + getCallName(c.flags, c.procedure)
	}
	var records []string
	r := wire.Reader{Data: c.payload}
	for len(r.Data) > 0 && r.Data[0] != protocol.FallbackMarker && len(records) < maxDescribedRecords {
		records = append(records, describeRecord(protocol.GetOperation(&r).Key))
	}
	return strings.Join(records, " or ")
}

func describeRecord(key protocol.Key) string { return fmt.Sprintf("record %q", key.Name) }

func (w *accessWait) describeWait() string {
	t := w.activity.tree
	subject := describeRecord(w.Operation.Key) + " at shard " + t.runtime.env.Topology.GetGroup(t.shard).Name
	if w.IsFrozen() {
		return "a split that moves " + subject
	}
	if w.IsLoading() {
		return "a disk read of " + subject
	}
	return subject + w.DescribeHolder()
}

// takeLogPermit reports whether an abort with code, or for 0 a slow commit, may be logged now.
func (r *Runtime) takeLogPermit(code txerror.Code) bool {
	next, now := &r.logTimes[min(int(code), len(r.logTimes)-1)], r.env.Clock.GetElapsed()
	if now < *next {
		return false
	}
	*next = now + logInterval
	return true
}

func (t *root) recordAbort(cause *txerror.Error, duration time.Duration) {
	r := t.runtime
	// A keyed run may have any name, which would fill the table.
	if r.procedures[t.procedureName] != nil {
		r.env.Stages.RecordAbort(t.procedureName, cause.Code)
	}
	if cause.GetRetryClass() == txerror.RetryNever && cause.Code != txerror.Canceled {
		// Such an error is the application's answer, and may have its data.
		return
	}
	mayLog := r.takeLogPermit(cause.Code)
	if mayLog {
		r.env.Logger.Info("a transaction aborted", "transaction", t.id.String(), "procedure", fmt.Sprintf("%.64s", cmp.Or(t.procedureName, interactiveName)),
			"duration", duration, "code", cause.Code.String(), "cause", fmt.Sprintf("%.512s", cause.Message))
	}
}

func (t *root) logSlowCommit(latency time.Duration, durations stage.Durations) {
	mayLog := t.runtime.takeLogPermit(0)
	if !mayLog {
		return
	}
	env := t.runtime.env
	attributes := []any{"transaction", t.id.String(), "procedure", t.procedureName, "duration", latency}
	for index, duration := range durations {
		attributes = append(attributes, stage.Names[index], duration)
	}
	if callee := env.Topology.GetNode(t.stages.Node); callee != nil {
		attributes = append(attributes, "callee_node", callee.Name)
	}
	env.Logger.Info("a transaction was slow", attributes...)
}
