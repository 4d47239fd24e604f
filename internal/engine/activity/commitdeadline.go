package activity

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// A commit deadline is an event with the empty topic, which no application can emit. Like a write, it therefore reaches
// the root only through accepted activities. The root removes it before its decision (rule N11).

// commitDeadline is the state of a root's check of its commit deadline.
type commitDeadline struct {
	// milliseconds is the earliest deadline in Unix time. It is 0 without one.
	milliseconds int64
	// reading is nil until the last vote has arrived.
	reading *commitTimeReading
}

// commitTimeReading is a reading of cluster time for a commit deadline.
type commitTimeReading struct {
	// startMonotonic and startElapsed are the local clocks at its start. Only the former counts a pause in full, and only
	// the latter never steps back.
	startMonotonic, startElapsed time.Duration
	// latest bounds the cluster time at that start, if isDone.
	latest time.Duration
	isDone bool
}

// SetCommitDeadline lets the work of a commit only before the cluster time milliseconds, which is positive.
func (a *Activity) SetCommitDeadline(milliseconds int64) error {
	var value, event wire.Writer
	value.PutInt(milliseconds)
	changefeed.PutEvent(&event, "", "", value.Data)
	return a.EmitEvent(a.GetContext(), event.Data)
}

// extractCommitDeadline moves the deadlines from the events of the root, whose children have settled, to t.deadline.
func (t *root) extractCommitDeadline() {
	events := t.top.events
	t.top.events = events[:0]
	for r := (wire.Reader{Data: events}); r.HasMore(); events = r.Data {
		event := changefeed.ReadEvent(&r)
		if len(event.Topic) > 0 {
			t.top.events = append(t.top.events, events[:len(events)-len(r.Data)]...)
			continue
		}
		value := wire.Reader{Data: event.Value}
		milliseconds := value.GetInt()
		t.deadline.milliseconds = min(cmp.Or(t.deadline.milliseconds, milliseconds), milliseconds)
	}
}

// checkCommitDeadline follows the last vote, and is repeated in the step of the decision. Unless it reports true, it has
// aborted the root, or a reading of cluster time resumes or aborts it.
func (t *root) checkCommitDeadline() (isMet bool) {
	if t.deadline.milliseconds == 0 || t.isDiscardingWrites() {
		return true
	}
	env, reading := t.runtime.env, t.deadline.reading
	if reading == nil {
		t.deadline.reading = &commitTimeReading{startMonotonic: env.ReadMonotonicClock(), startElapsed: env.Clock.GetElapsed()}
		t.runtime.clusterTime.ReadTime(t.handleCommitTime)
		return false
	}
	if !reading.isDone {
		return false
	}
	readingAge := max(env.ReadMonotonicClock()-reading.startMonotonic, env.Clock.GetElapsed()-reading.startElapsed)
	if (reading.latest + readingAge).Milliseconds() >= t.deadline.milliseconds {
		t.fenceTree(txerror.New(txerror.Expired, "transaction %s may have passed its commit deadline %s", t.id,
			time.UnixMilli(t.deadline.milliseconds).UTC().Format(time.RFC3339Nano)))
		return false
	}
	return true
}

func (t *root) handleCommitTime(now walltime.Interval, err *txerror.Error) {
	if err != nil {
		t.fenceTree(err)
		return
	}
	t.deadline.reading.latest, t.deadline.reading.isDone = now.Latest, true
	t.top.scheduleFinish()
}
