package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Limits on injected clock errors, far from the range of a Duration.
const (
	maxClockOffset = 10 * 365 * 24 * time.Hour
	// minDriftPPM stops the clock; maxDriftPPM runs it at 101 times the real rate.
	minDriftPPM = -1_000_000
	maxDriftPPM = 100_000_000
)

// faultClock is a clock.Source that reads the host's clocks and adds injected errors. The runtime's
// own timeouts, such as the loop's tick, use the host's clocks directly.
type faultClock struct {
	origin time.Time
	// mutex serializes the writers of fault.
	mutex sync.Mutex
	fault atomic.Pointer[clockFault]
}

// clockFault is immutable once published.
type clockFault struct {
	// startTime is the host time since origin at which the offsets were exact and the drift began.
	startTime                   time.Duration
	wallOffset, monotonicOffset time.Duration
	driftPPM                    int64
}

func newFaultClock() *faultClock {
	c := &faultClock{origin: time.Now()}
	c.fault.Store(&clockFault{})
	return c
}

func (f *clockFault) getDrift(elapsed time.Duration) time.Duration {
	return time.Duration(float64(elapsed-f.startTime) * float64(f.driftPPM) / 1e6)
}

// GetMonotonic implements clock.Source.
func (c *faultClock) GetMonotonic() time.Duration {
	fault, elapsed := c.fault.Load(), time.Since(c.origin)
	return elapsed + fault.monotonicOffset + fault.getDrift(elapsed)
}

// GetWall implements clock.Source.
func (c *faultClock) GetWall() time.Duration {
	fault, now := c.fault.Load(), time.Now()
	return time.Duration(now.UnixNano()) + fault.wallOffset + fault.getDrift(now.Sub(c.origin))
}

// readClocks implements protocol.ReadClocksProcedure.
func (s *Server) readClocks(*activity.Activity, []byte) ([]byte, error) {
	var w wire.Writer
	w.PutString(s.config.Name)
	w.PutInt(int64(s.clock.GetWall()))
	w.PutInt(s.clock.origin.UnixNano() + int64(s.clock.GetMonotonic()))
	return w.Data, nil
}

// injectFault adds the steps to the clocks and, unless driftPPM is nil, replaces their rate error.
func (c *faultClock) injectFault(wallStep, monotonicStep time.Duration, driftPPM *int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, elapsed := c.fault.Load(), time.Since(c.origin)
	drift := previous.getDrift(elapsed)
	next := &clockFault{
		startTime:       elapsed,
		wallOffset:      previous.wallOffset + drift + wallStep,
		monotonicOffset: previous.monotonicOffset + drift + monotonicStep,
		driftPPM:        previous.driftPPM,
	}
	if driftPPM != nil {
		next.driftPPM = *driftPPM
	}
	if next.driftPPM < minDriftPPM || next.driftPPM > maxDriftPPM {
		return fmt.Errorf("drift_ppm %d is outside the range %d to %d", next.driftPPM, minDriftPPM, maxDriftPPM)
	}
	if max(next.wallOffset.Abs(), next.monotonicOffset.Abs()) > maxClockOffset {
		return fmt.Errorf("step %s or monotonic_step %s moves a clock more than %s from the host's", wallStep, monotonicStep, maxClockOffset)
	}
	c.fault.Store(next)
	return nil
}
