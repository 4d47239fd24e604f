package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// streamPosition numbers a frame. The epoch counts the sender's HandleLinkDown calls.
type streamPosition struct {
	epoch, sequence uint64
}

// streamChecker verifies the package invariant for one node.
type streamChecker struct {
	t         *testing.T
	transport *Transport
	sent      map[ident.NodeID]streamPosition
	// expected is the next frame of the current connection, or the lowest epoch of the next connection.
	expected      map[ident.NodeID]streamPosition
	isUp          map[ident.NodeID]bool
	receivedCount atomic.Int64
	downCount     atomic.Int64
}

func (s *streamChecker) sendFrame(peer ident.NodeID) {
	position := s.sent[peer]
	s.sent[peer] = streamPosition{position.epoch, position.sequence + 1}
	frame := make([]byte, 16+rand.N(20000))
	binary.BigEndian.PutUint64(frame, position.epoch)
	binary.BigEndian.PutUint64(frame[8:], position.sequence)
	s.transport.Send(peer, frame)
}

func (s *streamChecker) HandleFrame(from ident.NodeID, frame []byte) {
	actual, expected := streamPosition{binary.BigEndian.Uint64(frame), binary.BigEndian.Uint64(frame[8:])}, s.expected[from]
	if expected.sequence == 0 {
		expected.epoch = max(expected.epoch, actual.epoch)
	}
	if actual != expected || !s.isUp[from] {
		s.t.Errorf("frame %+v from node %d (link up: %t), expected %+v", actual, from, s.isUp[from], expected)
	}
	s.expected[from] = streamPosition{actual.epoch, actual.sequence + 1}
	if s.receivedCount.Add(1)%4 == 0 {
		s.sendFrame(from)
	}
}

func (s *streamChecker) HandleLinkUp(peer ident.NodeID) {
	if s.isUp[peer] {
		s.t.Errorf("HandleLinkUp for node %d repeats without HandleLinkDown", peer)
	}
	s.isUp[peer] = true
	s.sendFrame(peer)
}

func (s *streamChecker) HandleLinkDown(peer ident.NodeID) {
	s.isUp[peer] = false
	s.sent[peer] = streamPosition{epoch: s.sent[peer].epoch + 1}
	if expected := s.expected[peer]; expected.sequence > 0 {
		s.expected[peer] = streamPosition{epoch: expected.epoch + 1}
	}
	s.downCount.Add(1)
	s.sendFrame(peer)
}

func TestStreamsHaveNoGapsUnderRandomFaults(t *testing.T) {
	const nodeCount, minDownCount = 3, 200
	cluster := newTestCluster(t, nodeCount)
	var checkers []*streamChecker
	var loops sync.WaitGroup
	var isStopped atomic.Bool
	defer loops.Wait()
	defer isStopped.Store(true)
	for index := range ident.NodeID(nodeCount) {
		node := cluster.startNode(index+1, setDelay(time.Duration(index)*time.Millisecond), func(config *Config) { config.MaxQueueBytes = 256 << 10 })
		node.isPaused = true
		checker := &streamChecker{t: t, transport: node.Transport, sent: map[ident.NodeID]streamPosition{}, expected: map[ident.NodeID]streamPosition{}, isUp: map[ident.NodeID]bool{}}
		checkers = append(checkers, checker)
		loops.Go(func() {
			for !isStopped.Load() {
				node.Poll(checker)
				for peer := range node.links {
					checker.sendFrame(peer)
				}
				node.Flush()
				time.Sleep(time.Millisecond)
			}
		})
	}
	cluster.runUntil("frames and link failures at every node", func() bool {
		time.Sleep(2 * time.Millisecond)
		fault := Fault{DropOutbound: rand.N(5) == 0, DropInbound: rand.N(5) == 0, ExtraDelay: rand.N(time.Millisecond)}
		cluster.nodes[rand.N(nodeCount)].SetFault(1+rand.N[ident.NodeID](nodeCount), fault)
		var downCount int64
		for _, checker := range checkers {
			if checker.receivedCount.Load() < 500 {
				return false
			}
			downCount += checker.downCount.Load()
		}
		return downCount >= minDownCount
	})
}
