package service

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// Each direction takes six timeouts for the frame.
func TestFrameOutlastsTimeoutWhileItMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount, timeout = 8, time.Second
		node, client := net.Pipe()
		go func() {
			chunk := make([]byte, limit.ProgressBytes)
			for _, transferChunk := range []func([]byte) (int, error){client.Write, client.Read} {
				for range chunkCount {
					time.Sleep(timeout * 3 / 4)
					_, _ = transferChunk(chunk) // The node's side reports a failure.
				}
			}
		}()
		transfer := &frameTransfer{connection: node, reader: node, queue: exchange.NewQueue(), timeout: timeout}
		frame := make([]byte, chunkCount*limit.ProgressBytes)
		transfer.startFrame()
		if count, err := io.ReadFull(transfer, frame); err != nil {
			t.Errorf("the read failed after %d bytes: %v", count, err)
		} else if count, err := transfer.Write(frame); err != nil {
			t.Errorf("the write failed after %d bytes: %v", count, err)
		}
		_ = node.Close()
		time.Sleep(2 * chunkCount * timeout)
	})
}
