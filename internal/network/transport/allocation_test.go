//go:build !race

// The race detector makes sync.Pool discard buffers.

package transport

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

type frameCounter struct {
	Handler
	frameCount int
}

func (c *frameCounter) HandleFrame(ident.NodeID, []byte) { c.frameCount++ }

func TestAllocationsPerFrame(t *testing.T) {
	// A 24-byte reader in crypto/tls for each of its two reads from the socket.
	const expectedCount = 2
	_, sender, receiver := startPair(t)
	counter := &frameCounter{Handler: receiver}
	frame := make([]byte, 5000)
	allocationCount := testing.AllocsPerRun(500, func() {
		sender.Send(2, frame)
		sender.Flush()
		for counter.frameCount = 0; counter.frameCount == 0; receiver.Poll(counter) {
			receiver.Wait(testTimeout)
		}
	})
	if allocationCount > expectedCount {
		t.Errorf("a frame caused %v allocations, expected at most %d", allocationCount, expectedCount)
	}
}
