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
			go s.fireTimer(recordName, "", s.pacer)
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

// The younger timer commits only after it has kept its claim for holdTime. Like a pass, the test restarts the others every maxRetryDelay.
func TestBlockedOlderTimersStarveYoungerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holdTime, timerCount = 15 * time.Second, 2*maxConflictCount + 1
		getName := func(index int) string { return protocol.NewTimerKey(1, fmt.Sprint(index)).Name }
		var claimedAt, triedAt time.Time
		var hasCommitted atomic.Bool
		s := newService(t, func(request protocol.Request) protocol.Response {
			if string(request.Arguments) == getName(timerCount-1) {
				if time.Since(triedAt) > time.Second {
					claimedAt = time.Now()
				}
				if triedAt = time.Now(); triedAt.Sub(claimedAt) >= holdTime {
					hasCommitted.Store(true)
					return protocol.Response{}
				}
			}
			return protocol.Response{Err: txerror.New(txerror.Conflict, "the record is locked")}
		})
		s.retryPacer.limiter.SetLimit(maxRate)
		for index := range timerCount {
			s.failures.setFailure(getName(index), failure{age: clock.Timestamp(1 + index)})
		}
		for end := time.Now().Add(2 * time.Minute); !hasCommitted.Load(); time.Sleep(maxRetryDelay) {
			if time.Now().After(end) {
				t.Fatalf("the youngest timer has never kept its claim for %s", holdTime)
			}
			for index := range timerCount {
				if err := s.pacer.acquireSlot(s.ctx); err != nil {
					t.Fatal(err)
				}
				go s.fireTimer(getName(index), "", s.pacer)
			}
		}
	})
}
