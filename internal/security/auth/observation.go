package auth

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// MaxRunningObservations of one token's requests for status, inspection or metrics run at once, and
	// MaxWaitingObservations more wait. Thousands of runnable handlers would delay the engine's goroutines.
	MaxRunningObservations, MaxWaitingObservations = 8, 256
	observationRetryDelay                          = time.Second
)

// observationQueue belongs to one token, so a client that reads its responses slowly delays no other.
type observationQueue struct {
	slots        chan struct{}
	pendingCount atomic.Int64
}

// RunObservation calls observe within the token's limits, or returns an error. A caller without a token has none:
// a node's request may be part of another request that it waits for.
func (c *Caller) RunObservation(ctx context.Context, observe func()) error {
	queue := c.observations
	if queue == nil {
		observe()
		return nil
	}
	defer queue.pendingCount.Add(-1)
	if maxCount := int64(MaxRunningObservations + MaxWaitingObservations); queue.pendingCount.Add(1) > maxCount {
		err := txerror.New(txerror.Overloaded, "client %q has %d pending requests for status, inspection or metrics at this node", c.Name, maxCount)
		err.RetryAfter = observationRetryDelay
		return err
	}
	select {
	case queue.slots <- struct{}{}:
	case <-ctx.Done():
		return txerror.New(txerror.Unavailable, "the request ended while it waited for others of client %q: %v", c.Name, context.Cause(ctx))
	}
	defer func() { <-queue.slots }()
	observe()
	return nil
}
