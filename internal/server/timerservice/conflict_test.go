package timerservice

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestYoungerTimersStarveOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 10 * time.Second
		olderName := protocol.NewTimerKey(1, "older").Name
		var olderCount, totalCount atomic.Int64
		s := newService(t, func(request protocol.Request) protocol.Response {
			if string(request.Arguments) == olderName {
				olderCount.Add(1)
			}
			return protocol.Response{Age: clock.Timestamp(1 + totalCount.Add(1)), Err: txerror.New(txerror.Conflict, "the record is locked")}
		})
		s.retryPacer.limiter.SetLimit(maxRate)
		startTimer := func(recordName string) {
			if err := s.pacer.acquireSlot(s.ctx); err != nil {
				t.Fatal(err)
			}
			go s.fireTimer(recordName, s.pacer)
		}
		s.failures.setFailure(olderName, failure{age: 1})
		for index := range 2 * maxConflictCount {
			startTimer(protocol.NewTimerKey(2, fmt.Sprint(index)).Name)
		}
		startTimer(olderName)
		time.Sleep(time.Second)
		initialCount := totalCount.Load()
		time.Sleep(duration)
		if count := olderCount.Load(); count < int64(duration/time.Second) {
			t.Errorf("the oldest timer ran %d times in %s, so its claim has expired", count, duration)
		}
		if count, limit := totalCount.Load()-initialCount, int64(maxConflictCount*(duration/conflictRetryDelay+1)); count > limit {
			t.Errorf("%d retries ran in %s, expected at most %d", count, duration, limit)
		}
	})
}
