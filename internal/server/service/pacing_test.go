package service

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
)

// readyConnection never blocks a write.
type readyConnection struct{ net.Conn }

func (readyConnection) Write(data []byte) (int, error) { return len(data), nil }

func (readyConnection) SetReadDeadline(time.Time) error { return nil }

func (readyConnection) SetWriteDeadline(time.Time) error { return nil }

// countTurns returns how often another goroutine gets the only processor during work.
func countTurns(work func()) int64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var turnCount atomic.Int64
	var isFinished atomic.Bool
	var other sync.WaitGroup
	other.Go(func() {
		for ; !isFinished.Load(); runtime.Gosched() {
			turnCount.Add(1)
		}
	})
	work()
	isFinished.Store(true)
	other.Wait()
	return turnCount.Load()
}

// The node's loop must not wait for the whole transfer of each large frame.
func TestLargeFrameYieldsItsProcessor(t *testing.T) {
	const minTurnCount = 8
	frame := make([]byte, protocol.MaxPayloadBytes)
	transfer := &frameTransfer{connection: readyConnection{}, reader: bytes.NewReader(bytes.Clone(frame)), queue: exchange.NewQueue(), timeout: time.Minute}
	transfer.startFrame()
	for name, transferFrame := range map[string]func([]byte) (int, error){
		"read": func(buffer []byte) (int, error) { return io.ReadFull(transfer, buffer) }, "write": transfer.Write,
	} {
		turnCount := countTurns(func() {
			if count, err := transferFrame(frame); count != len(frame) || err != nil {
				t.Errorf("the %s has ended after %d bytes with the error %v", name, count, err)
			}
		})
		if turnCount < minTurnCount {
			t.Errorf("another goroutine ran %d times during the %s of %d bytes, expected at least %d", turnCount, name, len(frame), minTurnCount)
		}
	}
}
