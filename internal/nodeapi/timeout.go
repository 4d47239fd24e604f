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
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && time.Until(deadline) <= 0
}
