package relay

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/retransmit"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A bundle is envelopes, the result of encodeStatus, the length of the envelopes, and minMarker. A frame of package link
// ends with a length, which is far below minMarker.
const (
	markerBytes, lengthBytes = 4, 4
	minMarker                = math.MaxUint32 &^ (flagProbe | flagReply)
	// The marker of a detour's probe has flagProbe, and that of its reply flagReply.
	flagProbe, flagReply = 1, 2
)

const (
	// maxBundleBytes is the size above which the next envelope starts a new bundle. Each hop forwards a bundle only once it
	// has all of it.
	maxBundleBytes = 32 << 10
	// While more than maxForwardedBytes wait for all connections, a hop with more than minHopBytes gets no forwarded frame.
	// A sender limits only its own frames, so nothing else bounds their sum.
	maxForwardedBytes, minHopBytes = 256 << 20, 1 << 20
	// queueCheckInterval separates the measurements of that sum, and the repeats of a withdrawal.
	queueCheckInterval = 100 * time.Millisecond
)

// envelope is a frame on its path. Its receiver forwards it to via, or else to destination or its site, so no cycle can form.
type envelope struct {
	source, destination, via ident.NodeID
	// isExpedited asks each hop to send its bundle early.
	isExpedited bool
	frame       []byte
}

func (e envelope) encodeFields(w *wire.Writer) {
	w.PutUint32(uint32(e.source))
	w.PutUint32(uint32(e.destination))
	viaAndFlag := uint32(e.via) << 1
	if e.isExpedited {
		viaAndFlag |= 1
	}
	w.PutUint32(viaAndFlag)
	w.PutBytes(e.frame)
}

func decodeEnvelope(r *wire.Reader) envelope {
	source, destination, viaAndFlag := ident.NodeID(r.GetUint32()), ident.NodeID(r.GetUint32()), r.GetUint32()
	return envelope{source: source, destination: destination, via: ident.NodeID(viaAndFlag >> 1), isExpedited: viaAndFlag&1 != 0, frame: r.GetBytes()}
}

func (r *Router) queueEnvelope(next ident.NodeID, e envelope) {
	n := r.getNeighbour(next)
	if len(n.bundle.Data) > maxBundleBytes {
		n.fullBundles, n.bundle.Data = append(n.fullBundles, n.bundle.Data), nil
	}
	e.encodeFields(&n.bundle)
	r.scheduleBundle(n)
}

// Flush transmits the bundles that are due, and returns the time until the next one is, at most limit.
func (r *Router) Flush(limit time.Duration) time.Duration {
	now := r.config.GetElapsed()
	r.runTimers(now)
	for n := range r.pending.Iterate() {
		if delay := r.getBundleDelay(n, now); delay > 0 && len(n.fullBundles) == 0 && !n.isReserved {
			limit = min(limit, delay)
			continue
		}
		n.pacer.Record(now, r.getInterval(n))
		last := n.bundle.Data
		for _, envelopes := range n.fullBundles {
			r.transmitBundle(n, envelopes, now)
		}
		if r.transmitBundle(n, last, now); cap(n.bundle.Data) > 8*maxBundleBytes {
			n.bundle.Data = nil
		}
		n.fullBundles, n.isReserved, n.isExpedited = nil, false, false
		n.pending.Remove()
	}
	return limit
}

func (r *Router) runTimers(now time.Duration) {
	r.checkPaths(now)
	r.runPlanning(now)
	if len(r.localRelays) > 0 && r.selectionTicker.Fire(now, selectionInterval) {
		r.selectPaths(now)
	}
	r.streams.Flush()
	if r.adaptationTicker.Fire(now, adaptationPeriod) {
		r.adaptIntervals()
	}
	if r.idleTicker.Fire(now, idlePeriod) {
		r.closeIdleConnections()
	}
	if r.queueTicker.Fire(now, queueCheckInterval) {
		r.measureQueues()
		r.repeatWithdrawal()
	}
}

// transmitBundle leaves the buffer of envelopes, emptied, in n.bundle.
func (r *Router) transmitBundle(n *neighbour, envelopes []byte, now time.Duration) {
	if len(envelopes) > 0 {
		n.bundleCount++
	}
	n.bundle.Data = envelopes
	r.encodeStatus(&n.bundle, n, now, len(envelopes) > 0)
	bundle := binary.LittleEndian.AppendUint32(n.bundle.Data, uint32(len(envelopes)))
	bundle = binary.LittleEndian.AppendUint32(bundle, minMarker)
	r.transmitData(n, bundle)
	n.bundle.Data = bundle[:0]
}

// splitBundle returns the parts of data, unless that is no bundle.
func splitBundle(data []byte) (envelopes, status []byte, isBundle bool) {
	end := len(data) - lengthBytes - markerBytes
	if end < 0 || binary.LittleEndian.Uint32(data[end+lengthBytes:]) != minMarker {
		return nil, nil, false
	}
	length := min(uint64(binary.LittleEndian.Uint32(data[end:])), uint64(end))
	return data[:length], data[length:end], true
}

// VisitOwnFrames calls visit with each frame that sender has built in data, which it has passed to Config.Transmit.
func VisitOwnFrames(sender ident.NodeID, data []byte, visit func(frame []byte)) {
	visitSegment := func(segment []byte) {
		if frame := retransmit.GetNewFrame(segment); len(frame) > 0 {
			visit(frame)
		}
	}
	envelopes, _, isBundle := splitBundle(data)
	if !isBundle {
		visitSegment(data)
	}
	for reader := (wire.Reader{Data: envelopes}); reader.HasMore(); {
		if e := decodeEnvelope(&reader); e.source == sender && e.getProbeMarker() < minMarker {
			visitSegment(e.frame)
		}
	}
}

// Receive handles a frame or a bundle from the connection to peer. It passes parts of data to Config.Deliver.
func (r *Router) Receive(peer ident.NodeID, data []byte) {
	n := r.getNeighbour(peer)
	n.isIdle = false
	envelopes, status, isBundle := splitBundle(data)
	if !isBundle {
		n.detour.recordDirectFrame()
		r.deliverData(peer, data)
		return
	}
	if len(envelopes) > 0 {
		n.bundleCount++
	}
	r.mergeStatus(&wire.Reader{Data: status}, n, r.config.GetElapsed())
	isDenylisted := r.isDenylisted(peer)
	for reader := (wire.Reader{Data: envelopes}); reader.HasMore(); {
		switch e := decodeEnvelope(&reader); {
		case reader.Err != nil || isDenylisted && e.source != peer:
			r.config.Counters.DroppedFrames++
		case e.destination == r.config.Self:
			r.deliverEnvelope(peer, e)
		default:
			r.forwardEnvelope(e)
		}
	}
}

func (r *Router) forwardEnvelope(e envelope) {
	next := r.selectNextHop(e)
	if next == 0 || r.isHopFull(next) {
		r.config.Counters.DroppedFrames++
		return
	}
	if e.getProbeMarker() != minMarker|flagProbe {
		r.forwardedUntil = r.config.GetElapsed() + pathTimeout
	}
	r.config.Counters.RelayedFrames++
	e.via = 0
	r.queueEnvelope(next, e)
	if e.isExpedited {
		r.expediteBundle(r.getNeighbour(next))
	}
}

func (r *Router) isHopFull(hop ident.NodeID) bool {
	return r.queuedBytes > maxForwardedBytes && r.config.GetQueuedBytes(hop) > minHopBytes
}

func (r *Router) measureQueues() {
	r.queuedBytes = 0
	for _, n := range r.neighbours {
		if n != nil && r.config.GetQueuedBytes != nil {
			r.queuedBytes += r.config.GetQueuedBytes(n.id)
		}
	}
}

func (r *Router) repeatWithdrawal() {
	if !r.isWithdrawn {
		return
	}
	for _, n := range r.neighbours {
		if n != nil && n.isConnected {
			r.scheduleBundle(n)
		}
	}
}
