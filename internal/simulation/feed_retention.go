package simulation

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// findLastExpired returns the timestamp of the last change that is older than FeedRetention, or that FeedRetentionBytes
// of its coordinator's changes follow. It returns 0 if there is none.
func (c *consumer) findLastExpired() clock.Timestamp {
	commits := slices.DeleteFunc(slices.Clone(c.transactions), func(t *transaction) bool { return t.LoggedTimestamp == 0 || len(t.ListEvents()) == 0 })
	slices.SortFunc(commits, func(left, right *transaction) int { return cmp.Compare(right.LoggedTimestamp, left.LoggedTimestamp) })
	laterBytes, cutoff := map[ident.GroupID]int64{}, c.getHighestClock().Add(-c.settings.FeedRetention)
	for _, t := range commits {
		timestamp := clock.Timestamp(t.LoggedTimestamp)
		// A fast clock ages a change in less than real time.
		isOld := timestamp < cutoff && (c.faults.config.HasClockFaults || c.cluster.GetTime()-t.startTime > c.settings.FeedRetention)
		if isOld || laterBytes[t.id.Coordinator] >= c.settings.FeedRetentionBytes {
			return timestamp
		}
		var w wire.Writer
		changefeed.PutChange(&w, changefeed.Change{Timestamp: timestamp, UnixMilliseconds: c.node.GetClock().GetWall().Milliseconds(),
			Events: encodeEvents(t.ListEvents()...)})
		laterBytes[t.id.Coordinator] += int64(len(w.Data))
	}
	return 0
}

// getHighestClock returns the highest fence clock of the nodes that are not stopped.
func (w *workload) getHighestClock() (highest clock.Timestamp) {
	for _, node := range w.cluster.GetNodes() {
		if !node.IsStopped() {
			highest = max(highest, node.GetEngine().GetStatus().Now)
		}
	}
	return highest
}
