package timerservice

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// fakeDispatcher has no other method of its interface.
type fakeDispatcher struct {
	nodeapi.Dispatcher
	respond func(protocol.Request) protocol.Response
}

func (d fakeDispatcher) Dispatch(_ context.Context, request protocol.Request) protocol.Response {
	return d.respond(request)
}

func newService(t *testing.T, respond func(protocol.Request) protocol.Response) *Service {
	s := New(Config{Dispatcher: fakeDispatcher{respond: respond}, Logger: slog.New(slog.DiscardHandler)})
	s.ctx = t.Context()
	return s
}

// newFiring returns a function that fires one timer at a service whose transactions respond answers.
func newFiring(t *testing.T, respond func(protocol.Request) protocol.Response) func() (isGone bool) {
	s := newService(t, respond)
	return func() bool {
		if err := s.pacer.acquireSlot(s.ctx); err != nil {
			t.Error(err)
		}
		return s.fireTimer(protocol.NewTimerKey(1, "name").Name, "", s.pacer)
	}
}

func TestRescheduledTimerIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		responses := make(chan protocol.Response)
		fireTimer := newFiring(t, func(protocol.Request) protocol.Response { return <-responses })
		go fireTimer()
		synctest.Wait()
		if fireTimer() {
			t.Error("a record counts as gone because an earlier one with its name is being fired")
		}
		close(responses)
	})
}

func TestTimerRetryLosesAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conflict := txerror.New(txerror.Conflict, "the record is locked")
		errs := []*txerror.Error{conflict, conflict, txerror.New(txerror.Unavailable, "the shard has no leader"), nil, nil}
		var ages []clock.Timestamp
		previous := time.Now()
		fireTimer := newFiring(t, func(request protocol.Request) protocol.Response {
			if delay := time.Since(previous); delay >= time.Second {
				t.Errorf("attempt %d starts after %s, when its claim has expired", len(ages), delay)
			}
			ages, previous = append(ages, request.Age), time.Now()
			return protocol.Response{Age: 7, Err: errs[len(ages)-1]}
		})
		results := []bool{fireTimer(), fireTimer(), fireTimer()}
		if !slices.Equal(results, []bool{false, true, true}) || !slices.Equal(ages, []clock.Timestamp{0, 7, 7, 7, 0}) {
			t.Errorf("the results are %v and the ages %v, expected the first age until the commit", results, ages)
		}
	})
}

// Each timer fails at once, and its next attempt blocks.
func TestBlockedRetriesDelayNewTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblock := make(chan struct{})
		defer close(unblock)
		s := newService(t, func(request protocol.Request) protocol.Response {
			if request.Age != 0 {
				<-unblock
			} else if request.Timeout != requestTimeout {
				t.Errorf("a first attempt has the timeout %s, because retries have its slots", request.Timeout)
			}
			return protocol.Response{Age: 7, Err: txerror.New(txerror.Unavailable, "the shard has no leader")}
		})
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		retries := newQueue()
		untried := pass{queue: newQueue(), retries: retries, pacer: s.pacer}
		for _, p := range []pass{untried, untried, {queue: retries, retries: retries, pacer: s.retryPacer}} {
			for index := range maxRunningCount {
				if err := s.startTimer(ctx, p, protocol.NewTimerKey(1, fmt.Sprint(index)).Name, ""); err != nil {
					t.Fatal(err)
				}
			}
			synctest.Wait()
		}
		if err := s.startTimer(ctx, untried, protocol.NewTimerKey(2, "new").Name, ""); err != nil {
			t.Fatalf("a new timer has not started beside %d blocked retries: %v", maxRunningCount, err)
		}
		synctest.Wait()
	})
}

func TestUnreadableTimeShowsInStatistics(t *testing.T) {
	s := newService(t, func(protocol.Request) protocol.Response {
		return protocol.Response{Err: txerror.New(txerror.Unavailable, "too few sites have answered")}
	})
	s.config.TakeBounds = func() map[ident.GroupID]protocol.DueTime {
		return map[ident.GroupID]protocol.DueTime{1: protocol.DueTime(time.Now().Add(-time.Hour).UnixMilli())}
	}
	s.pollShards(t.Context())
	if actual := s.GetStatistics(); actual.FailureCount != 1 || actual.Lag < time.Minute {
		t.Errorf("the statistics are %+v, expected one failure and a lag of about an hour", actual)
	}
}

func TestBlockedAttemptsDelayNewTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount atomic.Int64
		s := newService(t, func(request protocol.Request) protocol.Response {
			if count := runningCount.Add(1); count > 2*maxRunningCount {
				t.Errorf("%d first attempts run at once", count)
			}
			defer runningCount.Add(-1)
			time.Sleep(request.Timeout)
			return protocol.Response{Age: 7, Err: txerror.New(txerror.Expired, "the procedure has blocked")}
		})
		const timerCount = 5 * maxRunningCount
		start, untried := time.Now(), pass{queue: newQueue(), retries: newQueue(), pacer: s.pacer}
		for index := range timerCount {
			if err := s.startTimer(t.Context(), untried, protocol.NewTimerKey(1, fmt.Sprint(index)).Name, ""); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed, limit := time.Since(start), timerCount*time.Second/initialRate; elapsed > limit {
			t.Errorf("the last timer has started after %s, expected at most the %s that the rate allows", elapsed, limit)
		}
		s.goroutines.Wait()
	})
}
