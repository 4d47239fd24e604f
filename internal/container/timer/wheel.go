// Package timer schedules work on the fence clock and paces work on local time.
package timer

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// slotShift makes a slot 8.4 ms, and so one revolution 8.6 s.
	slotShift = 23
	slotCount = 1024
)

// Handler receives the expiry of a Timer.
type Handler interface{ HandleTimer() }

// Timer is embedded in its owner. The zero value is stopped.
type Timer struct {
	link    container.Link[*Timer]
	due     clock.Timestamp
	handler Handler
}

// Stop cancels the timer, if it is set.
func (t *Timer) Stop() { t.link.Remove() }

// Wheel is a hashed timing wheel: setting and stopping a timer take constant time. A timer never
// fires early, and fires up to one slot late. The zero value is ready for use.
type Wheel struct {
	slots [slotCount]container.List[*Timer]
	// cursor is the number of the first slot that has not been visited.
	cursor  int64
	expired container.List[*Timer]
}

// Set schedules handler for due, replacing any earlier setting of timer.
func (w *Wheel) Set(timer *Timer, due clock.Timestamp, handler Handler) {
	timer.due, timer.handler = due, handler
	w.slots[max(int64(due>>slotShift), w.cursor)%slotCount].PushBack(&timer.link, timer)
}

// Advance runs up to budget handlers that are due at now, and reports whether more are due.
func (w *Wheel) Advance(now clock.Timestamp, budget int) (hasMore bool) {
	end := int64(now >> slotShift)
	// The clock may jump by more than one revolution, or be rewound.
	for w.cursor = min(max(w.cursor, end-slotCount), end); w.cursor < end; w.cursor++ {
		for timer := range w.slots[w.cursor%slotCount].Iterate() {
			if timer.due <= now {
				w.expired.PushBack(&timer.link, timer)
			}
		}
	}
	for ; budget > 0 && w.expired.GetLength() > 0; budget-- {
		if timer := w.expired.PopFront(); timer.due <= now {
			timer.handler.HandleTimer()
		} else {
			w.Set(timer, timer.due, timer.handler)
		}
	}
	return w.expired.GetLength() > 0
}

// GetLateness returns by how much the next timer that Advance has left for its budget is overdue at now, or 0.
func (w *Wheel) GetLateness(now clock.Timestamp) time.Duration {
	if w.expired.GetLength() == 0 {
		return 0
	}
	return now.Sub(min(w.expired.GetFront().due, now))
}
