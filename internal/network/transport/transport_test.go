package transport

import (
	"bytes"
	"crypto/rand"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestFramesOfAllSizesArriveInOrder(t *testing.T) {
	cluster := newTestCluster(t, 2)
	first, second := cluster.startNode(1), cluster.startNode(2)
	const recordBytes = 16 << 10
	sizes := []int{0, 1, 0, 252, 253, recordBytes - frameHeaderBytes, recordBytes, maxChunkBytes - frameHeaderBytes, maxChunkBytes, 12 << 20}
	for size := range 500 {
		sizes = append(sizes, 13*size)
	}
	var expected [][]byte
	for _, size := range sizes {
		frame := make([]byte, size)
		rand.Read(frame)
		expected = append(expected, bytes.Clone(frame))
		first.Send(2, frame)
		second.Send(1, frame)
		clear(frame)
	}
	cluster.runUntil("all frames", func() bool { return len(first.frames) >= len(sizes) && len(second.frames) >= len(sizes) })
	for _, node := range cluster.nodes {
		for index, frame := range node.frames {
			if !bytes.Equal(frame, expected[index]) {
				t.Fatalf("node %d: frame %d of %d bytes differs from the sent frame of %d bytes", node.self, index, len(frame), sizes[index])
			}
		}
	}
}

func TestFrameSizeLimitAtSender(t *testing.T) {
	cluster, sender, receiver := startPair(t)
	frame := make([]byte, MaxFrameBytes+1)
	sender.Send(2, frame[:MaxFrameBytes])
	cluster.runUntil("the largest frame", func() bool { return len(receiver.frames) == 2 })
	if !bytes.Equal(receiver.frames[1], frame[:MaxFrameBytes]) {
		t.Fatalf("received a different frame of %d bytes", len(receiver.frames[1]))
	}
	sender.Send(2, frame)
	cluster.waitForLog(sender, "frame has 67108865 bytes, limit is 67108864")
	cluster.runUntil("link down", func() bool { return sender.downCount == 1 && receiver.downCount == 1 })
}

func TestFrameSizeLimitAtReceiver(t *testing.T) {
	cluster := newTestCluster(t, 2)
	receiver := cluster.startNode(2)
	session := cluster.dialSession(cluster.issueNode(1), 2)
	exchangeHellos(t, session, 1, statusAccepted)
	writeBytes(t, session, "\x00\x00\x00\x02ok\x04\x00\x00\x01")
	cluster.runUntil("link down", func() bool { return receiver.downCount == 1 })
	requireEvents(t, receiver, "up ok down")
	cluster.waitForLog(receiver, "frame has 67108865 bytes")
}

func TestFrameSplitAtEveryByte(t *testing.T) {
	cluster := newTestCluster(t, 2)
	receiver := cluster.startNode(2)
	session := cluster.dialSession(cluster.issueNode(1), 2)
	exchangeHellos(t, session, 1, statusAccepted)
	cluster.runUntil("link up", func() bool { return receiver.upCount == 1 })
	for _, character := range "\x00\x00\x00\x05whole\x00\x00\x00\x09trunc" {
		writeBytes(t, session, string(character))
		receiver.Poll(receiver)
	}
	requireNoError(t, session.Close())
	cluster.runUntil("link down", func() bool { return receiver.downCount == 1 })
	requireEvents(t, receiver, "up whole down")
}

func TestCorruptCiphertextBreaksLink(t *testing.T) {
	cluster := newTestCluster(t, 2)
	receiver := cluster.startNode(2)
	session := cluster.dialSession(cluster.issueNode(1), 2)
	exchangeHellos(t, session, 1, statusAccepted)
	_, err := session.NetConn().Write([]byte("\x17\x03\x03\x00\x20" + strings.Repeat("x", 32)))
	requireNoError(t, err)
	cluster.runUntil("link down", func() bool { return receiver.downCount == 1 })
	requireEvents(t, receiver, "up down")
}

func TestPeerRestart(t *testing.T) {
	cluster, sender, receiver := startPair(t)
	cluster.stopNode(receiver)
	cluster.runUntil("link down", func() bool { return sender.downCount == 1 })
	restarted := cluster.startNode(2)
	cluster.deliverFrame(sender, restarted, "second")
	cluster.deliverFrame(restarted, sender, "reply")
	requireEvents(t, sender, "up down up reply")
	requireEvents(t, restarted, "up second")
}

func TestFullQueueDisconnectsPeerAndDiscardsFramesUntilLinkDown(t *testing.T) {
	cluster, sender, receiver := startPair(t, func(config *Config) { config.MaxQueueBytes = 1 << 20 })
	receiver.isPaused = true
	frame := make([]byte, 100<<10)
	for sentBytes := 0; !strings.Contains(sender.logs.String(), "peer send queue is full"); sentBytes += len(frame) {
		if sentBytes > 1<<30 {
			t.Fatalf("queue accepted %d bytes", sentBytes)
		}
		sender.Send(2, frame)
		sender.Flush()
	}
	sender.Send(2, []byte("discarded"))
	sender.Poll(sender)
	requireEvents(t, sender, "up down")

	receiver.isPaused = false
	cluster.deliverFrame(sender, receiver, "second")
	receiver.events = receiver.events[len(receiver.events)-3:]
	requireEvents(t, receiver, "down up second")
}

func TestSendToUnknownPeerIsLogged(t *testing.T) {
	cluster := newTestCluster(t, 1)
	node := cluster.startNode(1)
	node.SetFault(9, Fault{DropInbound: true})
	node.Send(9, nil)
	cluster.waitForLog(node, "send to node 9")
}

func TestDelayHoldsEachFrameSeparately(t *testing.T) {
	const delay = 30 * time.Millisecond
	cluster := newTestCluster(t, 2)
	sender, receiver := cluster.startNode(1), cluster.startNode(2, setDelay(delay))
	cluster.deliverFrame(sender, receiver, "first")
	var sendTimes []time.Time
	for range 3 {
		sendTimes = append(sendTimes, time.Now())
		sender.Send(2, []byte("delayed"))
		sender.Flush()
		time.Sleep(delay / 3)
	}
	for index, sendTime := range sendTimes {
		cluster.runUntil("a delayed frame", func() bool { return len(receiver.frames) >= index+2 })
		if elapsed := time.Since(sendTime); elapsed < delay {
			t.Fatalf("frame %d arrived after %v, expected at least %v", index, elapsed, delay)
		}
	}
}

func TestFlushReturnsEarliestDueTime(t *testing.T) {
	cluster := newTestCluster(t, 3)
	sender := cluster.startNode(1)
	cluster.deliverFrame(sender, cluster.startNode(2), "first")
	cluster.deliverFrame(sender, cluster.startNode(3), "first")
	if next := sender.Flush(); next != IdleInterval {
		t.Fatalf("Flush returned %v without frames, expected %v", next, IdleInterval)
	}
	sender.SetFault(2, Fault{ExtraDelay: 20 * time.Minute})
	sender.SetFault(3, Fault{ExtraDelay: 10 * time.Minute})
	sender.Poll(sender)
	sender.Send(2, nil)
	sender.Send(3, nil)
	if next := sender.Flush(); next > 10*time.Minute || next < 9*time.Minute {
		t.Fatalf("Flush returned %v, expected just under 10m", next)
	}
}

func TestRemovingExtraDelayKeepsOrderAndConnection(t *testing.T) {
	cluster, sender, receiver := startPair(t)
	sender.SetFault(2, Fault{ExtraDelay: 30 * time.Millisecond})
	sender.Poll(sender)
	sender.Send(2, []byte("slow"))
	sender.SetFault(2, Fault{})
	sender.Poll(sender)
	cluster.deliverFrame(sender, receiver, "fast")
	requireEvents(t, receiver, "up first slow fast")
}

func TestDropFaultIsSilentUntilRemoved(t *testing.T) {
	for name, fault := range map[string]Fault{"outbound": {DropOutbound: true}, "inbound": {DropInbound: true}} {
		t.Run(name, func(t *testing.T) {
			cluster, sender, receiver := startPair(t)
			faulty, other := sender, receiver
			if fault.DropInbound {
				faulty, other = receiver, sender
			}
			faulty.SetFault(other.self, fault)
			faulty.Poll(faulty)
			sender.Send(2, []byte("dropped"))
			cluster.runUntil("the drop", func() bool { return faulty.links[other.self].hasDroppedFrames })
			cluster.deliverFrame(receiver, sender, "reverse")
			requireEvents(t, receiver, "up first")

			faulty.SetFault(other.self, Fault{})
			cluster.runUntil("link down", func() bool { return sender.downCount == 1 && receiver.downCount == 1 })
			cluster.deliverFrame(sender, receiver, "healed")
			requireEvents(t, sender, "up reverse down up")
			requireEvents(t, receiver, "up first down up healed")
		})
	}
}

// waitWithoutTimeout calls Wait, and fails the test if only the timeout ended it.
func waitWithoutTimeout(t *testing.T, node *testNode) {
	t.Helper()
	startTime := time.Now()
	if node.Wait(testTimeout); time.Since(startTime) >= testTimeout {
		t.Fatal("Wait missed its wake-up")
	}
}

func TestWaitBlocksUntilTimeoutWhenIdle(t *testing.T) {
	node := newTestCluster(t, 1).startNode(1)
	const timeout = 20 * time.Millisecond
	node.Wake()
	waitWithoutTimeout(t, node)
	startTime := time.Now()
	if node.Wait(timeout); time.Since(startTime) < timeout {
		t.Fatalf("Wait returned after %v, expected at least %v", time.Since(startTime), timeout)
	}
}

func TestWakeIsNeverLost(t *testing.T) {
	node := newTestCluster(t, 1).startNode(1)
	requests := make(chan struct{}, 1)
	var waker sync.WaitGroup
	defer waker.Wait()
	defer close(requests)
	waker.Go(func() {
		for range requests {
			node.Wake()
		}
	})
	for range 20000 {
		requests <- struct{}{}
		waitWithoutTimeout(t, node)
	}
}

// The large frames fill the socket, so the loops depend on Wait for connections, input and socket space.
func TestWaitDrivesRoundTrips(t *testing.T) {
	const roundTripCount = 300
	cluster := newTestCluster(t, 2)
	first, second := cluster.startNode(1), cluster.startNode(2)
	first.Send(2, make([]byte, 16<<20))
	var loops sync.WaitGroup
	for node, peer := range map[*testNode]*testNode{first: second, second: first} {
		loops.Go(func() {
			for answeredCount, startTime := 0, time.Now(); answeredCount < roundTripCount; {
				if node.Wait(min(node.Flush(), testTimeout)); time.Since(startTime) >= testTimeout {
					t.Errorf("node %d missed a wake-up after %d frames", node.self, answeredCount)
					return
				}
				for node.Poll(node); answeredCount < len(node.frames); answeredCount++ {
					node.Send(peer.self, []byte("answer"))
				}
			}
			node.Flush()
		})
	}
	loops.Wait()
}

func TestCallsAfterCloseAreSafe(t *testing.T) {
	cluster, sender, receiver := startPair(t)
	cluster.stopNode(sender)
	sender.Wake()
	sender.SetFault(2, Fault{DropOutbound: true})
	requireNoError(t, sender.Close())
	cluster.runUntil("link down", func() bool { return receiver.downCount == 1 })
}

func TestDelayedFramesAreBounded(t *testing.T) {
	cluster := newTestCluster(t, 2)
	sender, receiver := cluster.startNode(1), cluster.startNode(2, setDelay(time.Hour), func(config *Config) { config.MaxQueueBytes = 1 << 20 })
	for range 20 {
		sender.Send(2, make([]byte, 100<<10))
	}
	cluster.waitForLog(receiver, "peer receive queue is full")
	if byteCount := receiver.links[1].heldFrames.allocatedBytes; byteCount != 0 {
		t.Errorf("the receiver still holds %d bytes", byteCount)
	}
}
