package harness

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// minLinkDelay is the one-way delay within a site.
const minLinkDelay = 100 * time.Microsecond

// LinkFault is the misbehaviour of one direction of a link. Neither end receives a link event for it.
type LinkFault struct {
	LossProbability, DuplicationProbability float64
	// ReorderProbability is the share of frames that take up to ReorderDelay longer and are overtaken.
	// A duplicate is late by up to ReorderDelay too.
	ReorderProbability float64
	ReorderDelay       time.Duration
	ExtraDelay         time.Duration
}

// FrameCounts counts the frames of a cluster.
type FrameCounts struct{ Sent, Lost, Duplicated, Reordered uint64 }

// GetFrameCounts returns the totals of all links.
func (c *Cluster) GetFrameCounts() FrameCounts { return c.frameCounts }

// Link carries frames from one node to another, in order unless Fault says otherwise.
type Link struct {
	// Fault applies to the frames that are sent while it is set.
	Fault LinkFault
	// DropsFrame, unless nil, selects frames that the link loses.
	DropsFrame func(frame []byte) bool

	from, to    *Node
	delay       time.Duration
	lastArrival time.Duration
	cutCount    int
	isHeld      bool
	held        []func()
	// connection is the latest connection between the two nodes. Both directions share it.
	connection *connection
	isDialing  bool
	// wasPermitted reports a dial in either direction that checkDial has accepted.
	wasPermitted bool

	shaper                 shaper
	sentBytes, queuedBytes int
}

// connection is a socket between two processes.
type connection struct {
	ends     [2]*process
	isBroken bool
}

// IsBlocked reports whether the link is cut or held.
func (l *Link) IsBlocked() bool { return l.cutCount > 0 || l.isHeld }

// Cut drops all frames until the matching Restore. Calls nest.
func (l *Link) Cut() { l.cutCount++ }

// Restore undoes one Cut.
func (l *Link) Restore() { l.cutCount-- }

// Hold keeps all arriving frames, including those in flight, until Release.
func (l *Link) Hold() { l.isHeld = true }

// Release delivers the held frames in order and ends the Hold.
func (l *Link) Release() { l.TakeHeld()() }

// TakeHeld ends the Hold and lets later frames overtake the held ones. Each call of the result
// delivers a copy of those.
func (l *Link) TakeHeld() (deliverAll func()) {
	held := l.held
	l.isHeld, l.held = false, nil
	return func() {
		for _, deliver := range held {
			deliver()
		}
	}
}

// Reset breaks the connection between the two nodes. The frames in flight are lost in both
// directions, and each end receives a link-down event after its own delay.
func (l *Link) Reset() {
	if broken := l.connection; broken != nil && !broken.isBroken {
		broken.isBroken = true
		l.scheduleLinkDown(broken, l.from.cluster.DrawDuration(2*l.delay))
		l.getReverse().scheduleLinkDown(broken, l.from.cluster.DrawDuration(2*l.delay))
	}
}

func (l *Link) getReverse() *Link { return l.from.cluster.GetLink(l.to.id, l.from.id) }

// scheduleLinkDown tells the link's receiver after delay that broken is closed.
func (l *Link) scheduleLinkDown(broken *connection, delay time.Duration) {
	l.from.cluster.Schedule(delay, func() {
		if receiver := l.to.process; receiver != nil && receiver.connections[l.from.id-1] == broken {
			broken.isBroken = true
			receiver.setConnection(l.from.id, nil)
		}
	})
}

// setConnection queues the link events for a change of the connection to peer.
func (p *process) setConnection(peer ident.NodeID, next *connection) {
	previous := p.connections[peer-1]
	if previous == next {
		return
	}
	p.connections[peer-1] = next
	if previous != nil {
		p.enqueueInput(func() { p.engine.HandleLinkDown(peer) })
	}
	if next != nil {
		p.enqueueInput(func() { p.engine.HandleLinkUp(peer) })
	}
}

// closeConnections lets the peers of a crashed process receive its last frames and then a link-down event.
func (p *process) closeConnections(isSilent bool) {
	c := p.node.cluster
	for _, peer := range c.nodes {
		if link := c.GetLink(p.node.id, peer.id); !isSilent && link.connection != nil && link.cutCount == 0 {
			link.scheduleLinkDown(link.connection, max(link.delay, link.lastArrival-c.now))
		}
	}
}

func (p *process) closeConnection(peer ident.NodeID) {
	if link := p.node.cluster.GetLink(p.node.id, peer); p.connections[peer-1] == link.connection {
		link.Reset()
	}
}

func (p *process) sendFrame(peer ident.NodeID, frame []byte) {
	c := p.node.cluster
	// The topology has a node before AddNode does.
	if p.isCrashed || int(peer) > len(c.nodes) {
		return
	}
	c.frameCounts.Sent++
	c.updateHash(uint64(peer)<<32 | uint64(crc32.ChecksumIEEE(frame)))
	link := c.GetLink(p.node.id, peer)
	if p.connections[peer-1] == nil && !link.dialPeer() {
		return
	}
	if c.config.OnSend != nil {
		c.config.OnSend(p.node.id, peer, frame)
	}
	p.chargeFrame(len(frame))
	link.queueFrame(p.connections[peer-1], bytes.Clone(frame))
}

// dialPeer connects the link's sender. If the receiver is stopped, the sender gets a link-down event.
func (l *Link) dialPeer() bool {
	sender, receiver := l.from.process, l.to.process
	l.checkDial()
	if receiver == nil {
		if !l.isDialing {
			l.isDialing = true
			l.from.cluster.Schedule(2*l.delay, func() {
				l.isDialing = false
				if sender.connections[l.to.id-1] == nil {
					sender.enqueueInput(func() { sender.engine.HandleLinkDown(l.to.id) })
				}
			})
		}
		return false
	}
	if open := l.connection; open == nil || open.isBroken || open.ends[0].isCrashed || open.ends[1].isCrashed {
		if open != nil {
			open.isBroken = true
			l.scheduleLinkDown(open, l.delay)
		}
		l.connection = &connection{ends: [2]*process{sender, receiver}}
		l.getReverse().connection = l.connection
	}
	sender.setConnection(l.to.id, l.connection)
	return true
}

func (l *Link) transmitFrame(used *connection, frame []byte) {
	c := l.from.cluster
	drawEvent := func(probability float64) bool { return probability > 0 && c.random.Float64() < probability }
	if l.cutCount > 0 || drawEvent(l.Fault.LossProbability) || l.DropsFrame != nil && l.DropsFrame(frame) {
		c.frameCounts.Lost++
		return
	}
	l.lastArrival = max(l.lastArrival, c.now+l.delay+c.DrawDuration(l.delay/8)+l.Fault.ExtraDelay)
	delay := l.lastArrival - c.now
	if drawEvent(l.Fault.DuplicationProbability) {
		c.frameCounts.Duplicated++
		l.scheduleDelivery(used, frame, delay+c.DrawDuration(l.Fault.ReorderDelay))
	}
	if drawEvent(l.Fault.ReorderProbability) {
		c.frameCounts.Reordered++
		delay += c.DrawDuration(l.Fault.ReorderDelay)
	}
	l.scheduleDelivery(used, frame, delay)
}

func (l *Link) scheduleDelivery(used *connection, frame []byte, delay time.Duration) {
	l.from.cluster.Schedule(delay, func() { l.deliverFrame(used, frame) })
}

func (l *Link) deliverFrame(used *connection, frame []byte) {
	receiver := l.to.process
	switch {
	case l.isHeld:
		l.held = append(l.held, func() { l.deliverFrame(used, frame) })
	case receiver == nil:
	case used.isBroken || receiver != used.ends[0] && receiver != used.ends[1]:
		// The receiver's kernel answers a segment of an unknown connection with a reset.
		l.getReverse().scheduleLinkDown(used, l.delay)
	case int(l.from.id) > l.to.knownNodeCount:
		l.exchangeIntroductions()
	default:
		receiver.setConnection(l.from.id, used)
		receiver.enqueueInput(func() {
			receiver.chargeFrame(len(frame))
			borrowed := wire.Writer{Data: bytes.Clone(frame)}
			receiver.engine.HandleFrame(l.from.id, borrowed.Data)
			if len(frame) <= wire.MaxBorrowedBytes {
				// A transport would reuse the memory.
				borrowed.Reset()
			}
		})
	}
}

// exchangeIntroductions stands for a dial that the receiver refuses because its topology lacks the sender.
func (l *Link) exchangeIntroductions() {
	if !l.from.IsRunning() || !l.to.IsRunning() {
		return
	}
	for _, direction := range []*Link{l, l.getReverse()} {
		if receiver, from := direction.to.process, direction.from.id; !direction.IsBlocked() {
			introduction := direction.from.GetEngine().EncodeIntroduction()
			receiver.enqueueInput(func() {
				receiver.engine.HandleIntroduction(from, introduction)
				if !slices.Contains(receiver.introducedPeers, from) {
					receiver.introducedPeers = append(receiver.introducedPeers, from)
				}
			})
		}
	}
}
