package nodeapi

import (
	"context"
	"math/rand/v2"
	"time"
)

// RetryClock is the time and the randomness of a client's retries. A simulation replaces it, so that the real retry
// policy runs in simulated time.
type RetryClock interface {
	GetTime() time.Time
	// DrawJitter returns a uniform duration below limit.
	DrawJitter(limit time.Duration) time.Duration
	// Sleep returns true after delay, or false as soon as ctx has ended.
	Sleep(ctx context.Context, delay time.Duration) bool
}

// RetryClockKey is the key of a context value that is a RetryClock.
type RetryClockKey struct{}

// GetRetryClock returns the RetryClock of ctx, or the real one.
func GetRetryClock(ctx context.Context) RetryClock {
	if retryClock, exists := ctx.Value(RetryClockKey{}).(RetryClock); exists {
		return retryClock
	}
	return realClock{}
}

type realClock struct{}

func (realClock) GetTime() time.Time { return time.Now() }

func (realClock) DrawJitter(limit time.Duration) time.Duration { return rand.N(limit) }

func (realClock) Sleep(ctx context.Context, delay time.Duration) bool {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
