package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A node dates each group's last forced recovery, and its replica's last served entry, on its own wall clock. Nodes
// exchange only ages, so no offset between their clocks matters.

const (
	// clockTolerance is the largest error of a date that is not corrected.
	clockTolerance = 100 * time.Millisecond
	// datingMargin covers clockTolerance in both dates, and the drift of the clocks.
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
func (h *Host) followClockStep() { h.setWallOffset(h.getWallOffset()) }

func (h *Host) setWallOffset(wallOffset time.Duration) {
	step := wallOffset - h.wallOffset
	if step.Abs() <= clockTolerance {
		return
	}
	h.wallOffset += step
	h.offsets.steppedAt = h.getMonotonicTime()
	h.offsets.addStep(step)
	for _, g := range h.groups {
		if g.appendedAt != 0 {
			g.appendedAt, g.hasUnloggedDate = g.appendedAt+step, true
		}
	}
	for _, e := range h.directory.entries {
		if e != nil && e.forcedAt != 0 && step < 0 {
			h.shiftRecoveryTime(e, step)
		}
	}
}

func (h *Host) shiftRecoveryTime(e *directoryEntry, step time.Duration) {
	e.forcedAt += step
	if e.minForcedAt != 0 {
		e.minForcedAt += step
	}
	h.saveEntry(e)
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
			e.forcedAt, e.minForcedAt = 0, 0
			h.saveEntry(e)
		}
	}
}

// dateEntries precedes the record of entries. One of an earlier term was dated by the quorum of that term, or else
// commits only before a served entry of this one.
func (g *group) dateEntries(entries []*raftpb.Entry) {
	if !g.host.hasServedEntry(entries, g.term) {
		return
	}
	now := g.host.detectPause()
	switch g.term {
	case g.resumption.term:
		g.resumption.proposedAt, g.resumption.hasUndatedEntry = now, true
	case g.lastAppend.term:
		// The process may have paused since the receipt.
		g.setAppendTime(g.lastAppend.receivedAt)
	default:
		g.setAppendTime(now)
	}
}

func (h *Host) hasServedEntry(entries []*raftpb.Entry, term uint64) bool {
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetTerm() == term && h.isServedEntry(entry.Data) })
}

func (h *Host) isServedEntry(data []byte) bool {
	return isProposal(data) && (h.config.IsServedEntry == nil || h.config.IsServedEntry(data))
}

func (g *group) setAppendTime(monotonic time.Duration) {
	g.appendedAt = g.host.convertToWallTime(monotonic)
}

func (h *Host) convertToWallTime(monotonic time.Duration) time.Duration {
	wallOffset := h.getWallOffset()
	h.setWallOffset(wallOffset)
	return monotonic + wallOffset
}

func (g *group) logChangedDate() {
	// As in advanceRelocation, a record must not follow unrecorded damage or precede a snapshot's installation.
	if g.hasUnloggedDate && g.host.isDamageSaved() && g.inbound == nil && g.detached == nil {
		g.hasUnloggedDate = false
		g.writeRecord(nil)
	}
}

// leaderContact is the last append or heartbeat of a member.
type leaderContact struct {
	term uint64
	// receivedAt is monotonic time, which includes a pause of the process.
	receivedAt time.Duration
	// appendTerm is the term of the last append.
	appendTerm uint64
	// isUnconfirmed holds from a message that may be late, at unconfirmedAt, until the leader sends the group's descriptor after that.
	isUnconfirmed                bool
	unconfirmedAt, nextRequestAt time.Duration
}

// checkLeaderContact records an append or heartbeat, and returns false if it may have waited in a socket buffer during a
// pause or partition. The date of its entries could then follow a recovery that they precede, so the leader must resend them.
func (g *group) checkLeaderContact(m *member, message *raftpb.Message) bool {
	h, contact, term := g.host, &m.contact, message.GetTerm()
	if h.config.Clock == nil {
		return true
	}
	now, isAppend := h.config.Clock.GetMonotonic(), message.GetType() == raftpb.MsgApp
	mayBeLate := term == contact.term && now-contact.receivedAt > h.getMaxSilence()
	if isAppend && term != contact.appendTerm {
		// No earlier message bounds the delay of a term's first append. After an election it has no served entry.
		contact.appendTerm, mayBeLate = term, mayBeLate || h.hasServedEntry(message.Entries, term)
	}
	if mayBeLate {
		contact.unconfirmedAt = now
	}
	contact.isUnconfirmed = mayBeLate || contact.isUnconfirmed && term == contact.term
	contact.term, contact.receivedAt = term, now
	if contact.isUnconfirmed && h.now >= contact.nextRequestAt {
		contact.nextRequestAt = h.now + h.config.HeartbeatInterval
		h.requestEcho(m.peer)
		h.requestDescriptor(m.peer.id, g.id)
	}
	if isAppend && !contact.isUnconfirmed {
		g.lastAppend = *contact
	}
	return !contact.isUnconfirmed
}

// confirmContact follows a descriptor of m, which may have waited in the same buffer. The groups that receive the
// content of one buffer share an echo.
func (m *member) confirmContact() {
	if state := &m.peer.echo; state.hasAnswer && state.minSentAt >= m.contact.unconfirmedAt-clockTolerance {
		m.contact.isUnconfirmed = false
	}
}

func (e *directoryEntry) isRecoveryTimeUncertain() bool {
	return e.forcedAt != 0 && (e.minForcedAt == 0 || e.forcedAt-e.minForcedAt > datingMargin)
}

// getClockTag changes with each restart and each step of the wall clock.
func (h *Host) getClockTag() uint64 {
	h.followClockStep()
	return h.incarnation ^ uint64(h.wallOffset)
}

func (h *Host) beginAgeMessage(kind messageKind, e *directoryEntry, clockTag uint64, requestedAt time.Duration) *wire.Writer {
	w := h.beginPayload(kind)
	w.Data = append(w.Data, make([]byte, emptyHeaderBytes)...)
	w.PutUint32(uint32(e.id))
	w.PutUint(e.descriptor.Generation)
	w.PutFixed(clockTag)
	w.PutInt(int64(requestedAt))
	return w
}

func (h *Host) requestRecoveryAge(voter ident.NodeID, e *directoryEntry) {
	h.config.Send(voter, h.beginAgeMessage(kindAgeRequest, e, h.getClockTag(), h.getWallTime()).Data, false)
}

// handleAgeMessage subtracts an answer's age from the time of its request, so a delay only makes the result earlier.
func (h *Host) handleAgeMessage(from ident.NodeID, kind messageKind, r *wire.Reader) {
	r.Data = r.Data[min(emptyHeaderBytes, len(r.Data)):]
	e, ownClockTag := h.directory.findEntry(ident.GroupID(r.GetUint32())), h.getClockTag()
	generation, clockTag, requestedAt := r.GetUint(), r.GetFixed(), time.Duration(r.GetInt())
	if r.Err != nil || e == nil || e.forced != nil || generation != e.descriptor.Generation {
		return
	}
	if kind == kindAgeRequest {
		h.compareClock(from, h.getWallTime(), false)
		// Any other node would add the errors of its own clock, which the requester cannot measure against the source's.
		g := h.groupsByID[e.id]
		isSource := g != nil && g.isRecoverySource && !g.isSuperseded() || generation != 0 && generation == e.forcedGeneration
		if isSource && e.minForcedAt != 0 {
			w := h.beginAgeMessage(kindAgeAnswer, e, clockTag, requestedAt)
			w.PutInt(int64(h.getWallTime() - e.minForcedAt))
			h.config.Send(from, w.Data, false)
		}
	} else if age := time.Duration(r.GetInt()); r.Err == nil && clockTag == ownClockTag && e.forcedAt != 0 {
		h.handleRecoveryTime(from, e, 0, requestedAt-age)
	}
}

func (h *Host) setMinForcedAt(e *directoryEntry, minForcedAt time.Duration) {
	if minForcedAt != e.minForcedAt {
		e.minForcedAt = minForcedAt
		h.saveEntry(e)
	}
}
