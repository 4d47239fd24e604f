package nodeapi

import (
	"context"
	"errors"
	"time"
)

// HasTimedOut reports whether the deadline of ctx has passed before any cancellation. The timer of a call can precede
// that of the context from which it has its timeout, so ctx need not have ended yet.
func HasTimedOut(ctx context.Context) bool {
	if err := ctx.Err(); err != nil {
		return errors.Is(err, context.DeadlineExceeded)
	}
	deadline, _ := ctx.Deadline()
	return HasPassed(deadline)
}

// HasPassed is false for the zero deadline of a context that has none.
func HasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }
