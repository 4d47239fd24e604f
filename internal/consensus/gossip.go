package consensus

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A descriptor is committed, so it is true whoever sends it and however late it arrives. Its messages need no session.

const maxStartupPulls = 32

// gossip spreads descriptors to the nodes outside their groups, which need them to route. A node pushes what it
// learns, and periodically pulls what it has missed.
type gossip struct {
	pushPeers, pullPeers        []ident.NodeID
	nextPushAt, nextPullAt      time.Duration
	pullCount, startupPullCount int
	hasPulled                   bool
	// connectedPeers are asked in the next tick.
	connectedPeers []ident.NodeID
}

// SetGossipPeers names the nodes to which this one announces new descriptors, and those that it asks in turn for
// the ones that it lacks. Neither list includes Config.Self.
func (h *Host) SetGossipPeers(pushPeers, pullPeers []ident.NodeID) {
	h.gossip.pushPeers, h.gossip.pullPeers = pushPeers, pullPeers
}

// publishChanges stores and announces the changed entries, with at most one batch per HeartbeatInterval.
func (h *Host) publishChanges() {
	if !h.directory.HasChanges() || h.now < h.gossip.nextPushAt {
		return
	}
	changed := h.directory.TakeChanges()
	h.gossip.nextPushAt = h.now + h.config.HeartbeatInterval
	// The entry of a replica is stored as soon as it changes.
	if unsaved := slices.DeleteFunc(slices.Clone(changed), func(e *directory.Entry) bool { return e.HasReplica() }); len(unsaved) > 0 {
		h.config.Store.Commit(storage.Batch{Writes: container.ConvertSlice(unsaved, (*directory.Entry).EncodeWrite)})
	}
	for page := range slices.Chunk(changed, directory.PageLength) {
		for _, peer := range h.gossip.pushPeers {
			h.sendDescriptors(peer, page...)
		}
	}
}

func (h *Host) sendDescriptors(to ident.NodeID, entries ...*directory.Entry) {
	w := h.beginPayload(kindDescriptors)
	for _, e := range entries {
		w.PutUint32(uint32(e.Group))
		topology.PutDescriptor(w, &e.Descriptor)
	}
	h.config.Send(to, w.Data, false)
}

func (h *Host) handleDescriptors(from ident.NodeID, r *wire.Reader) {
	for r.HasMore() {
		id, descriptor := ident.GroupID(r.GetUint32()), topology.GetDescriptor(r)
		e := h.directory.FindEntry(id)
		if r.Err != nil || e == nil {
			continue
		}
		h.SetDescriptor(id, descriptor)
		if descriptor.GetVersion() == e.Descriptor.GetVersion() {
			h.recordConfirmation(e, from)
		}
	}
}

// exchangeDescriptor gives a group's descriptor to whichever of this node and peer has the lower version.
func (h *Host) exchangeDescriptor(peer ident.NodeID, id ident.GroupID, peerVersion uint64) {
	e := h.directory.FindEntry(id)
	switch {
	case e == nil:
	case peerVersion < e.Descriptor.GetVersion():
		h.sendDescriptors(peer, e)
	case peerVersion > e.Descriptor.GetVersion():
		h.requestDescriptor(peer, id)
	}
}

func (h *Host) requestDescriptor(peer ident.NodeID, id ident.GroupID) {
	w := h.beginPayload(kindDescriptorRequest)
	w.PutUint32(uint32(id))
	h.config.Send(peer, w.Data, false)
}

func (h *Host) handleDescriptorRequest(from ident.NodeID, r *wire.Reader) {
	h.SendDescriptor(from, ident.GroupID(r.GetUint32()))
}

// SendDescriptor sends the descriptor of a group, if it is known, to the node to.
func (h *Host) SendDescriptor(to ident.NodeID, id ident.GroupID) {
	if e := h.directory.FindEntry(id); e != nil {
		h.sendDescriptors(to, e)
	}
}

// pullDescriptors asks one peer per ElectionTimeout.
func (h *Host) pullDescriptors() {
	state := &h.gossip
	for _, peer := range state.connectedPeers {
		h.sendDigests(peer)
	}
	state.connectedPeers = nil
	if len(state.pullPeers) == 0 || h.now < state.nextPullAt {
		return
	}
	state.nextPullAt = h.now + h.config.ElectionTimeout
	state.pullCount++
	h.sendDigests(state.pullPeers[(state.pullCount+int(h.config.Self))%len(state.pullPeers)])
}

// ReportConnected reports a new connection to peer. A node that has just started asks several peers at once, because
// its disk may lack descriptors, and so may those of its nearest peers.
func (h *Host) ReportConnected(peer ident.NodeID) {
	if h.gossip.startupPullCount < maxStartupPulls {
		h.gossip.startupPullCount++
		h.gossip.connectedPeers = append(h.gossip.connectedPeers, peer)
	}
}

// HasPulledDirectory reports that a peer has sent the descriptors which the node lacked at its start.
func (h *Host) HasPulledDirectory() bool { return h.gossip.hasPulled }

func (h *Host) sendDigests(to ident.NodeID) {
	w := h.beginPayload(kindDirectoryDigests)
	w.PutBool(h.gossip.hasPulled)
	h.directory.PutDigests(w)
	h.config.Send(to, w.Data, false)
}

// AnswerDirectoryPull is Step for a node that may only read the descriptors. It ignores any other payload.
func (h *Host) AnswerDirectoryPull(from ident.NodeID, payload []byte) {
	r := wire.Reader{Data: payload}
	if r.GetByte() != messageVersion {
		return
	}
	if kind := messageKind(r.GetByte()); kind == kindDirectoryDigests || kind == kindDescriptorRequest {
		h.Step(from, payload)
	}
}

func (h *Host) handleDirectoryDigests(from ident.NodeID, r *wire.Reader) {
	hasPulled := r.GetBool()
	for _, page := range h.directory.ListDifferingPages(r) {
		h.sendDescriptors(from, page...)
	}
	if !hasPulled {
		h.config.Send(from, h.beginPayload(kindDirectoryEnd).Data, false)
	}
}
