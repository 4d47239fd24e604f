package link_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const originID, relayID, destinationID ident.NodeID = 1, 2, 3

// hopNode implements link.Hops and link.Marks. Its marks are its ID and its attachments.
type hopNode struct {
	*environmenttest.Node
	bundleDelay time.Duration
	// elements has the received ones, and marks the marks that preceded each.
	elements, marks [][]byte
	lastMarks       []byte
}

func (n *hopNode) GetHops(ident.NodeID) (next, via ident.NodeID) { return relayID, 0 }

func (n *hopNode) ReserveBundle(ident.NodeID) time.Duration { return n.bundleDelay }

func (n *hopNode) EncodeSection(w *wire.Writer, to ident.NodeID) {
	w.PutByte(byte(n.Self))
	for _, group := range n.LinkSet.ListAttachments(to) {
		w.PutByte(byte(group))
	}
}

func (n *hopNode) MergeSection(r *wire.Reader, _ ident.NodeID) { n.lastMarks = slices.Clone(r.Data) }

// deliverBatches passes the node's frames to peer, and lets peer handle their batches.
func (n *hopNode) deliverBatches(peer *hopNode) {
	for r := (wire.Reader{Data: n.DeliverTo(peer.Node)}); r.HasMore(); {
		if _, kind, fields := link.GetMessage(&r); kind == protocol.MessageHopBatch {
			peer.LinkSet.ReceiveBatch(fields, func(_ ident.NodeID, message []byte) {
				peer.elements, peer.marks = append(peer.elements, slices.Clone(message)), append(peer.marks, peer.lastMarks)
			})
		}
	}
}

// hopPath has links from the origin to the relay, and from there to the destination.
type hopPath struct{ origin, relay, destination *hopNode }

func newHopPath(t *testing.T) hopPath {
	newNode := func(id ident.NodeID) *hopNode {
		n := &hopNode{}
		n.Node = environmenttest.NewClusterNode(environmenttest.NewTopology(t), id, link.Incarnation(id),
			func(config *link.Config) { config.Hops, config.Marks = n, n })
		return n
	}
	p := hopPath{newNode(originID), newNode(relayID), newNode(destinationID)}
	p.origin.ConnectTo(p.relay.Node)
	p.relay.ConnectTo(p.destination.Node)
	return p
}

func (p hopPath) sendElement() {
	p.origin.Links.Send(destinationID, &protocol.Outcomes{Closed: p.origin.Clock.GetNow(), Batching: protocol.BatchingOnly})
}

func (p hopPath) forwardBatches() {
	p.origin.deliverBatches(p.relay)
	p.relay.deliverBatches(p.destination)
}

func (p hopPath) requireElementCount(t *testing.T, expected int) {
	t.Helper()
	if actual := len(p.destination.elements); actual != expected {
		t.Fatalf("setup: %d elements have arrived, expected %d", actual, expected)
	}
}

func TestElementOvertakesClock(t *testing.T) {
	p := newHopPath(t)
	p.origin.AdvanceClock(500 * time.Millisecond)
	p.sendElement()
	p.forwardBatches()
	p.requireElementCount(t, 1)
	if actual, closed := p.destination.Clock.GetNow(), p.origin.Clock.GetNow(); actual < closed {
		t.Errorf("the closed timestamp %d has arrived at the clock reading %d", closed, actual)
	}
}

func TestElementOvertakesRevocation(t *testing.T) {
	p, id := newHopPath(t), ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 1, Sequence: 1}
	p.origin.Revocations.Add(revocation.Revocation{Transaction: id, Expiry: clock.Never})
	p.sendElement()
	p.forwardBatches()
	p.requireElementCount(t, 1)
	if !p.destination.Revocations.Covers(id) {
		t.Error("an element has arrived without the revocation that its origin knew")
	}
}

func TestRewoundRelayKeepsElements(t *testing.T) {
	p := newHopPath(t)
	p.sendElement()
	p.origin.deliverBatches(p.relay)
	// The engine restarts its links when it rewinds its clock.
	p.relay.LinkSet.Restart(9)
	p.relay.ConnectTo(p.destination.Node)
	p.relay.deliverBatches(p.destination)
	if len(p.destination.elements) > 0 {
		t.Error("an element has left its relay after the rewind of that relay's clock")
	}
}

func TestElementOfDenylistedOrigin(t *testing.T) {
	p := newHopPath(t)
	p.sendElement()
	p.forwardBatches()
	p.requireElementCount(t, 1)
	p.destination.LinkSet.SetDenylisted(originID, true)
	p.sendElement()
	p.forwardBatches()
	if len(p.destination.elements) > 1 {
		t.Error("a denylisted node's element has arrived through a relay that trusts it")
	}
}

func TestElementLacksMarks(t *testing.T) {
	p := newHopPath(t)
	p.sendElement()
	p.sendElement()
	p.forwardBatches()
	p.requireElementCount(t, 2)
	for _, marks := range p.destination.marks {
		if !slices.Equal(marks, []byte{byte(originID)}) {
			t.Errorf("an element follows the marks %v, expected those of node %d", marks, originID)
		}
	}
}

func TestElementOfFormerLeaderLacksMarks(t *testing.T) {
	p := newHopPath(t)
	p.origin.bundleDelay = time.Millisecond
	p.sendElement()
	p.origin.Links.AttachMarks(0, environmenttest.Coordinator)
	p.forwardBatches()
	p.origin.bundleDelay = 0
	p.forwardBatches()
	p.sendElement()
	p.forwardBatches()
	p.requireElementCount(t, 2)
	expected := [][]byte{{byte(originID), byte(environmenttest.Coordinator)}, {byte(originID)}}
	if !slices.EqualFunc(p.destination.marks, expected, slices.Equal) {
		t.Errorf("the elements before and after a step-down follow the marks %v, expected %v", p.destination.marks, expected)
	}
}

func TestMessageWithoutBatchUsesItsLinkUnlessOptional(t *testing.T) {
	for batching, expectedCount := range map[protocol.Batching]uint64{protocol.BatchingPreferred: 1, protocol.BatchingOnly: 0} {
		p := newHopPath(t)
		p.origin.LinkSet.HandleLinkDown(relayID)
		p.origin.Links.Send(destinationID, &protocol.Outcomes{Batching: batching})
		p.origin.TakeFrames()
		if counters := p.origin.Counters; counters.Sent.Messages != expectedCount || counters.Elements != 0 {
			t.Errorf("batching %d without a relay: %d messages and %d elements, expected %d and 0",
				batching, counters.Sent.Messages, counters.Elements, expectedCount)
		}
	}
}

func TestCongestedHopGetsNoBatch(t *testing.T) {
	p := newHopPath(t)
	p.relay.QueuedBytes = 2 << 20
	p.sendElement()
	p.forwardBatches()
	p.relay.QueuedBytes = 0
	p.sendElement()
	p.forwardBatches()
	if count := len(p.destination.elements); count != 1 {
		t.Errorf("%d elements have arrived, expected only the one after the congestion", count)
	}
}

func TestMalformedBatchDeliversNoElementOfUnknownOrigin(t *testing.T) {
	relay := newHopPath(t).relay
	rapid.Check(t, func(t *rapid.T) {
		var w wire.Writer
		w.PutBytes(rapid.SliceOf(rapid.ByteMax(5)).Draw(t, "payload"))
		relay.LinkSet.ReceiveBatch(w.Data, func(origin ident.NodeID, message []byte) {
			if origin != originID && origin != destinationID || len(message) == 0 {
				t.Fatalf("origin %d, message %v", origin, message)
			}
		})
		relay.TakeFrames()
	})
}
