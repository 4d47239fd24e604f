package harness

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// socketBufferBytes is the part of a link's queue that the kernel holds, and that the sender therefore cannot see.
const socketBufferBytes = 256 << 10

// shaper is a FIFO queue that drains at a finite rate.
type shaper struct {
	// byteRate is in bytes a second. 0 is infinite.
	byteRate     int
	stalledUntil time.Duration
	frames       container.Queue[shapedFrame]
	isBusy       bool
}

type shapedFrame struct {
	byteCount int
	forward   func()
}

// pushFrame calls forward once a frame of byteCount bytes has left.
func (s *shaper) pushFrame(c *Cluster, byteCount int, forward func()) {
	if !s.isBusy && s.byteRate == 0 && c.now >= s.stalledUntil {
		forward()
		return
	}
	s.frames.Push(shapedFrame{byteCount: byteCount, forward: forward})
	if !s.isBusy {
		s.startFrame(c)
	}
}

func (s *shaper) startFrame(c *Cluster) {
	s.isBusy = s.frames.GetLength() > 0
	if !s.isBusy {
		return
	}
	if c.now < s.stalledUntil {
		c.Schedule(s.stalledUntil-c.now, func() { s.startFrame(c) })
		return
	}
	frame, duration := s.frames.Pop(), time.Duration(0)
	if s.byteRate > 0 {
		duration = time.Duration(frame.byteCount) * time.Second / time.Duration(s.byteRate)
	}
	c.Schedule(duration, func() {
		frame.forward()
		s.startFrame(c)
	})
}

// SetByteRate limits the link to byteRate bytes a second. Frames above that queue without a bound. 0 ends the limit.
func (l *Link) SetByteRate(byteRate int) { l.shaper.byteRate = byteRate }

// Stall makes frames queue during the next duration. They then leave at the link's rate.
func (l *Link) Stall(duration time.Duration) { l.shaper.stalledUntil = l.from.cluster.now + duration }

// GetSentBytes returns the size of all frames that were sent on the link.
func (l *Link) GetSentBytes() int { return l.sentBytes }

// GetQueuedBytes returns the size of the frames that wait for the link or for its sender's interface.
func (l *Link) GetQueuedBytes() int { return l.queuedBytes }

// SetByteRate limits the frames that the node sends on all its links together. 0 ends the limit.
func (n *Node) SetByteRate(byteRate int) { n.shaper.byteRate = byteRate }

// GetSentBytes returns the size of all frames that the node has sent.
func (n *Node) GetSentBytes() (byteCount int) {
	for _, link := range n.cluster.links[n.id-1] {
		if link != nil {
			byteCount += link.sentBytes
		}
	}
	return byteCount
}

// queueFrame passes frame, which it keeps, through the sender's interface and the link's queue.
func (l *Link) queueFrame(used *connection, frame []byte) {
	c := l.from.cluster
	l.sentBytes += len(frame)
	l.queuedBytes += len(frame)
	l.from.shaper.pushFrame(c, len(frame), func() {
		l.shaper.pushFrame(c, len(frame), func() {
			l.queuedBytes -= len(frame)
			l.transmitFrame(used, frame)
		})
	})
}

func (p *process) getUnwrittenBytes(peer ident.NodeID) int {
	c := p.node.cluster
	if peer == 0 || int(peer) > len(c.nodes) {
		return 0
	}
	return max(c.GetLink(p.node.id, peer).queuedBytes-socketBufferBytes, 0)
}
