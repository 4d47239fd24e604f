package relay

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A bundle is envelopes and a marker: minMarker plus flags. A frame of package link ends with a length, which is far below minMarker.
const (
	markerBytes = 4
	minMarker   = math.MaxUint32 &^ (flagProbe | flagReply)
	// flagProbe asks for a bundle with flagReply. Any other bundle shows only that one direction works.
	flagProbe, flagReply = 1, 2
)

// maxHopCount ends a cycle, which nodes with different lists of relays can form.
const maxHopCount = 2 * topology.MaxRelaysPerSite

// envelope is a frame that hopCount relays have forwarded.
type envelope struct {
	source, destination ident.NodeID
	hopCount            byte
	frame               []byte
}

func (e envelope) encodeFields(w *wire.Writer) {
	w.PutUint32(uint32(e.source))
	w.PutUint32(uint32(e.destination))
	w.PutByte(e.hopCount)
	w.PutBytes(e.frame)
}

func decodeEnvelope(r *wire.Reader) envelope {
	return envelope{source: ident.NodeID(r.GetUint32()), destination: ident.NodeID(r.GetUint32()), hopCount: r.GetByte(), frame: r.GetBytes()}
}

// maxBundleBytes is the size above which the next envelope starts a new bundle. Each hop forwards a bundle only once it
// has all of it.
const maxBundleBytes = 32 << 10

// queueEnvelope discards e if next is 0.
func (r *Router) queueEnvelope(next ident.NodeID, e envelope) {
	if next == 0 {
		return
	}
	n := r.getNeighbour(next)
	if len(n.bundle.Data) > maxBundleBytes {
		n.fullBundles, n.bundle.Data = append(n.fullBundles, n.bundle.Data), nil
	}
	e.encodeFields(&n.bundle)
	r.scheduleBundle(n)
}

// Flush transmits the bundles that are due, and returns the time until the next one is, at most limit.
func (r *Router) Flush(limit time.Duration) time.Duration {
	now, interval := r.config.GetElapsed(), r.config.BundleInterval
	r.checkLocalRelay(now)
	r.checkPaths(now)
	if r.relayTicker.Fire(now, probeInterval) {
		r.measureQueues()
		r.probeFirstRelays(now)
		r.checkRelays(now)
	}
	r.releaseHeldEnvelopes(now)
	for n := range r.pending.Iterate() {
		if delay := n.pacer.GetDelay(now, interval); delay > 0 && len(n.fullBundles) == 0 {
			limit = min(limit, delay)
			continue
		}
		n.pacer.Record(now, interval)
		if len(n.bundle.Data) > 0 {
			r.scheduleProbe(n, now)
		}
		for _, data := range n.fullBundles {
			r.transmitBundle(n, data)
		}
		if n.bundle.Data = r.transmitBundle(n, n.bundle.Data)[:0]; cap(n.bundle.Data) > 8*maxBundleBytes {
			n.bundle.Data = nil
		}
		n.fullBundles, n.flags = nil, 0
		n.pending.Remove()
	}
	return limit
}

func (r *Router) transmitBundle(n *neighbour, envelopes []byte) (bundle []byte) {
	bundle = binary.LittleEndian.AppendUint32(envelopes, minMarker|n.flags)
	r.transmitData(n.id, bundle)
	return bundle
}

// Receive handles a frame or a bundle from the connection to peer. It passes parts of data to Config.Deliver.
func (r *Router) Receive(peer ident.NodeID, data []byte) {
	end := len(data) - markerBytes
	if end == 0 && binary.LittleEndian.Uint32(data) == withdrawalMarker {
		r.handleWithdrawal(peer)
		return
	}
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) < minMarker {
		r.getNeighbour(peer).detour.recordDirectFrame()
		r.config.Deliver(peer, data)
		return
	}
	n, marker := r.getNeighbour(peer), binary.LittleEndian.Uint32(data[end:])
	if n.heardUntil = r.config.GetElapsed() + announcementLifetime; marker&flagReply != 0 {
		n.isDown, n.replyDeadline = false, 0
	}
	if marker&flagProbe != 0 {
		n.flags |= flagReply
		r.scheduleBundle(n)
	}
	isDenylisted := r.config.IsDenylisted != nil && r.config.IsDenylisted(peer)
	for reader := (wire.Reader{Data: data[:end]}); reader.HasMore(); {
		switch e := decodeEnvelope(&reader); {
		case reader.Err != nil || e.hopCount > maxHopCount || r.config.Topology.GetNode(e.destination) == nil,
			isDenylisted && e.source != peer:
			r.config.Counters.DroppedFrames++
		case e.destination == r.config.Self:
			r.deliverEnvelope(peer, e)
		default:
			if e.getProbeMarker() != minMarker|flagProbe {
				r.detourUsedUntil = r.config.GetElapsed() + pathTimeout
			}
			e.hopCount++
			r.config.Counters.RelayedFrames++
			r.routeEnvelope(e)
		}
	}
}
