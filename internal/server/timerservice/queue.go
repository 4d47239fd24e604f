package timerservice

import (
	"context"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The delay before failed timers run again doubles from minRetryDelay to maxRetryDelay.
const minRetryDelay, maxRetryDelay = 200 * time.Millisecond, 5 * time.Second

// queue is what the service knows of one shard's timers. Its methods are safe for concurrent use.
//
// Invariant: a timer that a bound has covered is either running or not due before the result of addBound.
type queue struct {
	mutex sync.Mutex
	// next bounds the timers that no pass has tried, failed those whose last attempt has failed, and position those
	// that the running pass has yet to try.
	next, failed, position protocol.DueTime
	// lastFailure is the highest argument of recordFailure.
	lastFailure protocol.DueTime
	// retryAt is the local time from which a pass includes the failed timers.
	retryAt    time.Time
	retryDelay time.Duration
	// cancel is nil between passes.
	cancel context.CancelFunc
}

func newQueue() *queue {
	return &queue{next: protocol.NeverDue, failed: protocol.NeverDue, position: protocol.NeverDue}
}

func (q *queue) addBound(bound protocol.DueTime) (earliest protocol.DueTime) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.next = min(q.next, bound)
	return min(q.next, q.failed, q.position)
}

// beginPass returns a nil context if a pass is running or no timer is to be tried.
func (q *queue) beginPass(ctx context.Context, clusterTime protocol.DueTime) (_ context.Context, start protocol.DueTime) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !time.Now().Before(q.retryAt) {
		q.next, q.failed = min(q.next, q.failed), protocol.NeverDue
	}
	if q.cancel != nil || q.next > clusterTime {
		return nil, 0
	}
	ctx, q.cancel = context.WithCancel(ctx)
	q.position, q.next = q.next, protocol.NeverDue
	return ctx, q.position
}

func (q *queue) advancePass(position protocol.DueTime) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.position = position
}

func (q *queue) cancelPass() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.cancel != nil {
		q.cancel()
	}
}

// finishPass keeps the timers that the pass has not tried. After a failed scan they wait for the retry delay.
func (q *queue) finishPass(hasFailed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if hasFailed {
		q.addFailure(q.position)
	} else {
		q.next = min(q.next, q.position)
	}
	q.cancel()
	q.position, q.cancel = protocol.NeverDue, nil
}

func (q *queue) recordFailure(due protocol.DueTime) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addFailure(due)
	q.lastFailure = max(q.lastFailure, due)
}

func (q *queue) getLastFailure() protocol.DueTime {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.lastFailure
}

func (q *queue) addFailure(due protocol.DueTime) {
	if q.failed == protocol.NeverDue {
		if time.Since(q.retryAt) > maxRetryDelay {
			q.retryDelay = 0
		}
		q.retryDelay = min(max(2*q.retryDelay, minRetryDelay), maxRetryDelay)
		q.retryAt = time.Now().Add(q.retryDelay)
	}
	q.failed = min(q.failed, due)
}
