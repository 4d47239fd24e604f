package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// A hop is probed every loadedProbeInterval while it carries frames or is late with a reply, and otherwise every
	// standbyProbeInterval, because some networks delay the packets to an idle peer.
	loadedProbeInterval, standbyProbeInterval = 40 * time.Millisecond, 500 * time.Millisecond
	// unusedStandbyInterval replaces standbyProbeInterval for a standby that has answered, because all nodes of its site probe it.
	unusedStandbyInterval = 2 * time.Second
	// delaySampleCount is the number of round trips from which a hop's delay is estimated.
	delaySampleCount = 8
	// silentDelay is the delay of a hop that does not work. It exceeds every other delay, and sums of it do not overflow.
	silentDelay = time.Hour
)

// hopProbe measures the round trip to one neighbour. Its times are local.
type hopProbe struct {
	// isAnswered is false before the first reply, and from a broken connection until the next reply.
	isAnswered bool
	// sentAt is the time of the last probe. awaitedSince, unless 0, is that of an unanswered one.
	sentAt, awaitedSince time.Duration
	samples              [delaySampleCount]time.Duration
	sampleCount          int
	// roundTrip is the second highest sample, so that repeated stalls count and a single one does not.
	roundTrip, lowestRoundTrip time.Duration
	// lateness is the excess of the last answered probe's round trip over baseRoundTrip, the lowest on the connection.
	// Unlike a sample, it omits the wait for earlier probes, which may be lost.
	lateness, baseRoundTrip time.Duration
}

func (n *neighbour) isProbeDue(now time.Duration, hasFrames bool) bool {
	p := &n.probe
	if n.isStandby && !n.isCandidate && !hasFrames && p.isAnswered {
		return now-p.sentAt >= unusedStandbyInterval
	}
	waitTime := now - cmp.Or(p.awaitedSince, now)
	if hasFrames || waitTime > p.roundTrip+loadedProbeInterval && waitTime < standbyProbeInterval {
		return now-p.sentAt >= loadedProbeInterval
	}
	return p.sentAt == 0 || now-p.sentAt >= standbyProbeInterval
}

// recordProbe returns the time that the probe carries, which is not 0.
func (p *hopProbe) recordProbe(now time.Duration) time.Duration {
	p.sentAt = max(now, 1)
	p.awaitedSince = cmp.Or(p.awaitedSince, p.sentAt)
	return p.sentAt
}

// recordReply handles the reply to the probe of the time probedAt, which has waited for its bundle for holdTime.
func (p *hopProbe) recordReply(now, probedAt, holdTime time.Duration) {
	if probedAt > p.sentAt {
		// The probe is from an earlier process of this node.
		return
	}
	roundTrip := max(now-probedAt-holdTime, 0)
	if !p.isAnswered {
		*p = hopProbe{isAnswered: true, sentAt: p.sentAt, baseRoundTrip: roundTrip}
	}
	p.baseRoundTrip = min(p.baseRoundTrip, roundTrip)
	p.lateness = roundTrip - p.baseRoundTrip
	sample := max(now-min(probedAt, cmp.Or(p.awaitedSince, probedAt))-holdTime, 0)
	p.samples[p.sampleCount%delaySampleCount] = sample
	p.sampleCount++
	samples := p.samples
	sorted := samples[:min(p.sampleCount, delaySampleCount)]
	slices.Sort(sorted)
	p.lowestRoundTrip, p.roundTrip = sorted[0], sorted[max(len(sorted)-2, 0)]
	if p.awaitedSince = 0; p.sentAt > probedAt {
		p.awaitedSince = p.sentAt
	}
}

// getDelay returns the recent round trip to n, or silentDelay if n has withdrawn or does not answer.
func (n *neighbour) getDelay(now time.Duration) time.Duration {
	p := &n.probe
	waitTime := now - cmp.Or(p.awaitedSince, now)
	if !p.isAnswered || now < n.withdrawnUntil || waitTime >= min(p.roundTrip, p.lowestRoundTrip+maxLag)+silenceTimeout {
		return silentDelay
	}
	return max(p.roundTrip, waitTime)
}

func (r *Router) scheduleProbes(neighbours []*neighbour, now time.Duration) {
	for _, n := range neighbours {
		if n.isProbeDue(now, false) {
			r.scheduleBundle(n)
		}
	}
}

// encodeStatus writes what a bundle tells n besides its envelopes: the revisions of the plan, a withdrawal, the interval, a
// probe and a reply. A reply to a node of the same site also has the machine's load, and a relay's delay to each partner.
func (r *Router) encodeStatus(w *wire.Writer, n *neighbour, now time.Duration, hasFrames bool) {
	r.encodeRevisions(w, n)
	w.PutBool(r.isWithdrawn)
	putMilliseconds(w, r.getRequestedInterval(n))
	var probedAt time.Duration
	if (n.isProbed || n.isCandidate) && n.isProbeDue(now, hasFrames) {
		probedAt = n.probe.recordProbe(now)
	}
	w.PutUint(uint64(probedAt))
	w.PutUint(uint64(n.owedProbe))
	if n.owedProbe == 0 {
		return
	}
	n.owedProbe = 0
	// Batching would make a loaded path look slower than a standby one. A longer wait is a stall, and counts.
	putMilliseconds(w, min(now-n.owedSince, r.getInterval(n)))
	if r.config.Topology.GetNode(n.id).Site != r.site {
		return
	}
	r.encodeLoad(w, n)
	for _, partners := range [...][]*neighbour{r.partners, r.standbyPartners} {
		for _, partner := range partners {
			w.PutUint32(uint32(partner.id))
			putMilliseconds(w, partner.getDelay(now))
		}
	}
}

// mergeStatus reads the result of encodeStatus.
func (r *Router) mergeStatus(reader *wire.Reader, n *neighbour, now time.Duration) {
	r.mergeRevisions(reader, n, now)
	isWithdrawn, interval := reader.GetBool(), getMilliseconds(reader)
	probedAt, answeredProbe := time.Duration(reader.GetUint()), time.Duration(reader.GetUint())
	if reader.Err != nil {
		return
	}
	if n.advertisedInterval = min(interval, standbyProbeInterval); isWithdrawn {
		n.withdrawnUntil = now + withdrawalLifetime
	}
	if probedAt > 0 {
		n.owedProbe, n.owedSince = probedAt, now
		r.scheduleBundle(n)
	}
	if answeredProbe <= 0 {
		return
	}
	n.probe.recordReply(now, answeredProbe, getMilliseconds(reader))
	if reader.HasMore() {
		n.load.recordLoad(now, decodeLoad(reader))
	}
	for reader.HasMore() {
		ingress, delay := r.config.Topology.GetNode(ident.NodeID(reader.GetUint32())), getMilliseconds(reader)
		if reader.Err == nil && ingress != nil && r.selectors[ingress.Site] != nil {
			r.selectors[ingress.Site].recordReport(n.id, ingress.ID, delay)
		}
	}
}

func putMilliseconds(w *wire.Writer, duration time.Duration) {
	w.PutUint32(uint32(duration.Milliseconds()))
}

func getMilliseconds(reader *wire.Reader) time.Duration {
	return min(time.Duration(reader.GetUint32())*time.Millisecond, silentDelay)
}
