package workload

import (
	"iter"
	"math"
	"time"
)

// The operations of the mix for each booking.
const (
	quotesPerBooking  = 1.0
	cancelsPerBooking = 0.1
	repeatsPerBooking = 0.01
)

// GetEvents implements Workload. Arrivals are a Poisson process.
func (s *Standard) GetEvents() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		state := schedule{workload: s, random: newRandom(s.spec.Seed, streamSchedule, 0), eventsPerBooking: 1}
		if s.spec.Shape == ShapeStaleQuotes {
			state.eventsPerBooking += s.getQuotesPerBooking()
		} else if s.spec.IsMix {
			state.eventsPerBooking += s.getQuotesPerBooking() + cancelsPerBooking + s.getRepeatsPerBooking()
			state.isCanceled = make([]bool, s.scheduledCount)
		}
		var phaseStart time.Duration
		for _, phase := range s.spec.Phases {
			end := s.convertToLoadTime(phaseStart + phase.Duration)
			for seconds := s.convertToLoadTime(phaseStart); ; {
				seconds -= math.Log(1-state.random.drawFraction()) / (phase.Rate * state.eventsPerBooking)
				if seconds >= end {
					break
				}
				event, exists := state.drawEvent(int(phase.Rate))
				event.At = s.convertFromLoadTime(seconds)
				if event.Operation != OperationQuote {
					event.IsExhausted, event.IsTargeted = s.needsExhaustedRecord(event.Index, event.At), s.isTargeted(event.Index)
				}
				if exists && !yield(event) {
					return
				}
			}
			phaseStart += phase.Duration
		}
	}
}

// estimateArrival returns the expected time and the phase of the scheduled booking with the given index.
func (s *Standard) estimateArrival(index int) (time.Duration, *Phase) {
	var phaseEnd time.Duration
	remainingCount, start, last := float64(index), 0.0, len(s.spec.Phases)-1
	for number := 0; ; number++ {
		phase := &s.spec.Phases[number]
		phaseEnd += phase.Duration
		seconds := start + remainingCount/phase.Rate
		if number == last || seconds < s.convertToLoadTime(phaseEnd) {
			return s.convertFromLoadTime(seconds), phase
		}
		start = s.convertToLoadTime(phaseEnd)
		remainingCount = (seconds - start) * phase.Rate
	}
}

type schedule struct {
	workload                 *Standard
	random                   random
	eventsPerBooking         float64
	bookingCount, quoteCount int
	isCanceled               []bool
}

// drawEvent returns the next event, or false if it needs an earlier booking and there is none.
// recentCount is the number of bookings in one second: they may be in flight, so they are the targets
// of repeats but not of cancels.
func (s *schedule) drawEvent(recentCount int) (Event, bool) {
	recentCount = min(max(recentCount, 1), s.bookingCount/2)
	switch draw := s.random.drawFraction() * s.eventsPerBooking; {
	case draw < 1:
		if s.bookingCount == s.workload.scheduledCount {
			return Event{}, false
		}
		s.bookingCount++
		return Event{Operation: OperationBook, Index: s.bookingCount - 1, Home: s.workload.GetHome(s.bookingCount - 1),
			IsReadBack: s.workload.spec.QuotesRecentBookings}, true
	case draw < 1+s.workload.getQuotesPerBooking():
		index := s.quoteCount
		if s.quoteCount++; s.workload.spec.QuotesRecentBookings {
			// The bookings of the last 200 ms are committing.
			index = max(s.bookingCount-1-s.random.drawIndex(recentCount/5+1), 0)
		}
		return Event{Operation: OperationQuote, Index: index, Home: s.workload.drawSite(&s.random),
			IsStale: s.workload.spec.Shape == ShapeStaleQuotes}, true
	case recentCount == 0:
		return Event{}, false
	case draw < 1+s.workload.getQuotesPerBooking()+cancelsPerBooking:
		// A repeated cancel would be cheaper than a real one, so each booking is canceled at most once.
		for range 16 {
			if index := s.random.drawIndex(s.bookingCount - recentCount); !s.isCanceled[index] {
				s.isCanceled[index] = true
				return Event{Operation: OperationCancel, Index: index, Home: s.workload.drawSite(&s.random)}, true
			}
		}
		return Event{}, false
	default:
		index := s.bookingCount - 1 - s.random.drawIndex(recentCount)
		home := s.workload.drawOtherSite(&s.random, s.workload.GetHome(index))
		return Event{Operation: OperationRepeat, Index: index, Home: home}, true
	}
}
