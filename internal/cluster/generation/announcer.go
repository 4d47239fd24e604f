package generation

import (
	"encoding/binary"
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// An announcement is an instance, a generation and announcementMarker. The frames of packages link and relay end with a
// length far below the marker, or with a marker above it.
const (
	announcementMarker = 0xFFFF_FF00
	markerBytes        = 4
)

// Announcer tells the node's generation at the start of each connection, and passes those of peers to the Lifecycle.
// It needs no engine, so a frozen or stopped node takes part too. It is not safe for concurrent use.
type Announcer struct {
	Lifecycle *Lifecycle
	// Transmit sends a frame, which it copies, on the connection to peer. Only Flush calls it.
	Transmit func(peer ident.NodeID, frame []byte)

	pendingPeers []ident.NodeID
	// highest has the highest generation of each instance that an empty directory has heard of.
	highest map[instance.ID]ID
}

// Announce makes the next Flush tell peer the node's generation.
func (a *Announcer) Announce(peer ident.NodeID) {
	// Generation 0 supersedes no other.
	if a.Lifecycle.GetState().Generation.Counter > 0 && !slices.Contains(a.pendingPeers, peer) {
		a.pendingPeers = append(a.pendingPeers, peer)
	}
}

// Flush transmits the announcements.
func (a *Announcer) Flush() {
	for _, peer := range a.pendingPeers {
		state := a.Lifecycle.GetState()
		var w wire.Writer
		instance.PutID(&w, state.Instance)
		PutID(&w, state.Generation)
		a.Transmit(peer, binary.LittleEndian.AppendUint32(w.Data, announcementMarker))
	}
	a.pendingPeers = nil
}

// IsAnnouncement reports whether frame is for Announcer.Receive.
func IsAnnouncement(frame []byte) bool {
	return len(frame) >= markerBytes && binary.LittleEndian.Uint32(frame[len(frame)-markerBytes:]) == announcementMarker
}

// Receive is Observe for an announcement. It ignores a malformed one.
func (a *Announcer) Receive(announcement []byte) error {
	r := wire.Reader{Data: announcement[:len(announcement)-markerBytes]}
	cluster := instance.ReadID(&r)
	id := ReadID(&r)
	if r.Err != nil {
		return nil
	}
	return a.Observe(cluster, id)
}

// Observe handles the generation of a peer. That of another instance never stops the node.
func (a *Announcer) Observe(cluster instance.ID, id ID) error {
	state := a.Lifecycle.GetState()
	switch {
	case state.IsEmpty() && id.Counter > a.highest[cluster].Counter:
		if a.highest == nil {
			a.highest = map[instance.ID]ID{}
		}
		a.highest[cluster] = id
	case cluster == state.Instance:
		return a.Lifecycle.Observe(id)
	}
	return nil
}

// Join makes an empty directory a member of the highest generation of cluster that it has heard of.
func (a *Announcer) Join(cluster instance.ID) (ID, error) {
	id, isRecovered := a.highest[cluster]
	if !isRecovered {
		id = GetInitialID(cluster)
	}
	return id, a.Lifecycle.Join(cluster, id)
}
