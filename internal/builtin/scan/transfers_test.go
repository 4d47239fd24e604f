package scan

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestWaitsWhileOthersMakeProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var transfers Transfers
		ctx, cancel := transfers.WithStallTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, step := range []struct {
			byteCount int
			expected  error
		}{{512 << 10, nil}, {100, context.DeadlineExceeded}} {
			for range 20 {
				time.Sleep(7 * time.Second)
				transfers.AddBytes(step.byteCount)
			}
			if err := ctx.Err(); !errors.Is(err, step.expected) {
				t.Errorf("beside requests of %d bytes the error is %v, expected %v", step.byteCount, err, step.expected)
			}
		}
	})
}
