// Package environmenttest connects the environments of a few nodes in memory, without an engine, for
// the tests of the state machines. The test moves time, frames and log entries itself.
package environmenttest

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/route"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The groups of the first site of NewTopology. Nodes 1 to 3 replicate every group.
const (
	Shard       ident.GroupID = 1
	Coordinator ident.GroupID = 2
)

// NewTopology returns three sites with one node, one shard and one coordinator each.
func NewTopology(t testing.TB) *topology.Topology {
	return buildTopology(t, []topology.SiteSpec{{Name: "a", Nodes: []string{"a1"}}, {Name: "b", Nodes: []string{"b1"}}, {Name: "c", Nodes: []string{"c1"}}})
}

// NewNumberedTopology returns siteCount sites of one node.
func NewNumberedTopology(t testing.TB, siteCount int) *topology.Topology {
	sites := make([]topology.SiteSpec, siteCount)
	for index := range sites {
		sites[index] = topology.SiteSpec{Name: fmt.Sprint("site-", index), Nodes: []string{fmt.Sprint("node-", index)}}
	}
	return buildTopology(t, sites)
}

func buildTopology(t testing.TB, sites []topology.SiteSpec) *topology.Topology {
	cluster, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// Source is a clock.Source whose reading the test sets.
type Source struct{ Elapsed time.Duration }

// GetMonotonic implements clock.Source.
func (s *Source) GetMonotonic() time.Duration { return s.Elapsed }

// GetWall implements clock.Source.
func (s *Source) GetWall() time.Duration { return s.Elapsed }

// Frame is a frame that a Node has transmitted.
type Frame struct {
	From, To ident.NodeID
	Data     []byte
}

// Node is the environment of one process, which records its output.
type Node struct {
	environment.Environment
	Source Source
	// LinkSet receives the output of Links in TakeFrames and TakeLoopback.
	LinkSet *link.Set
	// Frames and Proposals have the output that the test has not taken yet.
	Frames    []Frame
	Proposals [][]byte
	// Losses has the peer of each call of HandleLoss.
	Losses []ident.NodeID
	// QueuedBytes is what the transport reports as unwritten for each peer.
	QueuedBytes int
	// IsRelayed applies to the links that connect afterwards.
	IsRelayed bool
	// Err is the argument of Fail.
	Err error
}

// NewNode returns a node of NewTopology whose links are not connected and not paced.
func NewNode(t testing.TB, self ident.NodeID, incarnation link.Incarnation) *Node {
	return NewClusterNode(NewTopology(t), self, incarnation)
}

// NewClusterNode is NewNode for any topology.
func NewClusterNode(cluster *topology.Topology, self ident.NodeID, incarnation link.Incarnation, options ...func(*link.Config)) *Node {
	n := &Node{}
	n.Self, n.Topology, n.Settings = self, cluster, protocol.NewSettings()
	n.Policy, n.Logger, n.Random = n.Settings.GetPolicy(), slog.New(slog.DiscardHandler), rand.NewChaCha8([32]byte{})
	n.Clock = clock.New(&n.Source, false)
	n.Revocations = revocation.NewSet(n.Clock, len(n.Topology.Groups), func(revocation.Revocation) {})
	n.Links = link.NewOutbox(self, incarnation, n.Clock)
	config := link.Config{BulkBytes: protocol.NewSettings().BulkMessageBytes, Self: self, Incarnation: incarnation, Instance: instance.Legacy,
		NodeCount: len(n.Topology.Nodes), Clock: n.Clock, Revocations: n.Revocations,
		Counters: &n.Counters, Listener: n, GetQueuedBytes: func(ident.NodeID) int { return n.QueuedBytes },
		IsDirect: func(ident.NodeID) bool { return !n.IsRelayed },
		Transmit: func(peer ident.NodeID, frame []byte) {
			n.Frames = append(n.Frames, Frame{From: self, To: peer, Data: bytes.Clone(frame)})
		}}
	for _, applyOption := range options {
		applyOption(&config)
	}
	n.LinkSet = link.NewSet(config)
	n.Routes = route.NewTable(n.Topology, n.Links, n.Clock)
	n.Gate = admission.NewGate(admission.Config{NodeCount: 1})
	n.Propose = func(_ ident.GroupID, data []byte) { n.Proposals = append(n.Proposals, data) }
	n.Fail = func(err error) { n.Err = err }
	return n
}

// HandleLoss implements link.Listener.
func (n *Node) HandleLoss(peer ident.NodeID) {
	n.Losses = append(n.Losses, peer)
	n.updateOutbox(peer)
	n.Routes.HandleLoss(peer)
}

// HandleConnect implements link.Listener.
func (n *Node) HandleConnect(peer ident.NodeID) {
	n.updateOutbox(peer)
	n.Routes.HandleConnect(peer)
}

func (n *Node) updateOutbox(peer ident.NodeID) {
	n.Links.SetPeerState(peer, n.LinkSet.GetPeerState(peer))
	n.Links.SetLastHeard(n.LinkSet.GetLastHeard())
}

// Receive returns the messages of a frame from peer, if the node accepts it.
func (n *Node) Receive(peer ident.NodeID, frame []byte) []byte {
	defer n.updateOutbox(peer)
	return n.LinkSet.Receive(peer, frame)
}

// TakeLoopback returns the messages that the node has sent to itself since the last call.
func (n *Node) TakeLoopback() []byte {
	n.LinkSet.SendOutput(&n.Links.Output)
	return append([]byte(nil), n.LinkSet.TakeLoopback()...)
}

// HandleChanges implements link.Listener.
func (n *Node) HandleChanges(changes []topology.Change) error {
	next, err := n.Topology.ApplyChanges(changes...)
	if err == nil {
		n.Topology = next
		n.LinkSet.SetTopology(len(next.Nodes), next.Changes, false)
	}
	return err
}

// AdvanceClock lets duration pass, in steps below the jump cap.
func (n *Node) AdvanceClock(duration time.Duration) {
	for end := n.Source.Elapsed + duration; n.Source.Elapsed < end; n.Clock.Update() {
		n.Source.Elapsed = min(n.Source.Elapsed+50*time.Millisecond, end)
	}
}

// TakeFrames flushes the links and returns the frames since the last call.
func (n *Node) TakeFrames() []Frame {
	n.LinkSet.SendOutput(&n.Links.Output)
	n.LinkSet.Flush(0)
	frames := n.Frames
	n.Frames = nil
	return frames
}

// DeliverTo passes the node's frames for peer, discards the others, and returns the messages that peer accepted.
func (n *Node) DeliverTo(peer *Node) (messages []byte) {
	for _, frame := range n.TakeFrames() {
		if frame.To == peer.Self {
			messages = append(messages, peer.Receive(n.Self, frame.Data)...)
		}
	}
	return messages
}

// ConnectTo connects the links between the node and peer.
func (n *Node) ConnectTo(peer *Node) {
	n.Links.Connect(peer.Self)
	n.DeliverTo(peer)
	peer.DeliverTo(n)
}
