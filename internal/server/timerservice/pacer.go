package timerservice

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// The rates are timers a second at one node. journal/durable-timers.md has the measurements.
const (
	minRate, initialRate, maxRate = 50, 250, 2000
	// Each pollInterval adds rateIncrement to a rate that is reached, or multiplies it by a factor.
	rateIncrement                = 10
	congestionFactor, idleFactor = 0.7, 0.99
	// maxQueueingDelay is above the delay that batching adds, and below the one at which admission control refuses clients.
	maxQueueingDelay = 50 * time.Millisecond
	maxBurst         = 16
	maxRunningCount  = 1024
	// Beyond maxRunningCount, maxOverflowCount attempts run with overflowTimeout. That sustains initialRate if all block.
	maxOverflowCount = 512
	overflowTimeout  = 2 * time.Second
)

// pacer limits a node's timer transactions to the capacity that its clients leave.
type pacer struct {
	*pacerState
	// reservesLongSlot makes acquireSlot wait for one of longSlots too. Its caller releases that one.
	reservesLongSlot bool
}

// pacerState is what a pacer shares with the result of its withLongSlot.
type pacerState struct {
	limiter *rate.Limiter
	// A transaction has one of slots, and one of longSlots if its timeout is requestTimeout.
	slots, longSlots *semaphore.Weighted
	// isLimited and isRefused describe the time since the last adjustRate.
	isLimited, isRefused atomic.Bool
}

func newPacer(overflowCount int64) *pacer {
	return &pacer{pacerState: &pacerState{limiter: rate.NewLimiter(initialRate, maxBurst),
		slots: semaphore.NewWeighted(maxRunningCount + overflowCount), longSlots: semaphore.NewWeighted(maxRunningCount)}}
}

func (p *pacer) withLongSlot() *pacer {
	return &pacer{pacerState: p.pacerState, reservesLongSlot: true}
}

func (p *pacer) hasFreeLongSlot() bool {
	isFree := p.longSlots.TryAcquire(1)
	if isFree {
		p.longSlots.Release(1)
	}
	return isFree
}

func (p *pacer) releaseReservation() {
	if p.reservesLongSlot {
		p.longSlots.Release(1)
	}
}

func (p *pacer) acquireSlot(ctx context.Context) error {
	if p.reservesLongSlot {
		if err := p.longSlots.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	if p.limiter.Tokens() < 1 {
		p.isLimited.Store(true)
	}
	err := p.limiter.Wait(ctx)
	if err == nil {
		err = p.slots.Acquire(ctx, 1)
	}
	if err != nil {
		p.releaseReservation()
	}
	return err
}

func (p *pacer) releaseSlot() { p.slots.Release(1) }

func (p *pacer) adjustRate(queueingDelay time.Duration) {
	limit := p.limiter.Limit()
	isLimited := p.isLimited.Swap(false)
	isRefused := p.isRefused.Swap(false)
	switch {
	case isRefused || queueingDelay > maxQueueingDelay:
		limit *= congestionFactor
	case isLimited:
		limit += rateIncrement
	case limit > initialRate:
		limit *= idleFactor
	}
	p.limiter.SetLimit(min(max(limit, minRate), maxRate))
}
