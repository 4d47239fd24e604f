package limit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedReadBoundsItsShareOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration, duration = time.Millisecond, time.Second
		var shared SharedRead[time.Time]
		var readCount atomic.Int64
		var callers sync.WaitGroup
		end := time.Now().Add(duration)
		for range 100 {
			callers.Go(func() {
				for calledAt := time.Now(); calledAt.Before(end); calledAt = time.Now() {
					readAt := shared.Read(func() time.Time {
						defer time.Sleep(readDuration)
						readCount.Add(1)
						return time.Now()
					})
					if readAt.Before(calledAt) {
						t.Errorf("the result is from %s before the call", calledAt.Sub(readAt))
					}
				}
			})
		}
		callers.Wait()
		if limit := int64(duration/readDuration/(idleFactor+1)) + 2; readCount.Load() > limit {
			t.Errorf("100 callers caused %d reads, expected at most %d", readCount.Load(), limit)
		}
	})
}
