package consensus

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A wall clock may change while its node is down. So a node stores its offset from each peer's wall clock, and takes
// any change of it across a restart for an error of its own dates, in the direction that can only add a conflict.

const (
	// offsetTolerance covers the age of a frame's wall clock reading at its sender and at its receiver.
	offsetTolerance = 2 * clockTolerance
	// minRaiseSamples is the number of successive readings that raise an offset. A delay can make any of them too high.
	minRaiseSamples = 3
	// maxReadingInterval is the longest time between two readings of a peer that is no outage of the link.
	maxReadingInterval = time.Second
	// gainMergePeriod is the duration of contact after which a further gain replaces the previous one. It covers the
	// delivery of the peer's descriptors.
	gainMergePeriod = 30 * time.Second
)

type clockOffsets struct {
	// peers is indexed by node ID.
	peers     []peerOffset
	isChanged bool
	// startedAt is the monotonic time of the start. appliedLoss has been subtracted from the dates of earlier recoveries.
	startedAt, appliedLoss time.Duration
	// steppedAt is the monotonic time of the last step of the wall clock.
	steppedAt time.Duration
	// ticket is the last batch with such a date.
	ticket storage.Ticket
}

type peerOffset struct {
	// offset is this node's wall clock minus the peer's, if isKnown. isReplayed holds from a start until the result
	// of a comparison without a long delay is durable.
	offset              time.Duration
	isKnown, isReplayed bool
	lastReading         time.Duration
	// minHighSample is the lowest of the last highSampleCount samples, which all exceed offset.
	minHighSample   time.Duration
	highSampleCount int
	// unseenStep is the sum of this node's clock steps since confirmClockStep last succeeded, which the peer's stored offset may lack.
	unseenStep time.Duration
	// nextRequestAt paces the requests of confirmGenerations.
	nextRequestAt time.Duration
	outage        outageGain
}

// outageGain records the last outage of a link during which the offset has risen, as it does by drift. It is not stored.
type outageGain struct {
	// lastSample is the offset from lastReading. heardAt and endedAt are monotonic times, or 0.
	lastReading, lastSample, heardAt time.Duration
	offsetBefore, endedAt            time.Duration
}

func (o *outageGain) recordReading(reading, sample, now time.Duration) {
	if reading == o.lastReading {
		return
	}
	if o.heardAt != 0 && now-o.heardAt > maxReadingInterval && sample > o.lastSample+offsetTolerance {
		if o.endedAt == 0 || o.heardAt-o.endedAt > gainMergePeriod {
			o.offsetBefore = o.lastSample
		}
		o.offsetBefore, o.endedAt = min(o.offsetBefore, o.lastSample), now
	}
	o.lastReading, o.lastSample, o.heardAt = reading, sample, now
}

// PutClockOffsets encodes the offsets for the caller's node record.
func (h *Host) PutClockOffsets(w *wire.Writer) {
	h.followClockStep()
	wire.PutList(w, h.offsets.peers, func(w *wire.Writer, p peerOffset) {
		w.PutBool(p.isKnown)
		if p.isKnown {
			w.PutInt(p.offset.Milliseconds())
		}
	})
	h.offsets.isChanged = false
}

// ReadClockOffsets restores the result of PutClockOffsets, which an earlier release omits.
func (h *Host) ReadClockOffsets(r *wire.Reader) {
	if !r.HasMore() {
		return
	}
	h.offsets.peers = wire.GetList(r, func(r *wire.Reader) peerOffset {
		if !r.GetBool() {
			return peerOffset{}
		}
		return peerOffset{offset: time.Duration(r.GetInt()) * time.Millisecond, isKnown: true, isReplayed: true}
	})
}

// CompareClocks must be called about ten times a second. It reports whether the offsets need a PutClockOffsets.
func (h *Host) CompareClocks(nodes []ident.NodeID) bool {
	h.followClockStep()
	// A recovered replica has heard every member in its generation, so none has forced a recovery before the start.
	// confirmGenerations covers the other nodes.
	mayRaise, now := true, h.getWallTime()
	for _, g := range h.groups {
		mayRaise = mayRaise && g.recovery.isComplete
	}
	for _, id := range nodes {
		h.compareClock(id, now, mayRaise)
	}
	return h.offsets.isChanged
}

func (h *Host) getPeerWallTime(id ident.NodeID) (reading, roundTrip time.Duration) {
	if h.config.GetPeerWallTime == nil {
		return 0, 0
	}
	return h.config.GetPeerWallTime(id)
}

func (h *Host) compareClock(id ident.NodeID, now time.Duration, mayRaise bool) {
	state := &h.offsets
	reading, roundTrip := h.getPeerWallTime(id)
	if reading == 0 {
		return
	}
	state.peers = container.Extend(state.peers, int(id)+1)
	p, sample := &state.peers[id], now-reading
	if reading == p.lastReading {
		return
	}
	p.outage.recordReading(reading, sample, h.getMonotonicTime())
	if p.unseenStep != 0 && h.confirmClockStep(id) {
		p.unseenStep = 0
	}
	if p.isReplayed {
		h.backdateRecoveries(p.offset - sample - offsetTolerance)
	}
	p.lastReading, p.isReplayed = reading, p.isReplayed && (roundTrip > datingMargin || state.ticket > h.durableTicket)
	switch {
	case p.isKnown && sample <= p.offset+offsetTolerance:
		if p.highSampleCount = 0; p.isReplayed || sample >= p.offset-clockTolerance/2 {
			return
		}
	case !mayRaise || roundTrip > datingMargin:
		return
	case sample > state.getOffset(id)+offsetTolerance && !h.confirmGenerations(id, p):
		return
	case p.isKnown:
		if p.highSampleCount > 0 {
			sample = min(sample, p.minHighSample)
		}
		if p.minHighSample, p.highSampleCount = sample, p.highSampleCount+1; p.highSampleCount < minRaiseSamples {
			return
		}
	}
	*p, state.isChanged = peerOffset{offset: sample, isKnown: true, lastReading: reading, unseenStep: p.unseenStep, outage: p.outage}, true
}

// confirmClockStep follows a frame of the node id, and reports whether that node has read the clock since its last step.
// A link may fail in one direction, so a member must answer an echo request.
func (h *Host) confirmClockStep(id ident.NodeID) bool {
	p := h.peersByID[id]
	if p == nil || p.echo.hasAnswer && p.echo.minSentAt >= h.offsets.steppedAt+offsetTolerance {
		return true
	}
	h.requestEcho(p)
	return false
}

// confirmGenerations reports whether the node id has sent, since the start, its descriptor of each group whose date
// precedes the start. Otherwise it requests them: a node that is no member may have forced a recovery too.
func (h *Host) confirmGenerations(id ident.NodeID, p *peerOffset) bool {
	isConfirmed, isRequestDue := true, h.now >= p.nextRequestAt
	for _, g := range h.groups {
		if g.hasReplayedDate() && !slices.Contains(g.descriptorSenders, id) {
			if isConfirmed = false; isRequestDue {
				p.nextRequestAt = h.now + h.config.ElectionTimeout
				h.requestDescriptor(id, g.id)
			}
		}
	}
	return isConfirmed
}

// hasReplayedDate reports that the last served entry precedes the start. A later one follows every recovery from before it.
func (g *group) hasReplayedDate() bool {
	return g.appendedAt != 0 && g.appendedAt <= g.host.offsets.startedAt+g.host.wallOffset
}

func (g *group) recordDescriptorSender(from ident.NodeID) {
	if g.hasReplayedDate() && !slices.Contains(g.descriptorSenders, from) {
		g.descriptorSenders = append(g.descriptorSenders, from)
	}
}

func (o *clockOffsets) addStep(step time.Duration) {
	for index := range o.peers {
		o.peers[index].offset += step
		o.peers[index].unseenStep += step
		o.peers[index].outage.lastSample += step
		o.peers[index].outage.offsetBefore += step
		o.peers[index].highSampleCount = 0
	}
	o.isChanged = true
}

// getUnseenGain returns the largest forward step of the wall clock that one of nodes has not seen. It hides an equal
// gain of that node's clock from subtractClockGain.
func (h *Host) getUnseenGain(nodes []ident.NodeID) (gain time.Duration) {
	h.followClockStep()
	for _, id := range nodes {
		if int(id) < len(h.offsets.peers) && h.offsets.peers[id].isKnown {
			gain = max(gain, h.offsets.peers[id].unseenStep)
		}
	}
	return gain
}

// backdateRecoveries handles the time that the wall clock may have lost while the node was down.
func (h *Host) backdateRecoveries(loss time.Duration) {
	step := h.offsets.appliedLoss - loss
	if step >= 0 {
		return
	}
	h.offsets.appliedLoss = loss
	startedAt := h.convertToWallTime(h.offsets.startedAt)
	for _, e := range h.directory.entries {
		if e != nil && e.forcedAt != 0 && e.forcedAt <= startedAt {
			h.shiftRecoveryTime(e, step)
			h.offsets.ticket = e.ticket
		}
	}
}

// subtractClockGain makes a lower bound of a recovery's time, from voter, comparable with the dates that precede the
// start. A later recovery follows all those entries, whatever the clock has gained while the node was down.
func (h *Host) subtractClockGain(voter ident.NodeID, minForcedAt time.Duration) time.Duration {
	reading, _ := h.getPeerWallTime(voter)
	if reading == 0 || minForcedAt > h.convertToWallTime(h.offsets.startedAt) {
		return minForcedAt
	}
	return minForcedAt - max(h.getWallTime()-reading-h.offsets.getOffset(voter)-offsetTolerance, 0)
}

// subtractOutageGain is subtractClockGain for a recovery that precedes the end of an outage of the link to voter.
// The age of that recovery lacks what the clock of this node has gained on that of voter meanwhile.
func (h *Host) subtractOutageGain(voter ident.NodeID, minForcedAt time.Duration) time.Duration {
	reading, _ := h.getPeerWallTime(voter)
	if reading == 0 || int(voter) >= len(h.offsets.peers) {
		return minForcedAt
	}
	h.followClockStep()
	outage, sample := &h.offsets.peers[voter].outage, h.getWallTime()-reading
	outage.recordReading(reading, sample, h.getMonotonicTime())
	if outage.endedAt == 0 || minForcedAt > h.convertToWallTime(outage.endedAt) {
		return minForcedAt
	}
	return minForcedAt - max(sample-outage.offsetBefore-offsetTolerance, 0)
}

// getOffset returns, for a node without an offset, the lowest of the others, and at most 0.
func (o *clockOffsets) getOffset(id ident.NodeID) (lowest time.Duration) {
	for index, p := range o.peers {
		switch {
		case !p.isKnown:
		case index == int(id):
			return p.offset
		default:
			lowest = min(lowest, p.offset)
		}
	}
	return lowest
}
