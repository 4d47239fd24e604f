package service

import (
	"io"
	"net"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// progressInterval separates the empty batches that a node sends while a frame arrives. The client's probes are behind that frame.
const progressInterval = 100 * time.Millisecond

// frameTransfer is the connection of a clientStream. It lets a frame take any time for as long as it makes progress.
type frameTransfer struct {
	connection net.Conn
	// reader has the bytes that net/http has buffered, and then those of connection.
	reader  io.Reader
	queue   *exchange.Queue
	timeout time.Duration

	// reportedAt is zero between frames.
	reportedAt time.Time
	progress   limit.Progress
	pacer      limit.Pacer
}

// startFrame precedes the reads of a frame that has not arrived whole, and endFrame follows them.
func (t *frameTransfer) startFrame() {
	t.reportedAt, t.progress, t.pacer = time.Now(), 0, limit.Pacer{}
	// A deadline fails only on a closed connection, which Read reports.
	_ = t.connection.SetReadDeadline(t.reportedAt.Add(t.timeout))
}

func (t *frameTransfer) endFrame() {
	t.reportedAt = time.Time{}
	_ = t.connection.SetReadDeadline(time.Time{})
}

func (t *frameTransfer) Read(buffer []byte) (int, error) {
	if t.reportedAt.IsZero() {
		return t.reader.Read(buffer)
	}
	count, err := t.pacer.Read(t.reader, buffer)
	if count == 0 {
		return count, err
	}
	now := time.Now()
	if t.progress.AddBytes(count) {
		_ = t.connection.SetReadDeadline(now.Add(t.timeout))
	}
	if now.Sub(t.reportedAt) >= progressInterval {
		t.reportedAt = now
		t.queue.RequestBatch()
	}
	return count, err
}

func (t *frameTransfer) Write(data []byte) (writtenCount int, _ error) {
	var pacer limit.Pacer
	for chunk := range slices.Chunk(data, limit.ProgressBytes) {
		_ = t.connection.SetWriteDeadline(time.Now().Add(t.timeout))
		count, err := t.connection.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
		pacer.AddBytes(count)
	}
	return writtenCount, nil
}
