package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A node dates each group's last forced recovery, and its replica's last served entry, on its own wall clock. Nodes
// exchange only ages, so no offset between their clocks matters.

const (
	// clockTolerance is the largest error of a date that is not corrected.
	clockTolerance = 100 * time.Millisecond
	// datingMargin covers clockTolerance in both dates, and the delay of the message with a recovery's age.
	datingMargin = 500 * time.Millisecond
	// MinOutageDuration is how long before a ForceRecovery a replica must have stopped, so that it does not conflict.
	MinOutageDuration = datingMargin + 2*clockTolerance
)

// Clock reads the node's clocks.
type Clock interface {
	GetWall() time.Duration
	GetMonotonic() time.Duration
}

func (h *Host) getWallTime() time.Duration {
	if h.config.Clock == nil {
		return 0
	}
	return h.config.Clock.GetWall()
}

func (h *Host) getWallOffset() time.Duration {
	if h.config.Clock == nil {
		return 0
	}
	// A pause between the readings would pass as a step.
	for {
		monotonic, wall := h.config.Clock.GetMonotonic(), h.config.Clock.GetWall()
		if h.config.Clock.GetMonotonic()-monotonic < clockTolerance/10 {
			return wall - monotonic
		}
	}
}

// followClockStep keeps the age of each date across a step of the wall clock. A forward step may be a suspension of the
// machine, so a recovery ages by it.
func (h *Host) followClockStep() {
	step := h.getWallOffset() - h.wallOffset
	if step.Abs() <= clockTolerance {
		return
	}
	h.wallOffset += step
	for _, g := range h.groups {
		if g.appendedAt != 0 {
			g.appendedAt, g.hasUnloggedDate = g.appendedAt+step, true
		}
	}
	for _, e := range h.directory.entries {
		if e != nil && e.forcedAt != 0 && step < 0 {
			e.forcedAt += step
			h.saveEntry(e)
		}
	}
}

// checkStoredDates bounds the last entry by the replay if the log has no valid date. A date in the future shows that the
// clock has stepped back, by an unknown amount, so the node no longer knows the age of any recovery.
func (h *Host) checkStoredDates(groups []*group) {
	now, hasSteppedBack := h.getWallTime(), false
	for _, g := range groups {
		hasSteppedBack = hasSteppedBack || g.appendedAt > now
		if g.hasUnloggedDate || g.appendedAt > now || g.lastPosition == 0 && g.manifest.last.index > 0 {
			g.appendedAt, g.hasUnloggedDate = now, g.lastPosition != 0
		}
	}
	for _, e := range h.directory.entries {
		if e != nil && e.forcedAt != 0 && (hasSteppedBack || e.forcedAt > now) {
			e.forcedAt = 0
			h.saveEntry(e)
		}
	}
}

// dateEntries precedes the record of entries. One of an earlier term was dated by the quorum of that term, or else
// commits only before a served entry of this one.
func (g *group) dateEntries(entries []*raftpb.Entry) {
	isServedEntry := g.host.config.IsServedEntry
	if slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetTerm() == g.term && isProposal(entry.Data) && (isServedEntry == nil || isServedEntry(entry.Data))
	}) {
		g.host.followClockStep()
		g.appendedAt = g.host.getWallTime()
	}
}

func (g *group) logChangedDate() {
	// As in advanceRelocation, a record must not follow unrecorded damage or precede a snapshot's installation.
	if g.hasUnloggedDate && g.host.isDamageSaved() && g.inbound == nil && g.detached == nil {
		g.hasUnloggedDate = false
		g.writeRecord(nil)
	}
}
