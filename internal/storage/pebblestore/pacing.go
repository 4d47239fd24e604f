package pebblestore

import (
	"math"
	"runtime"
	"time"
)

// The store shares a processor and a disk with the node's loop and its log, and the Go scheduler has no
// priorities. Background work therefore runs in short slices, and sleeps between them unless it is behind.
// runtime.Gosched alone would not do: a processor polls the network only when it has no runnable goroutine.

const (
	sliceDuration = time.Millisecond
	// batchPause follows each slice of a batch, unless another batch waits.
	batchPause = time.Millisecond
	// rescanPause follows each slice of a scan that replaces a filter, until that has twice its keys. Nodes under equal
	// load scan at the same time, so it takes only 2% of a processor.
	rescanPause = 50 * time.Millisecond

	// compactionSublevels is the depth of level 0 at which its compaction starts.
	compactionSublevels = 16
	// compactionPeriod is the time over which the pending compactions are spread. It is a little less than
	// compactionSublevels default checkpoint intervals, and halves with each further sublevelsPerDoubling.
	compactionPeriod     = 4 * time.Minute
	sublevelsPerDoubling = 4
	// The compaction rates are in bytes a second.
	minCompactionRate, maxCompactionRate = 1 << 20, 1 << 40
	// minFullDiskCompactionRate applies while new data waits for the space that compactions free.
	minFullDiskCompactionRate = 32 << 20
	// compactionRetryDelay follows a compaction that has run out of space. The pause is checked every compactionRetryPoll.
	compactionRetryDelay, compactionRetryPoll = 5 * time.Second, 20 * time.Millisecond
)

// timeSlice measures how long one goroutine has run since it last yielded.
type timeSlice struct{ start time.Time }

// yieldIfExpired sleeps for getPause if that is positive, and otherwise only lets runnable goroutines run.
func (t *timeSlice) yieldIfExpired(getPause func() time.Duration) {
	if time.Since(t.start) < sliceDuration {
		return
	}
	if pause := getPause(); pause > 0 {
		time.Sleep(pause)
	} else {
		runtime.Gosched()
	}
	t.start = time.Now()
}

// paceBatch is called by the background goroutine at short intervals while it writes a batch.
func (s *Store) paceBatch() { s.paceWriter(batchPause) }

func (s *Store) paceWriter(pause time.Duration) {
	s.slice.yieldIfExpired(func() time.Duration {
		select {
		case <-s.closing:
			return 0
		default:
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.queue) > 0 {
			return 0
		}
		return pause
	})
}

// getCompactionRate returns the bytes a second that compactions may write.
func getCompactionRate(pendingBytes int64, sublevelCount int) int64 {
	speedup := math.Exp2(float64(max(sublevelCount-compactionSublevels, 0)) / sublevelsPerDoubling)
	return int64(min(max(float64(pendingBytes)/compactionPeriod.Seconds(), minCompactionRate)*speedup, maxCompactionRate))
}

func (s *Store) updateCompactionRate() {
	metrics := s.db.Metrics()
	// Pebble's estimate omits level 0 while the next level is empty.
	pendingBytes := max(int64(metrics.Compact.EstimatedDebt), metrics.Levels[0].TablesSize)
	s.compactionRate.Store(getCompactionRate(pendingBytes, int(metrics.Levels[0].Sublevels)))
}

func (s *Store) postponeCompactions(cause error) {
	s.options.Logger.Warn("a compaction is postponed", "error", cause)
	s.compactionRetryAt.Store(new(time.Now().Add(compactionRetryDelay)))
}

// waitForCompactionRetry is called by a compaction before it creates a table.
func (s *Store) waitForCompactionRetry() {
	for retryAt := s.compactionRetryAt.Load(); retryAt != nil && time.Now().Before(*retryAt) && s.mayPauseCompactions.Load(); {
		time.Sleep(compactionRetryPoll)
	}
}

// newCompactionPacer returns the function that a compaction calls after each write to one table.
func (s *Store) newCompactionPacer() func(byteCount int) {
	slice := timeSlice{start: time.Now()}
	dueAt := slice.start
	return func(byteCount int) {
		rate := s.compactionRate.Load()
		if s.options.IsDiskFull() {
			rate = max(rate, minFullDiskCompactionRate)
		}
		dueAt = dueAt.Add(time.Duration(byteCount) * time.Second / time.Duration(rate))
		slice.yieldIfExpired(func() time.Duration { return time.Until(dueAt) })
	}
}
