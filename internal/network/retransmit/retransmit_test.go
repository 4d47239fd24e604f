package retransmit

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

type packet struct {
	to   ident.NodeID
	data []byte
}

// network connects the nodes 1 and 2. Frames are decimal numbers, from 1 in each direction.
type network struct {
	sets                       [3]*Set
	now                        time.Duration
	inFlight                   []packet
	sentCounts                 [3]int
	delivered                  [3][]int
	processCount, timeoutCount uint32
}

func newNetwork() *network {
	n := &network{}
	n.restartNode(1)
	n.restartNode(2)
	return n
}

func (n *network) restartNode(node ident.NodeID) {
	n.processCount++
	n.sets[node] = NewSet(Config{Process: n.processCount, GetElapsed: func() time.Duration { return n.now },
		GetRoundTrip: func(ident.NodeID) time.Duration { return 0 },
		Transmit: func(peer ident.NodeID, segment []byte) {
			n.inFlight = append(n.inFlight, packet{peer, bytes.Clone(segment)})
		},
		SelectNextPath: func(ident.NodeID) { n.timeoutCount++ }})
}

func (n *network) sendFrames(from ident.NodeID, count int) {
	for range count {
		n.sentCounts[from]++
		n.sets[from].Send(3-from, fmt.Append(nil, n.sentCounts[from]))
	}
}

func (n *network) deliverPacket(p packet) {
	if frame := n.sets[p.to].Receive(3-p.to, p.data); len(frame) > 0 {
		number, _ := strconv.Atoi(string(frame))
		n.delivered[p.to] = append(n.delivered[p.to], number)
	}
}

func (n *network) advanceTime() {
	n.now += checkInterval
	n.sets[1].Flush()
	n.sets[2].Flush()
}

// runFor delivers all packets in order, and returns their number.
func (n *network) runFor(duration time.Duration) (packetCount int) {
	for end := n.now + duration; n.now < end; n.advanceTime() {
		for _, p := range n.inFlight {
			n.deliverPacket(p)
		}
		packetCount += len(n.inFlight)
		n.inFlight = nil
	}
	return packetCount
}

func (n *network) requireDelivered(t *testing.T, expected ...int) {
	t.Helper()
	if !slices.Equal(n.delivered[2], expected) {
		t.Fatalf("delivered frames at %v = %v, expected %v", n.now, n.delivered[2], expected)
	}
}

func TestFramesArriveOnceAndInOrderUnderLossDuplicationAndReordering(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newNetwork()
		for range rapid.IntRange(1, 150).Draw(t, "stepCount") {
			node, index := ident.NodeID(rapid.IntRange(1, 2).Draw(t, "node")), rapid.IntRange(0, 7).Draw(t, "packet")
			switch action := rapid.IntRange(0, 6).Draw(t, "action"); {
			case action <= 1:
				n.sendFrames(node, 1)
			case action == 2 && n.now < timeoutMargin:
				n.advanceTime()
			case action == 3:
				n.sets[node].HandlePathChange(3 - node)
			case action >= 4 && index < len(n.inFlight):
				if action != 4 {
					n.deliverPacket(n.inFlight[index])
				}
				if action != 5 {
					n.inFlight = slices.Delete(n.inFlight, index, index+1)
				}
			}
		}
		n.runFor(maxRetention - n.now - 2*checkInterval)
		for node := 1; node <= 2; node++ {
			delivered := n.delivered[3-node]
			if len(delivered) != n.sentCounts[node] || len(slices.Compact(delivered)) != len(delivered) || !slices.IsSorted(delivered) {
				t.Fatalf("node %d sent %d frames, and %v arrived", node, n.sentCounts[node], delivered)
			}
			if n.sets[node].retainedBytes != 0 {
				t.Fatalf("node %d retains %d bytes", node, n.sets[node].retainedBytes)
			}
		}
	})
}

func TestLosslessStreamRepeatsNothing(t *testing.T) {
	n := newNetwork()
	n.sendFrames(1, 3)
	if packetCount := n.runFor(2 * maxRetention); packetCount != 4 || n.timeoutCount != 0 {
		t.Errorf("%d packets and %d timeouts, expected 3 frames, 1 acknowledgement and no timeout", packetCount, n.timeoutCount)
	}
}

func TestLaterFrameOvertakesLostOne(t *testing.T) {
	n := newNetwork()
	n.sendFrames(1, 3)
	n.inFlight = n.inFlight[1:]
	n.runFor(5 * checkInterval)
	n.requireDelivered(t, 1, 2, 3)
}

func TestLastFramesAreLostForEver(t *testing.T) {
	n := newNetwork()
	n.sendFrames(1, 2)
	n.inFlight = nil
	n.runFor(timeoutMargin + 5*checkInterval)
	n.requireDelivered(t, 1, 2)
}

func TestPathChangeRepeatsNothing(t *testing.T) {
	n := newNetwork()
	n.sendFrames(1, 2)
	n.inFlight = nil
	n.sets[1].HandlePathChange(2)
	n.runFor(checkInterval)
	n.requireDelivered(t, 1, 2)
}

func TestAbandonedFrameBlocksStream(t *testing.T) {
	n := newNetwork()
	for n.sendFrames(1, 1); n.now <= maxRetention; n.inFlight = nil {
		n.advanceTime()
	}
	n.sendFrames(1, 1)
	n.runFor(checkInterval)
	n.requireDelivered(t, 2)
}

func TestRestartedSenderIsIgnored(t *testing.T) {
	n := newNetwork()
	n.sendFrames(1, 2)
	n.runFor(checkInterval)
	n.restartNode(1)
	n.sendFrames(1, 1)
	n.runFor(checkInterval)
	n.requireDelivered(t, 1, 2, 3)
}

func TestOldAcknowledgementReleasesNewFrame(t *testing.T) {
	n := newNetwork()
	n.sendFrames(1, 1)
	n.runFor(checkInterval)
	n.restartNode(1)
	n.sendFrames(1, 1)
	n.inFlight = nil
	n.runFor(maxRetention)
	n.requireDelivered(t, 1, 2)
}

func TestRetainedBytesAreBounded(t *testing.T) {
	n, frame := newNetwork(), make([]byte, maxRetainedBytes/4)
	for range 6 {
		n.sets[1].Send(2, frame)
		n.inFlight = nil
	}
	if actual := n.sets[1].retainedBytes; actual != maxRetainedBytes {
		t.Errorf("retainedBytes = %d, expected %d", actual, maxRetainedBytes)
	}
}

// The peer is late, so it acknowledges nothing.
func TestPathChangesMultiplyFrames(t *testing.T) {
	const frameCount, changeInterval = 100, 10 * checkInterval
	n := newNetwork()
	for n.sendFrames(1, frameCount); n.now < maxRetention; n.advanceTime() {
		if n.now%changeInterval == 0 {
			n.sets[1].HandlePathChange(2)
		}
	}
	if limit := 2*frameCount + int(maxRetention/changeInterval); len(n.inFlight) > limit {
		t.Errorf("%d frames have caused %d packets, expected at most %d", frameCount, len(n.inFlight), limit)
	}
}

func TestStalledPeerEvictsOtherFrames(t *testing.T) {
	const stalledPeer = 3
	n := newNetwork()
	for range 4 {
		n.sets[1].Send(stalledPeer, make([]byte, maxRetainedBytes/4))
	}
	n.sendFrames(1, 1)
	n.inFlight = nil
	if n.sets[1].HandlePathChange(2); len(n.inFlight) != 1 {
		t.Errorf("a change of path repeats %d frames for the running peer, expected 1", len(n.inFlight))
	}
}
