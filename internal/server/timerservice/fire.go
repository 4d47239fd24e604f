package timerservice

import (
	"cmp"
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
	// maxFailedCount bounds a failureSet.
	maxFailedCount = 1 << 16
)

// failure describes a timer whose last attempt has failed.
type failure struct {
	// age is that of its first transaction.
	age clock.Timestamp
	// hadLongTimeout reports that some attempt had requestTimeout.
	hadLongTimeout bool
	// needsLongTimeout reports that overflowTimeout may have ended the last attempt.
	needsLongTimeout bool
}

func (f failure) allowsShortAttempt() bool { return f != failure{} && !f.needsLongTimeout }

func (f failure) needsFirstLongAttempt() bool { return f.needsLongTimeout && !f.hadLongTimeout }

// failureSet has the failures by record name.
type failureSet struct {
	mutex  sync.Mutex
	byName container.RecentMap[string, failure]
}

// getFailure returns the zero value for a timer that is not known to have failed.
func (f *failureSet) getFailure(recordName string) failure {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.byName.Get(recordName)
}

func (f *failureSet) setFailure(recordName string, last failure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if last != f.byName.Get(recordName) {
		f.byName.Put(recordName, last, maxFailedCount)
	}
}

// fireTimer releases a slot of acquired, and reports whether the record that its pass has found is gone. It outlives
// that pass, so that a slow procedure delays no other timer.
func (s *Service) fireTimer(recordName, procedure string, acquired *pacer) (isGone bool) {
	_, isRunning := s.runningNames.LoadOrStore(recordName, nil)
	if isRunning {
		// The record may be a new one, which the running transaction has committed.
		acquired.releaseReservation()
		acquired.releaseSlot()
		return false
	}
	defer s.runningNames.Delete(recordName)
	err := s.runAttempt(recordName, procedure, acquired)
	defer s.conflicts.removeTimer(recordName)
	for isConflict(err) && s.conflicts.admitTimer(recordName, s.failures.getFailure(recordName).age) && s.waitForConflictRetry() {
		err = s.runAttempt(recordName, procedure, s.retryPacer)
		if long := s.retryPacer.withLongSlot(); s.failures.getFailure(recordName).needsLongTimeout && long.acquireSlot(s.ctx) == nil {
			err = s.runAttempt(recordName, procedure, long)
		}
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

// selectTimeout returns the timeout of an attempt that has a slot of acquired, and the function that ends the attempt.
func (s *Service) selectTimeout(procedure string, acquired *pacer) (timeout time.Duration, release func()) {
	hasLongSlot := acquired.reservesLongSlot || acquired.longSlots.TryAcquire(1)
	switch isLong := s.quotas.addAttempt(procedure, hasLongSlot); {
	case !isLong:
		return overflowTimeout, acquired.releaseSlot
	case !hasLongSlot:
		// The quota bounds this attempt, which would otherwise keep the slot of 15 short ones.
		acquired.releaseSlot()
		return requestTimeout, func() { s.quotas.removeAttempt(procedure) }
	default:
		return requestTimeout, func() {
			s.quotas.removeAttempt(procedure)
			acquired.longSlots.Release(1)
			acquired.releaseSlot()
		}
	}
}

// runAttempt runs one transaction, and releases a slot of acquired. A retry keeps its age, or else it would always be
// the youngest transaction, which any stream of others can starve.
func (s *Service) runAttempt(recordName, procedure string, acquired *pacer) *txerror.Error {
	previous, startedAt := s.failures.getFailure(recordName), time.Now()
	timeout, release := s.selectTimeout(procedure, acquired)
	isLong := timeout == requestTimeout
	response := s.config.Dispatcher.Dispatch(s.ctx, protocol.Request{Kind: protocol.RequestRun, Procedure: timers.FireProcedure,
		Arguments: []byte(recordName), Timeout: timeout, Age: previous.age})
	release()
	err := response.Err
	if err != nil && err.Code == txerror.Overloaded {
		acquired.isRefused.Store(true)
	}
	switch {
	case err == nil:
		s.failures.setFailure(recordName, failure{})
		if len(response.Result) > 0 {
			s.firedCount.Add(1)
		}
	case s.ctx.Err() == nil:
		s.failures.setFailure(recordName, failure{age: cmp.Or(previous.age, response.Age), hadLongTimeout: previous.hadLongTimeout || isLong,
			needsLongTimeout: !isLong && time.Since(startedAt) >= overflowTimeout/2})
		s.failureCount.Add(1)
		if err.GetRetryClass() == txerror.RetryNever {
			s.config.Logger.Warn("a timer has failed and will run again", "timer", recordName[protocol.TimerHeaderBytes:], "error", err)
		}
	}
	return err
}
