package route_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/route"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// message records what the table does with one delivery.
type message struct {
	delivery  route.Delivery
	targets   []ident.NodeID
	lossCount int
	onLoss    func()
}

func (m *message) Transmit(node ident.NodeID) { m.targets = append(m.targets, node) }

func (m *message) HandleLoss() {
	if m.lossCount++; m.onLoss != nil {
		m.onLoss()
	}
}

// fixture routes from node 3 to a shard whose home is node 1.
type fixture struct {
	*testing.T
	*environmenttest.Node
	home, successor *environmenttest.Node
}

func newFixture(t *testing.T) *fixture {
	return &fixture{T: t, Node: environmenttest.NewNode(t, 3, 30), home: environmenttest.NewNode(t, 1, 10), successor: environmenttest.NewNode(t, 2, 20)}
}

func newConnectedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.ConnectTo(f.home)
	f.ConnectTo(f.successor)
	return f
}

func (f *fixture) dispatchMessage() *message {
	m := &message{}
	f.Routes.Dispatch(&m.delivery, environmenttest.Shard, m)
	return m
}

func (f *fixture) announceLeader(leader ident.NodeID, term uint64, isAccepting bool) {
	f.Routes.Update(&protocol.RouteInfo{Group: environmenttest.Shard, Leader: leader, Term: term, IsAccepting: isAccepting})
}

// runFor advances the table and returns the number of probes that the successor receives.
func (f *fixture) runFor(duration time.Duration, isHomeSilent bool) (probeCount int) {
	const step = 25 * time.Millisecond
	var probe wire.Writer
	link.PutMessage(&probe, &protocol.RouteQuery{Group: environmenttest.Shard})
	for range duration / step {
		if f.AdvanceClock(step); !isHomeSilent {
			f.home.Links.Send(f.Self, &protocol.Raft{})
			f.home.DeliverTo(f.Node)
		}
		f.successor.Links.Send(f.Self, &protocol.Raft{})
		f.successor.DeliverTo(f.Node)
		f.Routes.Advance()
		probeCount += bytes.Count(f.DeliverTo(f.successor), probe.Data)
	}
	return probeCount
}

func (f *fixture) requireState(m *message, lossCount int, targets ...ident.NodeID) {
	f.Helper()
	if m.lossCount != lossCount || !slices.Equal(m.targets, targets) {
		f.Fatalf("the message went to %v with %d losses, expected %v with %d", m.targets, m.lossCount, targets, lossCount)
	}
}

func TestMessageWaitsForConnectionAndIsBoundToIncarnation(t *testing.T) {
	f := newFixture(t)
	m, canceled := f.dispatchMessage(), f.dispatchMessage()
	canceled.delivery.Finish()
	f.LinkSet.HandleLinkDown(1)
	f.requireState(m, 0)
	f.ConnectTo(f.home)
	f.requireState(m, 0, 1)
	if f.requireState(canceled, 0); m.delivery.Node != 1 || m.delivery.Incarnation != 10 {
		t.Errorf("the delivery names node %d and incarnation %d, expected 1 and 10", m.delivery.Node, m.delivery.Incarnation)
	}
}

func TestRefusedMessageWaitsForAcceptingLeader(t *testing.T) {
	f := newConnectedFixture(t)
	m := f.dispatchMessage()
	f.Routes.Redispatch(&m.delivery)
	f.announceLeader(1, 0, false)
	f.announceLeader(0, 5, false)
	if probeCount := f.runFor(200*time.Millisecond, false); probeCount != 4 {
		t.Errorf("%d probes were sent in 200 ms, expected 4", probeCount)
	}
	f.requireState(m, 0, 1)
	f.announceLeader(2, 2, false)
	f.requireState(m, 0, 1, 2)
	f.announceLeader(1, 1, true)
	f.requireState(f.dispatchMessage(), 0, 2)
}

func TestLossFailsOnlyUnfinishedMessagesToThatPeer(t *testing.T) {
	f := newConnectedFixture(t)
	first, second := f.dispatchMessage(), f.dispatchMessage()
	first.onLoss = second.delivery.Finish
	f.announceLeader(2, 2, true)
	third := f.dispatchMessage()
	f.LinkSet.HandleLinkDown(1)
	f.LinkSet.HandleLinkDown(1)
	f.requireState(first, 1, 1)
	f.requireState(second, 0, 1)
	f.requireState(third, 0, 2)
	f.LinkSet.HandleLinkDown(2)
	f.requireState(third, 1, 2)
}

func TestOnlySilentLeaderThatOwesAnswerIsProbed(t *testing.T) {
	f := newConnectedFixture(t)
	m := f.dispatchMessage()
	whileHeard, whileSilent := f.runFor(time.Second, false), f.runFor(time.Second, true)
	f.requireState(m, 0, 1)
	m.delivery.Finish()
	if whileIdle := f.runFor(time.Second, true); whileHeard != 0 || whileSilent == 0 || whileIdle != 0 {
		t.Errorf("the probe counts are %d while heard, %d while silent and %d while idle", whileHeard, whileSilent, whileIdle)
	}
}

func TestIsolatedNodeFailsSentAndUnsentMessages(t *testing.T) {
	f := newConnectedFixture(t)
	sent, unsent := f.dispatchMessage(), f.dispatchMessage()
	f.Routes.Redispatch(&unsent.delivery)
	for range 24 {
		f.AdvanceClock(25 * time.Millisecond)
		f.Routes.Advance()
	}
	f.requireState(sent, 1, 1)
	f.requireState(unsent, 1, 1)
}

func TestMessageWithoutLeaderFailsAfterAnElectionPeriod(t *testing.T) {
	f := newConnectedFixture(t)
	m := f.dispatchMessage()
	f.Routes.Redispatch(&m.delivery)
	f.runFor(time.Second, false)
	f.requireState(m, 0, 1)
	f.runFor(time.Second, false)
	f.requireState(m, 1, 1)
}

func TestMessageToFormerLeaderFailsAndIsNeverResent(t *testing.T) {
	for isSilent, timeout := range map[bool]time.Duration{true: 250 * time.Millisecond, false: 500 * time.Millisecond} {
		f := newConnectedFixture(t)
		m := f.dispatchMessage()
		f.announceLeader(2, 2, true)
		f.runFor(timeout, isSilent)
		f.requireState(m, 0, 1)
		f.runFor(50*time.Millisecond, isSilent)
		f.requireState(m, 1, 1)
	}
}
