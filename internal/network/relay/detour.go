package relay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// probeInterval separates the probes of one detour.
	probeInterval = 100 * time.Millisecond
	// pathCheckInterval separates the checks of all direct links.
	pathCheckInterval = 50 * time.Millisecond
	// A peer that has been silent for silenceTimeout after a frame is probed directly, and one probeInterval later also
	// through a third node.
	silenceTimeout = 150 * time.Millisecond
	// pathTimeout is how long a path works after the departure of a probe that it has answered.
	pathTimeout = time.Second
	// candidateCount is the number of third nodes with the shortest paths, which are tried first and most often.
	candidateCount = 4
	// directFailbackDelay is how long the direct link must work before frames return to it.
	directFailbackDelay = 3 * time.Second
	// maxLag bounds the time by which a late peer delays the detection of a cut.
	maxLag = time.Second
	// A path probe is the frame of an envelope: its sender's local time, and the marker of a bundle.
	pathProbeBytes = 8 + markerBytes
)

// lag is the excess of the last direct probe's round trip over the configured one. A peer that answers late is
// overloaded, or this node is, and probes at the usual rate would keep it so.
type lag struct{ duration, measuredAt time.Duration }

// getDuration returns 0 for a lag that is small or old.
func (l lag) getDuration(now time.Duration) time.Duration {
	if l.duration < probeInterval || now-l.measuredAt > 2*l.duration+pathTimeout {
		return 0
	}
	return l.duration
}

// detour carries the frames for a direct peer through a third node. Its times are local.
//
// A change of path fails the calls in flight. So a detour starts only after two successive probes have returned through
// it while the direct link was silent, which no pause or delay of the peer causes. It ends only once it is empty.
type detour struct {
	// silentSince, unless 0, is the time of the first frame to the peer since the last one from it on the direct link.
	silentSince, sentAt time.Duration
	ticker              timer.Ticker
	attemptCount        int
	// candidate answered a probe at candidateAt, and via is the third node or 0.
	candidate, via ident.NodeID
	candidateAt    time.Duration
	// The two paths work until these times. The direct one has worked since directSince.
	viaUntil, directUntil, directSince time.Duration
	// From drainingSince, unless that is 0, frames wait in held for a later probe to return through via.
	drainingSince time.Duration
	held          [][]byte
	// successor, unless 0, has answered a probe since via withdrew, and replaces it after the drain.
	successor           ident.NodeID
	successorProbeCount int
}

// sendDirect sends a frame to a destination whose path has no relay.
func (r *Router) sendDirect(destination ident.NodeID, frame []byte) {
	n := r.getNeighbour(destination)
	switch d := &n.detour; {
	case d.via == 0:
		d.sentAt = r.config.GetElapsed()
		d.silentSince = cmp.Or(d.silentSince, d.sentAt)
		if n.isReserved {
			r.queueEnvelope(destination, envelope{source: r.config.Self, destination: destination, frame: frame})
		} else {
			r.transmitData(n, frame)
		}
	case d.drainingSince != 0:
		d.held = append(d.held, bytes.Clone(frame))
	default:
		r.queueEnvelope(d.via, envelope{source: r.config.Self, destination: destination, frame: frame})
	}
}

// GetDetour returns the third node through which the frames for peer travel, or 0.
func (r *Router) GetDetour(peer ident.NodeID) ident.NodeID { return r.getNeighbour(peer).detour.via }

// ListDetouredPeers returns the peers for which GetDetour is not 0.
func (r *Router) ListDetouredPeers() (peers []ident.NodeID) {
	for _, n := range r.neighbours {
		if n != nil && n.detour.via != 0 {
			peers = append(peers, n.id)
		}
	}
	return peers
}

func (r *Router) checkPaths(now time.Duration) {
	isDue := r.pathTicker.Fire(now, pathCheckInterval)
	if !isDue || !r.config.AllowsDetours {
		return
	}
	for _, n := range r.neighbours {
		switch {
		case n == nil:
		case n.detour.via != 0:
			r.checkDetour(n, now)
		case n.detour.silentSince != 0 && now-n.detour.silentSince >= silenceTimeout+n.lag.getDuration(now):
			r.probeSilentPeer(n, now)
		}
	}
}

func (r *Router) probeSilentPeer(n *neighbour, now time.Duration) {
	d := &n.detour
	if now-d.sentAt > pathTimeout {
		*d = detour{}
		return
	}
	isDue := d.ticker.Fire(now, max(probeInterval, n.lag.getDuration(now)))
	if !isDue {
		return
	}
	r.sendPathProbe(n.id, n.id, now, flagProbe)
	if d.hasCandidate(now) {
		r.sendPathProbe(n.id, d.candidate, now, flagProbe)
	} else if d.attemptCount > 0 {
		r.probeCandidate(n.id, d.attemptCount-1, now)
	}
	d.attemptCount++
}

func (r *Router) probeCandidate(peer ident.NodeID, attemptIndex int, now time.Duration) {
	if candidates := r.listCandidates(peer, now); len(candidates) > 0 {
		r.sendPathProbe(peer, candidates[getCandidateIndex(attemptIndex, len(candidates))], now, flagProbe)
	}
}

// getCandidateIndex alternates, after the first candidateCount attempts, between those candidates and all others.
func getCandidateIndex(attemptIndex, count int) int {
	if attemptIndex < candidateCount || count <= candidateCount {
		return attemptIndex % count
	}
	round := (attemptIndex - candidateCount) / 2
	if (attemptIndex-candidateCount)%2 == 1 {
		return round % candidateCount
	}
	return candidateCount + round%(count-candidateCount)
}

// listCandidates returns the connected nodes that may dial peer or its site: the candidateCount with the shortest paths to peer, then those that
// share a group with peer, and then the rest. Withdrawn nodes come last, and only if peer has no detour.
func (r *Router) listCandidates(peer ident.NodeID, now time.Duration) (candidates []ident.NodeID) {
	layout := r.config.Topology
	if layout.GetNode(peer).IsRemoved || layout.GetNode(r.config.Self).IsRemoved {
		return nil
	}
	ranks := map[ident.NodeID]int{}
	for index := range layout.Groups {
		if replicas := layout.Groups[index].Replicas; slices.Contains(replicas, peer) {
			for _, node := range replicas {
				ranks[node] = -1
			}
		}
	}
	canForward := func(via ident.NodeID) bool {
		site := layout.GetNode(via).Site
		return ranks[via] < 0 || !r.plan.HasPaths(site, layout.GetNode(peer).Site) || r.plan.IsForwarder(site, via)
	}
	var withdrawn []ident.NodeID
	for _, n := range r.neighbours {
		if n == nil || n.id == peer || !n.isConnected || n.detour.via != 0 || layout.GetNode(n.id).IsRemoved || !canForward(n.id) {
			continue
		}
		switch {
		case n.detour.silentSince != 0 && now-n.detour.silentSince >= silenceTimeout:
		case now >= n.withdrawnUntil:
			candidates = append(candidates, n.id)
		case r.GetDetour(peer) == 0:
			withdrawn = append(withdrawn, n.id)
		}
	}
	getRoundTrip := func(via ident.NodeID) time.Duration {
		site := layout.GetNode(via).Site
		return layout.GetRoundTrip(r.site, site) + layout.GetRoundTrip(site, layout.GetNode(peer).Site)
	}
	slices.SortStableFunc(candidates, func(left, right ident.NodeID) int { return cmp.Compare(getRoundTrip(left), getRoundTrip(right)) })
	slices.SortStableFunc(candidates[min(len(candidates), candidateCount):], func(left, right ident.NodeID) int { return ranks[left] - ranks[right] })
	return append(candidates, withdrawn...)
}

func (r *Router) checkDetour(n *neighbour, now time.Duration) {
	d := &n.detour
	if now >= d.viaUntil {
		held := d.held
		*d = detour{via: d.successor, viaUntil: now + pathTimeout}
		for _, frame := range held {
			r.sendDirect(n.id, frame)
		}
		return
	}
	isDue := d.ticker.Fire(now, probeInterval)
	if !isDue {
		return
	}
	switch isWithdrawn := now < r.getNeighbour(d.via).withdrawnUntil; {
	case d.drainingSince != 0:
	case d.successor != 0, now < d.directUntil && (isWithdrawn || now-d.directSince >= directFailbackDelay):
		d.drainingSince = now
	case isWithdrawn:
		r.probeCandidate(n.id, d.successorProbeCount, now)
		d.successorProbeCount++
	}
	r.sendPathProbe(n.id, n.id, now, flagProbe)
	r.sendPathProbe(n.id, d.via, now, flagProbe)
}

// sendPathProbe sends a probe or its reply to peer through via, which may be peer.
func (r *Router) sendPathProbe(peer, via ident.NodeID, sentAt time.Duration, flag uint32) {
	var frame [pathProbeBytes]byte
	binary.LittleEndian.PutUint64(frame[:], uint64(sentAt))
	binary.LittleEndian.PutUint32(frame[pathProbeBytes-markerBytes:], minMarker|flag)
	r.queueEnvelope(via, envelope{source: r.config.Self, destination: peer, frame: frame[:]})
}

// getProbeMarker returns less than minMarker unless e is a path probe or its reply.
func (e envelope) getProbeMarker() uint32 {
	if len(e.frame) != pathProbeBytes {
		return 0
	}
	return binary.LittleEndian.Uint32(e.frame[pathProbeBytes-markerBytes:])
}

// deliverEnvelope handles an envelope for this node that has arrived from via.
func (r *Router) deliverEnvelope(via ident.NodeID, e envelope) {
	marker := e.getProbeMarker()
	if marker < minMarker {
		if via == e.source {
			r.getNeighbour(via).detour.recordDirectFrame()
		}
		r.deliverData(e.source, e.frame)
		return
	}
	switch sentAt := time.Duration(binary.LittleEndian.Uint64(e.frame)); {
	case r.config.Topology.GetNode(e.source) == nil:
	case marker&flagProbe != 0:
		r.sendPathProbe(e.source, via, sentAt, flagReply)
	default:
		r.handlePathReply(r.getNeighbour(e.source), via, sentAt)
	}
}

func (r *Router) handlePathReply(n *neighbour, via ident.NodeID, sentAt time.Duration) {
	switch d, now := &n.detour, r.config.GetElapsed(); {
	case via == n.id:
		if now >= d.directUntil {
			d.directSince = now
		}
		d.directUntil = sentAt + pathTimeout
		n.lag = lag{duration: min(now-sentAt-r.getRoundTrip(n.id), maxLag), measuredAt: now}
		d.recordDirectFrame()
	case via == d.via && d.drainingSince != 0 && sentAt >= d.drainingSince:
		d.viaUntil, r.pathTicker = 0, timer.Ticker{}
	case via == d.via:
		d.viaUntil = sentAt + pathTimeout
	case d.via != 0 && d.drainingSince == 0 && now < r.getNeighbour(d.via).withdrawnUntil:
		d.successor = cmp.Or(d.successor, via)
	case d.via != 0 || d.silentSince == 0 || sentAt < d.silentSince:
	case via == d.candidate && sentAt >= d.candidateAt && now-d.candidateAt >= probeInterval:
		d.via, d.viaUntil, d.directUntil = via, sentAt+pathTimeout, 0
	case !d.hasCandidate(now):
		d.candidate, d.candidateAt = via, now
	}
}

func (d *detour) hasCandidate(now time.Duration) bool {
	return d.candidate != 0 && now-d.candidateAt <= pathTimeout
}

func (d *detour) recordDirectFrame() { d.silentSince, d.attemptCount, d.candidate = 0, 0, 0 }
