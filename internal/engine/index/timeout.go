package index

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

const (
	// A call times out after timeoutTickCount ticks. A pause of the process counts as one tick.
	tickInterval, timeoutTickCount = 100 * time.Millisecond, 20
	// maxAbandonedRecords bounds the records for which one function keeps a goroutine, because Go cannot end it.
	maxAbandonedRecords = 2
)

// superviseCalls runs the remaining calls on a goroutine, up to one that times out or ends that goroutine. That one fails.
func (b *Batch) superviseCalls() {
	abandonedCount, lastCall, exit := len(b.abandonedCalls), b.nextCall, make(chan struct{})
	go func() {
		defer close(exit)
		defer b.handleExit(abandonedCount)
		b.runCalls(abandonedCount)
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tickCount := 0; len(b.abandonedCalls) == abandonedCount; {
		select {
		case <-exit:
			return
		case <-ticker.C:
		}
		b.mutex.Lock()
		if tickCount++; b.nextCall != lastCall {
			lastCall, tickCount = b.nextCall, 0
		} else if tickCount >= timeoutTickCount && lastCall < len(b.calls) {
			b.abandonCall(&b.calls[lastCall])
		}
		b.mutex.Unlock()
	}
}

// abandonCall requires the mutex.
func (b *Batch) abandonCall(c *call) {
	record := b.getRecord(c)
	abandoned := &abandonedCall{index: c.index, record: record, err: c.index.newCallError(record.Key, "does not return", fmt.Sprint("a call has run for ", timeoutTickCount*tickInterval))}
	c.index.abandoned.addCall(abandoned)
	c.index.logFailure(abandoned.err)
	b.abandonedCalls = append(b.abandonedCalls, abandoned)
	b.finishCall(nil, abandoned.err)
}

// handleExit follows runCalls(abandonedCount), also after a runtime.Goexit.
func (b *Batch) handleExit(abandonedCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.abandonedCalls) > abandonedCount {
		abandoned := b.abandonedCalls[abandonedCount]
		abandoned.index.abandoned.removeCall(abandoned)
	} else if b.nextCall < len(b.calls) {
		c := &b.calls[b.nextCall]
		err := c.index.newCallError(b.getRecord(c).Key, "does not return", "runtime.Goexit")
		c.index.logFailure(err)
		b.finishCall(nil, err)
	}
}

// abandonedCall is a call that has timed out.
type abandonedCall struct {
	index  *Index
	record protocol.Record
	err    error
}

// abandonedSet has the abandoned calls of one index that still run. It is safe for concurrent use.
type abandonedSet struct {
	count atomic.Int32
	mutex sync.Mutex
	calls []*abandonedCall
}

func (s *abandonedSet) addCall(added *abandonedCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls = append(s.calls, added)
	s.count.Add(1)
}

func (s *abandonedSet) removeCall(removed *abandonedCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls = slices.DeleteFunc(s.calls, func(other *abandonedCall) bool { return other == removed })
	s.count.Add(-1)
}

// checkRecord returns an error if the function must not be called for record.
func (s *abandonedSet) checkRecord(record protocol.Record) error {
	if s.count.Load() == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recordCount := 0
	for position, running := range s.calls {
		if running.hasRecord(record) {
			return running.err
		}
		if !slices.ContainsFunc(s.calls[:position], func(earlier *abandonedCall) bool { return earlier.hasRecord(running.record) }) {
			recordCount++
		}
	}
	if recordCount >= maxAbandonedRecords {
		return fmt.Errorf("%w; the calls for %d records still run, so the node makes no other until it restarts", s.calls[0].err, recordCount)
	}
	return nil
}

func (c *abandonedCall) hasRecord(record protocol.Record) bool {
	return c.record.Key == record.Key && bytes.Equal(c.record.Value.Bytes, record.Value.Bytes)
}
