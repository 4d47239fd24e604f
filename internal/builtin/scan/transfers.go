package scan

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// minProgressBytes exceeds what the renewals of snapshots transfer within one timeout.
const minProgressBytes = 16 << 10

// Transfers counts the bytes of a Runner's completed requests. The zero value is ready for use.
type Transfers struct{ byteCount atomic.Int64 }

// AddBytes follows a request whose input and output have byteCount bytes.
func (t *Transfers) AddBytes(byteCount int) { t.byteCount.Add(int64(byteCount)) }

// WithStallTimeout returns a context that ends after the first period of timeout without progress. On a slow link, a
// request waits for all those ahead of it.
func (t *Transfers) WithStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ctx.Err() == nil {
			previousBytes := t.byteCount.Load()
			select {
			case <-ctx.Done():
			case <-time.After(timeout):
				if t.byteCount.Load()-previousBytes < minProgressBytes {
					cancel(context.DeadlineExceeded)
				}
			}
		}
	}()
	return stallContext{ctx}, func() { cancel(nil) }
}

// stallContext reports its timeout as a context with a deadline does.
type stallContext struct{ context.Context }

func (c stallContext) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
