package admission

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const roundTrip = 80 * time.Millisecond

type fixture struct {
	*Gate
	now time.Duration
}

func newFixture() *fixture { return &fixture{Gate: NewGate(40)} }

// runIntervals keeps every slot taken. In each interval 40 transactions finish, and each has called
// callCount consecutive shards, whose queueing delays getDelay returns.
func (f *fixture) runIntervals(count, callCount int, getDelay func(shard ident.GroupID) time.Duration) {
	for range count {
		for f.activeCount > f.limit {
			f.Release()
		}
		for isAcquired := true; isAcquired; {
			isAcquired = f.TryAcquire()
		}
		for first := range 40 {
			sample := Sample{startedAt: f.now - time.Duration(f.activeCount)*adjustmentInterval/40}
			for offset := range callCount {
				shard := ident.GroupID((first+offset)%40 + 1)
				f.ObserveCall(&sample, f.now, Path{Shard: shard}, 1, roundTrip+getDelay(shard))
			}
			f.Record(sample)
		}
		f.now += adjustmentInterval
		f.Advance(f.now, 0)
	}
}

func getNoDelay(ident.GroupID) time.Duration { return 0 }

func getOneSlowShard(shard ident.GroupID) time.Duration {
	if shard == 7 {
		return time.Second
	}
	return 0
}

func TestLimitFallsForOneSlowShardOnlyIfManyTransactionsCallIt(t *testing.T) {
	for callCount, isThrottled := range map[int]bool{1: false, 18: true} {
		f := newFixture()
		f.runIntervals(1, callCount, getNoDelay)
		f.runIntervals(20, callCount, getOneSlowShard)
		if limit, delay := f.GetState(); (limit < baseLimit/2) != isThrottled {
			t.Errorf("with %d calls a transaction the limit is %d at delay %s, expected throttling %t", callCount, limit, delay, isThrottled)
		}
	}
}

func TestLimitFallsInOverloadAndRecovers(t *testing.T) {
	f := newFixture()
	getOverload := func(ident.GroupID) time.Duration { return time.Second }
	f.runIntervals(1, 5, getNoDelay)
	if f.runIntervals(40, 5, getOverload); f.limit < minLimit || f.limit > 2*minLimit {
		t.Errorf("the limit is %d in a lasting overload, expected %d to %d", f.limit, minLimit, 2*minLimit)
	}
	if f.runIntervals(40, 5, getNoDelay); f.limit < baseLimit {
		t.Errorf("the limit is %d after the overload, expected at least %d", f.limit, baseLimit)
	}
}

func TestLongerPathStopsCountingAsDelay(t *testing.T) {
	f := newFixture()
	f.runIntervals(1, 5, getNoDelay)
	f.runIntervals(int(2*baselinePeriod/adjustmentInterval)+1, 5, func(ident.GroupID) time.Duration { return time.Second })
	if _, delay := f.GetState(); delay != 0 {
		t.Errorf("the delay is %s after two baseline periods on a longer path, expected 0", delay)
	}
}

func TestQueueAdmitsInOrderAndRefusesAtItsTimeout(t *testing.T) {
	f := newFixture()
	for range baseLimit {
		f.TryAcquire()
	}
	var admitted, refused []int
	waiters := make([]Waiter, 3)
	for index := range waiters {
		waiters[index].Admit = func() { admitted = append(admitted, index) }
		waiters[index].Refuse = func(time.Duration) { refused = append(refused, index) }
		f.Enqueue(0, &waiters[index])
	}
	f.Release()
	if f.TryAcquire() || !waiters[0].Withdraw() || waiters[0].Withdraw() {
		t.Fatal("a new request overtook the queue, or a waiter was not withdrawn exactly once")
	}
	// No adjustment is due, so the limit stays.
	f.ticker.Fire(0, time.Hour)
	if f.Advance(burstTimeout, 0); len(admitted) != 1 || admitted[0] != 1 || len(refused) != 0 {
		t.Fatalf("admitted %v and refused %v at the timeout, expected [1] and []", admitted, refused)
	}
	if f.Advance(burstTimeout+1, 0); len(refused) != 1 || refused[0] != 2 {
		t.Errorf("refused %v after the timeout, expected [2]", refused)
	}
}

func TestRetryHintGrowsAlthoughQueueEmptiesBetweenRefusals(t *testing.T) {
	f := newFixture()
	f.ticker.Fire(0, time.Hour)
	for range baseLimit {
		f.TryAcquire()
	}
	refuseRequest := func() (hint time.Duration) {
		f.Release()
		f.Advance(f.now, 0)
		f.TryAcquire()
		f.Enqueue(f.now, &Waiter{Refuse: func(retryAfter time.Duration) { hint = retryAfter }})
		f.now += 2 * burstTimeout
		f.Advance(f.now, 0)
		return hint
	}
	for f.now < 2*maxRetryAfter {
		refuseRequest()
	}
	if hint := refuseRequest(); hint != maxRetryAfter {
		t.Errorf("the hint is %s in a lasting overload, expected %s", hint, maxRetryAfter)
	}
	f.now += maxRetryAfter
	if hint := refuseRequest(); hint != minRetryAfter {
		t.Errorf("the hint is %s in a new overload, expected %s", hint, minRetryAfter)
	}
}
