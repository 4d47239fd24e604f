// Package batching lets a node's loop time the batches of its clients' connections. A timer for each connection would
// wake a thread between two iterations, and would not know when an iteration has produced its responses.
//
// Invariant: every Alarm.Set is followed by a signal. Between Start and Stop, the loop calls SignalDue after each wake-up,
// and again within the time that SignalDue returns. At other times an alarm is signalled at once.
package batching

import (
	"math"
	"slices"
	"sync"
	"time"
)

// An alarm is due once all but 1/toleranceDivisor of its interval has passed, because the next iteration would be later.
const toleranceDivisor = 8

// Schedule has the alarms of one node. The zero value is ready for use, and safe for concurrent use.
type Schedule struct {
	mutex sync.Mutex
	// wakeLoop is nil unless a loop runs.
	wakeLoop func()
	pending  []*Alarm
}

// Alarm limits the rate of one batch's signal. Schedule.mutex protects its variable fields.
type Alarm struct {
	schedule *Schedule
	signal   func()

	isPending         bool
	signaledAt, dueAt time.Duration
}

// NewAlarm returns an Alarm that calls signal, which must neither block nor call this package.
func (s *Schedule) NewAlarm(signal func()) *Alarm { return &Alarm{schedule: s, signal: signal} }

// Set asks for a signal at the end of the first iteration that is interval after the previous signal. It never
// postpones a pending one.
func (a *Alarm) Set(interval time.Duration) {
	s := a.schedule
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dueAt := a.signaledAt + interval - interval/toleranceDivisor
	switch {
	case s.wakeLoop == nil:
		a.signal()
	case !a.isPending:
		a.isPending, a.dueAt = true, dueAt
		s.pending = append(s.pending, a)
		s.wakeLoop()
	case dueAt < a.dueAt:
		a.dueAt = dueAt
		s.wakeLoop()
	}
}

// Start precedes the loop. wakeLoop asks for an iteration, and must not block.
func (s *Schedule) Start(wakeLoop func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakeLoop = wakeLoop
}

// SignalDue signals the alarms that are due at now, and returns the time until the next one is.
func (s *Schedule) SignalDue(now time.Duration) (timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeout = math.MaxInt64
	for _, a := range s.pending {
		if a.dueAt > now {
			timeout = min(timeout, a.dueAt-now)
			continue
		}
		a.isPending, a.signaledAt = false, now
		a.signal()
	}
	s.pending = slices.DeleteFunc(s.pending, func(a *Alarm) bool { return !a.isPending })
	return timeout
}

// Stop follows the loop, and signals every pending alarm.
func (s *Schedule) Stop() {
	s.Start(nil)
	s.SignalDue(math.MaxInt64)
}
