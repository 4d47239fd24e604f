package link_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// process is one incarnation of node 1 or node 2.
type process struct {
	*environmenttest.Node
	incarnation link.Incarnation
	revoked     []ident.TransactionID
	// lastDelivered has the number of the last message from each sender.
	lastDelivered map[*process]int
}

func (p *process) getPeer() ident.NodeID { return 3 - p.Self }

// sentMessage is what the sender knew when it sent the message.
type sentMessage struct {
	sender *process
	// addressee is 0 if the link was not connected.
	addressee   link.Incarnation
	now         clock.Timestamp
	revoked     []ident.TransactionID
	version     int
	lossCount   int
	isDelivered bool
}

// network loses, duplicates and reorders the frames between two nodes.
type network struct {
	*rapid.T
	test        *testing.T
	processes   [3]*process
	incarnation link.Incarnation
	inFlight    []environmenttest.Frame
	messages    []*sentMessage
}

func (n *network) restartNode(node ident.NodeID) {
	n.incarnation++
	n.processes[node] = &process{Node: environmenttest.NewNode(n.test, node, n.incarnation), incarnation: n.incarnation, lastDelivered: map[*process]int{}}
}

func (n *network) sendMessage(p *process) *sentMessage {
	message := &sentMessage{sender: p, addressee: p.Links.Connect(p.getPeer()), now: p.Clock.Tick(), revoked: p.revoked, version: p.Topology.GetVersion(), lossCount: len(p.Losses)}
	n.messages = append(n.messages, message)
	p.Links.Send(p.getPeer(), &protocol.RouteQuery{Group: ident.GroupID(len(n.messages))})
	return message
}

func (n *network) flushLinks(p *process) {
	p.AdvanceClock(100 * time.Millisecond)
	n.inFlight = append(n.inFlight, p.TakeFrames()...)
}

func (n *network) deliverFrame(frame environmenttest.Frame) {
	p := n.processes[frame.To]
	for r := (wire.Reader{Data: p.Receive(frame.From, frame.Data)}); r.HasMore(); {
		_, _, fields := link.GetMessage(&r)
		number := int(protocol.GetGroup(&wire.Reader{Data: fields}))
		message := n.messages[number-1]
		switch {
		case message.isDelivered || number <= p.lastDelivered[message.sender]:
			n.Fatalf("message %d is delivered twice or after message %d", number, p.lastDelivered[message.sender])
		case message.addressee != 0 && message.addressee != p.incarnation:
			n.Fatalf("message %d for incarnation %d is delivered to incarnation %d", number, message.addressee, p.incarnation)
		case p.Clock.GetNow() < message.now:
			n.Fatalf("message %d with reading %d is delivered at %d", number, message.now, p.Clock.GetNow())
		case p.Topology.GetVersion() < message.version:
			n.Fatalf("message %d has overtaken topology version %d", number, message.version)
		case slices.ContainsFunc(message.revoked, func(id ident.TransactionID) bool { return !p.Revocations.Covers(id) }):
			n.Fatalf("message %d has overtaken one of the revocations %v", number, message.revoked)
		}
		message.isDelivered, p.lastDelivered[message.sender] = true, number
	}
}

// runReliably sends a message each way and delivers every frame in order.
func (n *network) runReliably() (sent []*sentMessage) {
	for _, p := range n.processes[1:] {
		sent = append(sent, n.sendMessage(p))
		n.flushLinks(p)
		for _, frame := range n.inFlight {
			n.deliverFrame(frame)
		}
		n.inFlight = nil
	}
	return sent
}

func TestDeliveryUnderLossDuplicationReorderingAndRestarts(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		n := &network{T: t, test: test}
		n.restartNode(1)
		n.restartNode(2)
		drawProcess := func() *process { return n.processes[rapid.IntRange(1, 2).Draw(t, "node")] }
		moveFrame := func(isDelivered, isRemoved bool) func(*rapid.T) {
			return func(t *rapid.T) {
				index := rapid.IntRange(0, 7).Draw(t, "frame")
				if len(n.inFlight) == 0 {
					return
				}
				if index %= len(n.inFlight); isDelivered {
					n.deliverFrame(n.inFlight[index])
				}
				if isRemoved {
					n.inFlight = slices.Delete(n.inFlight, index, index+1)
				}
			}
		}
		sendAndFlush := func(*rapid.T) {
			p := drawProcess()
			n.sendMessage(p)
			n.flushLinks(p)
		}
		revokedCount := uint32(0)
		t.Repeat(map[string]func(*rapid.T){
			"send": func(*rapid.T) { n.sendMessage(drawProcess()) }, "flush": func(*rapid.T) { n.flushLinks(drawProcess()) }, "sendAndFlush": sendAndFlush,
			"deliver": moveFrame(true, true), "duplicate": moveFrame(true, false), "lose": moveFrame(false, true),
			"exchange": func(*rapid.T) {
				delayed := n.inFlight
				n.inFlight = nil
				n.runReliably()
				n.inFlight = delayed
			},
			"restart": func(*rapid.T) { n.restartNode(drawProcess().Self) },
			"disconnect": func(*rapid.T) {
				p := drawProcess()
				p.LinkSet.HandleLinkDown(p.getPeer())
			},
			"changeTopology": func(t *rapid.T) {
				p := drawProcess()
				change := topology.Change{Kind: topology.ChangeAddNode, Site: p.Topology.Sites[0].Name, Node: fmt.Sprint("added-", p.Topology.GetVersion())}
				if err := p.HandleChanges([]topology.Change{change}); err != nil {
					t.Fatal(err)
				}
			},
			"revoke": func(t *rapid.T) {
				revokedCount++
				p, id := drawProcess(), ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: revokedCount, Sequence: 1}
				if p.revoked = append(p.revoked, id); rapid.Bool().Draw(t, "isTerm") {
					p.Revocations.RevokeTerms(id.Coordinator, id.Term+1)
				} else {
					p.Revocations.Add(revocation.Revocation{Transaction: id, Expiry: clock.Never})
				}
			}})

		// The rounds outlast the period for which a clock that is far ahead is refused.
		for range 120 {
			n.runReliably()
		}
		if slices.ContainsFunc(n.runReliably(), func(message *sentMessage) bool { return !message.isDelivered }) {
			t.Fatal("a message is lost after the network became reliable")
		}
		for index, message := range n.messages {
			if p := message.sender; p == n.processes[p.Self] && message.addressee != 0 && !message.isDelivered && len(p.Losses) == message.lossCount {
				t.Fatalf("the loss of message %d was not reported to its sender", index+1)
			}
		}
	})
}

func newConnectedPair(t testing.TB) (sender, receiver *environmenttest.Node) {
	sender, receiver = environmenttest.NewNode(t, 1, 1), environmenttest.NewNode(t, 2, 2)
	sender.ConnectTo(receiver)
	return sender, receiver
}

func TestLossIsReportedDespiteLateFrameOfOldIncarnation(t *testing.T) {
	old := environmenttest.NewNode(t, 1, 9)
	old.Links.Connect(2)
	sender, receiver := newConnectedPair(t)
	sender.Links.Send(2, &protocol.RouteQuery{})
	sender.TakeFrames()
	for _, from := range []*environmenttest.Node{sender, old, sender} {
		from.Links.Send(2, &protocol.RouteQuery{})
		from.DeliverTo(receiver)
	}
	if receiver.DeliverTo(sender); len(sender.Losses) != 1 {
		t.Errorf("the sender has the losses %v, expected one", sender.Losses)
	}
}

func TestStaleOutboxReachesNewIncarnation(t *testing.T) {
	sender, _ := newConnectedPair(t)
	sender.Links.Send(2, &protocol.RouteQuery{})
	var delayed link.Output
	delayed.MoveFrom(&sender.Links.Output)
	restarted := environmenttest.NewNode(t, 2, 3)
	restarted.ConnectTo(sender)
	sender.LinkSet.SendOutput(&delayed)
	if messages := sender.DeliverTo(restarted); len(messages) > 0 || len(sender.Losses) == 0 {
		t.Errorf("the new incarnation received %v, and the sender has the losses %v", messages, sender.Losses)
	}
}

func TestLargeMessagesSpanFramesWithoutLoss(t *testing.T) {
	const messageCount, payloadBytes = 10, 600 << 10
	sender, receiver := newConnectedPair(t)
	for range messageCount {
		sender.Links.Send(2, &protocol.Raft{Payload: make([]byte, payloadBytes)})
	}
	frameCount := sender.Counters.Frames
	byteCount := 0
	for range messageCount {
		byteCount += len(sender.DeliverTo(receiver))
	}
	receiver.DeliverTo(sender)
	if frameCount = sender.Counters.Frames - frameCount; byteCount/payloadBytes != messageCount || frameCount != messageCount/2 || len(sender.Losses)+len(receiver.Losses) > 0 {
		t.Errorf("%d bytes arrived in %d frames, with losses %v and %v", byteCount, frameCount, sender.Losses, receiver.Losses)
	}
}

func TestMessagesForSilentPeerAreBounded(t *testing.T) {
	sender, receiver := environmenttest.NewNode(t, 1, 1), environmenttest.NewNode(t, 2, 2)
	for range 32 {
		sender.Links.Send(2, &protocol.Raft{Payload: make([]byte, 1<<20)})
	}
	sender.ConnectTo(receiver)
	if byteCount := len(sender.DeliverTo(receiver)); byteCount > 6<<20 || sender.Links.Connect(2) != 2 {
		t.Errorf("%d bytes were kept, and the peer's incarnation is %d", byteCount, sender.Links.Connect(2))
	}
}

func TestAcknowledgedRevocationsAreNotRepeated(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	exchange := func() (frameBytes int) {
		sender.Links.Send(2, &protocol.RouteQuery{})
		frame := sender.TakeFrames()[0].Data
		receiver.Receive(1, frame)
		receiver.Links.Send(1, &protocol.RouteQuery{})
		receiver.DeliverTo(sender)
		return len(frame)
	}
	before := exchange()
	sender.Revocations.RevokeTerms(environmenttest.Coordinator, 2)
	if first, second := exchange(), exchange(); first <= before || second != before {
		t.Errorf("the frames have %d, %d and %d bytes; only the second must carry the revocation", before, first, second)
	}
}

func TestRestartDropsUnsentMessagesAndIsReportedToPeer(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	sender.Links.Send(1, &protocol.RouteQuery{})
	sender.Links.Send(2, &protocol.RouteQuery{})
	sender.LinkSet.SendOutput(&sender.Links.Output)
	sender.LinkSet.Restart(7)
	sender.Links.Restart(7)
	sender.ConnectTo(receiver)
	if len(sender.DeliverTo(receiver)) > 0 || sender.LinkSet.HasLoopback() || len(receiver.Losses) != 1 || receiver.Links.Connect(1) != 7 {
		t.Errorf("the receiver has losses %v and incarnation %d, or a message survived the restart", receiver.Losses, receiver.Links.Connect(1))
	}
}

func FuzzReceive(f *testing.F) {
	seed, _ := newConnectedPair(f)
	seed.Revocations.RevokeTerms(environmenttest.Coordinator, 2)
	seed.Links.Send(2, &protocol.RouteQuery{Group: 1})
	f.Add(seed.TakeFrames()[0].Data)
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, receiver := newConnectedPair(t)
		if first, second := receiver.Receive(1, frame), receiver.Receive(1, frame); len(first) > 0 && len(second) > 0 {
			t.Errorf("the messages %x were delivered twice", first)
		}
	})
}
