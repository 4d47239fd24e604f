package activity

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// A commit deadline is an event with the empty topic, which no application can emit. Like a write, it therefore reaches
// the root only through accepted activities. The root removes it before its decision (rule N11).

// commitDeadline is the state of a root's check of its commit deadline.
type commitDeadline struct {
	// milliseconds is the earliest deadline in Unix time. It is 0 without one, and once the check has passed.
	milliseconds int64
	isReading    bool
}

// SetCommitDeadline lets the work of a commit only before the cluster time milliseconds, which is positive.
func (a *Activity) SetCommitDeadline(milliseconds int64) error {
	if a.tree.root == nil && !a.tree.runtime.env.HasVersion(version.V5) {
		// A root of the previous release would ignore the deadline, and add the event to the feed.
		return txerror.New(txerror.Unavailable, "a commit deadline in a procedure at a shard needs cluster version %d; finalize the upgrade", version.V5)
	}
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

// checkCommitDeadline follows the last vote, so that no client and no shard can delay the decision after it. Unless
// it reports true, a reading of cluster time resumes or aborts the root.
func (t *root) checkCommitDeadline() (isMet bool) {
	if t.deadline.milliseconds == 0 || t.isDiscardingWrites() {
		return true
	}
	if !t.deadline.isReading {
		t.deadline.isReading = true
		t.runtime.readClusterTime(t.handleCommitTime)
	}
	return false
}

func (t *root) handleCommitTime(now walltime.Interval, err *txerror.Error) {
	if err == nil && now.Latest.Milliseconds() >= t.deadline.milliseconds {
		err = txerror.New(txerror.Expired, "transaction %s may have passed its commit deadline %s", t.id,
			time.UnixMilli(t.deadline.milliseconds).UTC().Format(time.RFC3339Nano))
	}
	if err != nil {
		t.fenceTree(err)
		return
	}
	t.deadline = commitDeadline{}
	t.top.scheduleFinish()
}
