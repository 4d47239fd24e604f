package timerservice

import (
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/timers"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// conflictRetryDelay is below the least time for which a refused transaction keeps its claim on a record.
	conflictRetryDelay = 400 * time.Millisecond
	// maxConflictCount bounds the timers that run again after conflictRetryDelay. Others wait as after any failure.
	maxConflictCount = 256
	// maxFailedCount bounds a failureSet.
	maxFailedCount = 1 << 16
)

// failureSet has the age of the first transaction of each timer whose last attempt has failed, by record name.
type failureSet struct {
	mutex sync.Mutex
	ages  container.RecentMap[string, clock.Timestamp]
}

// getAge returns 0 for a timer that is not known to have failed.
func (f *failureSet) getAge(recordName string) clock.Timestamp {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.ages.Get(recordName)
}

func (f *failureSet) setAge(recordName string, age clock.Timestamp) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if age != f.ages.Get(recordName) {
		f.ages.Put(recordName, age, maxFailedCount)
	}
}

// fireTimer releases a slot of acquired, and reports whether the record that its pass has found is gone. It outlives
// that pass, so that a slow procedure delays no other timer.
func (s *Service) fireTimer(recordName string, acquired *pacer) (isGone bool) {
	_, isRunning := s.runningNames.LoadOrStore(recordName, nil)
	if isRunning {
		// The record may be a new one, which the running transaction has committed.
		acquired.releaseSlot(false)
		return false
	}
	defer s.runningNames.Delete(recordName)
	err := s.runAttempt(recordName, acquired)
	if !isConflict(err) || !s.conflictSlots.TryAcquire(1) {
		return err == nil
	}
	defer s.conflictSlots.Release(1)
	for isConflict(err) && s.waitForConflictRetry() {
		err = s.runAttempt(recordName, s.retryPacer)
	}
	return err == nil
}

func isConflict(err *txerror.Error) bool { return err != nil && err.Code == txerror.Conflict }

// waitForConflictRetry acquires a slot of retryPacer, unless the service stops first.
func (s *Service) waitForConflictRetry() (isAcquired bool) {
	select {
	case <-s.ctx.Done():
		return false
	case <-time.After(conflictRetryDelay):
		return s.retryPacer.acquireSlot(s.ctx) == nil
	}
}

// runAttempt runs one transaction, and releases a slot of acquired. A retry keeps its age, or else it would always be
// the youngest transaction, which any stream of others can starve.
func (s *Service) runAttempt(recordName string, acquired *pacer) *txerror.Error {
	age := s.failures.getAge(recordName)
	timeout, isLong := overflowTimeout, acquired.longSlots.TryAcquire(1)
	if isLong {
		timeout = requestTimeout
	}
	response := s.config.Dispatcher.Dispatch(s.ctx, protocol.Request{Kind: protocol.RequestRun, Procedure: timers.FireProcedure,
		Arguments: []byte(recordName), Timeout: timeout, Age: age})
	if isLong {
		acquired.longSlots.Release(1)
	}
	err := response.Err
	acquired.releaseSlot(err != nil && err.Code == txerror.Overloaded)
	switch {
	case err == nil:
		s.failures.setAge(recordName, 0)
		if len(response.Result) > 0 {
			s.firedCount.Add(1)
		}
	case s.ctx.Err() == nil:
		if age == 0 {
			s.failures.setAge(recordName, response.Age)
		}
		s.failureCount.Add(1)
		if err.GetRetryClass() == txerror.RetryNever {
			s.config.Logger.Warn("a timer has failed and will run again", "timer", recordName[protocol.TimerHeaderBytes:], "error", err)
		}
	}
	return err
}
