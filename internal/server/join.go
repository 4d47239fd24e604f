package server

import (
	"sync/atomic"
	"time"
)

// joinTimeout is the default tick-interval, after which the loop's next iteration is due.
const joinTimeout = 2 * time.Millisecond

// stepJoin lets the loop wait for the steps that it has requested, so that their output does not wait for the next tick.
type stepJoin struct {
	// pendingMask has a bit for each executor that the loop waits for.
	pendingMask atomic.Uint32
	done        chan struct{}
	// Only the loop uses these fields.
	timer       *time.Timer
	isExpecting bool
}

func newStepJoin() *stepJoin { return &stepJoin{done: make(chan struct{}, 1), timer: time.NewTimer(0)} }

// expectSteps precedes the requests.
func (j *stepJoin) expectSteps(mask uint32) {
	j.isExpecting = true
	j.pendingMask.Store(mask)
}

func (j *stepJoin) reportIdle(mask uint32) {
	previousMask := j.pendingMask.And(^mask)
	if previousMask == mask {
		j.done <- struct{}{}
	}
}

// waitForSteps requires isExpecting. It returns when every executor has been idle since expectSteps, or after joinTimeout.
func (j *stepJoin) waitForSteps() {
	j.isExpecting = false
	j.timer.Reset(joinTimeout)
	select {
	case <-j.done:
		j.timer.Stop()
	case <-j.timer.C:
		previousMask := j.pendingMask.Swap(0)
		if previousMask == 0 {
			<-j.done
		}
	}
}
