package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A leader that resumes after a pause serves until its next quorum check, although a forced recovery may have replaced
// it. Neither that service nor its entries show a conflict, unless a quorum still follows the leader.

// resumption is the state of a leader from a pause until it commits a later entry.
type resumption struct {
	// term is 0 unless the leader waits for the commit of firstIndex, its first entry after the pause.
	term, firstIndex uint64
	// proposedAt is the monotonic time of the last served entry since the pause, if hasUndatedEntry.
	proposedAt      time.Duration
	hasUndatedEntry bool
}

// getMaxSilence returns the longest gap after which no forced recovery is expected.
func (h *Host) getMaxSilence() time.Duration { return max(h.config.ElectionTimeout, datingMargin) }

func (h *Host) getMonotonicTime() time.Duration {
	if h.config.Clock == nil {
		return 0
	}
	return h.config.Clock.GetMonotonic()
}

// detectPause returns the monotonic time. Every tick calls it.
func (h *Host) detectPause() time.Duration {
	now, previous := h.getMonotonicTime(), h.activeAt
	h.activeAt = now
	if now-previous <= h.getMaxSilence() {
		return now
	}
	h.quorumCheckedAt = h.now + answeringTimeouts*h.config.ElectionTimeout
	for _, g := range h.groups {
		g.servedAt = distantPast
		if g.state == raft.StateLeader && g.resumption.term != g.term {
			g.resumption = resumption{term: g.term, firstIndex: g.log.getLastIndex() + 1}
		}
	}
	return now
}

// HasRecentQuorum reports whether a quorum has answered the leader of a hosted group within maxAge. Unlike the leader's
// own quorum check, it counts the whole duration of a pause.
func (h *Host) HasRecentQuorum(id ident.GroupID, maxAge time.Duration) bool {
	g, now, answerCount := h.groupsByID[id], h.getMonotonicTime(), 0
	for _, m := range g.members {
		if m.isVoter && m.minAnsweredAt != 0 && now-m.minAnsweredAt < maxAge {
			answerCount++
		}
	}
	return answerCount >= g.getRemoteQuorum()
}

// dateResumedEntries follows a change of the commit index.
func (g *group) dateResumedEntries() {
	state := g.resumption
	if state.term != g.term || g.commitIndex < state.firstIndex {
		return
	}
	g.resumption = resumption{}
	if state.hasUndatedEntry {
		g.setAppendTime(state.proposedAt)
		g.writeRecord(nil)
		g.dateRecord, g.host.wal.isUrgent = dateRecord{firstIndex: state.firstIndex, position: g.lastPosition}, true
	}
}

// dateRecord is the last record of dateResumedEntries, which dates the entries from firstIndex.
type dateRecord struct {
	firstIndex uint64
	position   storage.Position
}

// awaitsDurableDate keeps a leader from acknowledging an entry whose date a crash could lose.
func (g *group) awaitsDurableDate() bool {
	return g.isServing && g.dateRecord.position > g.host.wal.durablePosition && g.appliedIndex+1 >= g.dateRecord.firstIndex
}
