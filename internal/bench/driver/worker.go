package driver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// FailureNotSent is the measure.Sample.Failure of an event that Stream.MaxInFlight, MaxLag or ShedsLoad drops.
const FailureNotSent = "not_sent"

// worker is the state of one goroutine of a Stream.
type worker struct {
	*Driver
	builder *request.Builder
	// runContext and background belong to RunEvents. Long bookings outlive their event's context.
	runContext context.Context
	background *sync.WaitGroup
	isProbe    bool
}

var measuredOperations = [...]measure.Operation{
	workload.OperationBook:        measure.Book,
	workload.OperationQuote:       measure.Quote,
	workload.OperationCancel:      measure.Cancel,
	workload.OperationRepeat:      measure.Repeat,
	workload.OperationLongBook:    measure.Hold,
	workload.OperationBlockedBook: measure.Hold,
}

var exhaustedOperations = [...]measure.Operation{
	workload.OperationBook:   measure.ExhaustedBook,
	workload.OperationCancel: measure.ExhaustedCancel,
	workload.OperationRepeat: measure.ExhaustedRepeat,
}

// NewSample returns the sample of an event that has not been sent.
func NewSample(event workload.Event) measure.Sample {
	sample := measure.Sample{Operation: measuredOperations[event.Operation], Scheduled: event.At, Index: event.Index, Home: event.Home}
	if event.IsExhausted {
		sample.Operation = exhaustedOperations[event.Operation]
	}
	return sample
}

// prepareEvent returns the sample of event, and its booking if it has one.
func (w *worker) prepareEvent(event workload.Event) (sample measure.Sample, booking freight.Booking) {
	sample = NewSample(event)
	if w.isProbe {
		sample.Operation = measure.Probe
	}
	if event.Operation != workload.OperationQuote && event.Operation != workload.OperationCancel {
		booking = w.builder.BuildBooking(event.Index)
		booking.SkipLocked, booking.NoWait = event.SkipLocked, event.NoWait
		sample.IsLarge = workload.IsLargeBooking(len(booking.Slots), len(w.homes))
		sample.IsAffected = event.IsTargeted || w.IsAffected != nil && w.IsAffected(event.Home, booking)
		sample.IsEntering = slices.Contains(w.AffectedSites, event.Home)
	}
	sample.Lag = time.Since(w.start) - event.At
	return sample, booking
}

// recordDrop records an event that was never sent as a timeout.
func (w *worker) recordDrop(event workload.Event) {
	sample, _ := w.prepareEvent(event)
	sample.Finished, sample.Failure = event.At+w.Timeout, FailureNotSent
	w.Recorder.Record(sample)
}

func (w *worker) executeEvent(ctx context.Context, event workload.Event) {
	sample, booking := w.prepareEvent(event)
	from := w.selectHome(event.Home, event.Index)
	isShort := event.Operation != workload.OperationLongBook && event.Operation != workload.OperationBlockedBook
	if isShort && slices.Contains(w.DivertedSites, event.Home) {
		if w.diversion.Err() != nil {
			from = w.selectHome(w.otherSites[event.Index%len(w.otherSites)], event.Index)
		} else {
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(w.diversion, cancel)()
		}
	}
	var result freight.Result
	var err error
	switch event.Operation {
	case workload.OperationBook, workload.OperationRepeat:
		result, err = w.sendBook(ctx, from, event.Index, booking)
	case workload.OperationQuote:
		err = w.sendQuote(ctx, from, w.builder.BuildEventQuery(event))
	case workload.OperationCancel:
		result, err = w.sendCancel(ctx, from, w.Source.GetBookingID(event.Index))
	case workload.OperationLongBook:
		result, err = w.openHold(ctx, from, event, booking)
	case workload.OperationBlockedBook:
		w.blockBooking(ctx, from, event, booking)
		return
	}
	if err == nil && len(result.Berths) == len(booking.Berths) {
		sample.BerthCount = len(result.Berths)
		for index, berth := range booking.Berths {
			if result.Berths[index] != berth.Choices[0] {
				sample.FallbackCount++
			}
		}
	}
	w.recordSample(sample, result, err)
	if event.IsReadBack && err == nil && result.Status == freight.StatusCommitted {
		reader := (event.Home + 1 + event.Index%(len(w.homes)-1)) % len(w.homes)
		// Only the history records this quote, with its error.
		_ = w.sendQuote(ctx, w.selectHome(reader, event.Index), w.builder.BuildQuery(event.Index))
	}
}
