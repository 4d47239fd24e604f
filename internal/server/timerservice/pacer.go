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
	// Beyond maxRunningCount, maxOverflowCount first attempts run with overflowTimeout. That sustains initialRate if all block.
	maxOverflowCount = 512
	overflowTimeout  = 2 * time.Second
)

// pacer limits a node's timer transactions to the capacity that its clients leave.
type pacer struct {
	limiter *rate.Limiter
	// A transaction has one of slots, and one of longSlots if its timeout is requestTimeout.
	slots, longSlots *semaphore.Weighted
	// isLimited and isRefused describe the time since the last adjustRate.
	isLimited, isRefused atomic.Bool
}

func newPacer(overflowCount int64) *pacer {
	return &pacer{limiter: rate.NewLimiter(initialRate, maxBurst),
		slots: semaphore.NewWeighted(maxRunningCount + overflowCount), longSlots: semaphore.NewWeighted(maxRunningCount)}
}

func (p *pacer) acquireSlot(ctx context.Context) error {
	if p.limiter.Tokens() < 1 {
		p.isLimited.Store(true)
	}
	if err := p.limiter.Wait(ctx); err != nil {
		return err
	}
	return p.slots.Acquire(ctx, 1)
}

// releaseSlot ends a transaction. isRefused reports that it has failed because of an overload.
func (p *pacer) releaseSlot(isRefused bool) {
	if isRefused {
		p.isRefused.Store(true)
	}
	p.slots.Release(1)
}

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
