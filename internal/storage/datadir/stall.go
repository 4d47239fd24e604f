package datadir

import (
	"sync/atomic"
	"time"
)

// stallPollInterval is how late a waiting writer can notice that a stall was shortened.
const stallPollInterval = 5 * time.Millisecond

// stallGate blocks writers during an injected stall. The zero value does not block.
type stallGate struct {
	deadline   atomic.Pointer[time.Time]
	writeDelay atomic.Int64
}

func (g *stallGate) setDuration(duration time.Duration) {
	g.deadline.Store(new(time.Now().Add(duration)))
}

func (g *stallGate) waitForRelease() {
	time.Sleep(time.Duration(g.writeDelay.Load()))
	for deadline := g.deadline.Load(); deadline != nil && time.Now().Before(*deadline); deadline = g.deadline.Load() {
		time.Sleep(stallPollInterval)
	}
}

// SetWriteDelay injects a fault: each write of the log and the store starts after delay. Any goroutine may call it.
func (d *Directory) SetWriteDelay(delay time.Duration) { d.stall.writeDelay.Store(int64(delay)) }

// GetRemainingStall returns the time until an injected stall ends, or 0.
func (d *Directory) GetRemainingStall() time.Duration {
	if deadline := d.stall.deadline.Load(); deadline != nil {
		return max(time.Until(*deadline), 0)
	}
	return 0
}
