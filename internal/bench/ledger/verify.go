package ledger

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// Verify compares every booking, berth window, voyage and account of the workload with the ledger.
// An error means that the state could not be read. The state no longer changes, so the many snapshots
// that Verify takes all show the same one. log, which may be nil, receives that state.
func (l *Ledger) Verify(ctx context.Context, clients []*freight.Client, log *history.Writer) (Verdict, error) {
	l.finalLog = log
	expectedQuantities := slices.Clone(l.baseQuantities)
	var windowCount, counterCount atomic.Int64
	err := runBatches(ctx, clients, len(l.entries), func(ctx context.Context, work batch) error {
		count, err := l.verifyBookings(ctx, work, expectedQuantities)
		windowCount.Add(int64(count))
		return err
	})
	if err == nil {
		err = runBatches(ctx, clients, len(expectedQuantities), func(ctx context.Context, work batch) error {
			return l.readCounters(ctx, work, func(id workload.RecordID, quantity int64) {
				counterCount.Add(1)
				if expected := expectedQuantities[id]; quantity != expected || quantity < 0 {
					record := l.source.GetRecord(id)
					l.reportDiscrepancy("%v %q at site %q has the quantity %d; the acknowledged bookings leave %d",
						record.Kind, record.Name, record.Site, quantity, expected)
				}
			})
		})
	}
	verdict := l.verdict
	verdict.BookingCount, verdict.WindowCount, verdict.CounterCount = len(l.entries), int(windowCount.Load()), int(counterCount.Load())
	return verdict, err
}

// verifyBookings checks the bookings of work and their windows, subtracts those in effect from
// expectedQuantities, and returns the number of windows.
func (l *Ledger) verifyBookings(ctx context.Context, work batch, expectedQuantities []int64) (int, error) {
	var reader BookingReader = work.client
	if len(l.BookingReaders) > 0 {
		reader = l.BookingReaders[work.start/batchSize%len(l.BookingReaders)]
	}
	storedBookings, err := readBookings(ctx, l.source, work, reader, fencetx.Timestamp(l.latestTimestamp.Load()))
	if err != nil {
		return 0, err
	}
	if l.finalLog != nil {
		l.finalLog.WriteEntry(history.Entry{Operation: history.OperationFinal, Stored: request.DescribeStoredBookings(storedBookings)}, time.Now(), time.Now())
	}
	builder := request.NewBuilder(l.source)
	var content workload.Booking
	var windows []freight.BerthWindow
	windowEnds := make([]int, len(storedBookings))
	for offset, stored := range storedBookings {
		index := work.start + offset
		booking := builder.BuildBooking(index)
		expected := l.getExpectedStatus(index, booking.ID)
		l.checkStoredBooking(index, booking, stored, expected)
		l.checkChanges(booking.ID, stored.Status)
		if expected == freight.StatusCommitted {
			l.addDebits(expectedQuantities, index, &content, -1)
		}
		windows = appendChoices(windows, booking)
		windowEnds[offset] = len(windows)
	}
	holders, err := l.readHolders(ctx, work.client, windows)
	if err != nil {
		return 0, err
	}
	position := 0
	for offset, stored := range storedBookings {
		id := l.source.GetBookingID(work.start + offset)
		for ; position < windowEnds[offset]; position++ {
			window, holder := windows[position], holders[position]
			if isTaken := slices.Contains(stored.Berths, window); isTaken != (holder == id) || !isTaken && !l.isPossibleHolder(builder, holder, window) {
				l.reportDiscrepancy("window %d of berth %q at site %q is held by %q, but booking %q is %v with the berths %v",
					window.Window, window.Berth, window.Site, holder, id, stored.Status, stored.Berths)
			}
		}
	}
	return len(windows), nil
}

func (l *Ledger) checkStoredBooking(index int, booking freight.Booking, stored freight.StoredBooking, expected freight.Status) {
	entry := l.entries[index].Load()
	if entry&flagRejected != 0 && stored.Rejection == "" && len(l.BookingReaders) == 0 {
		l.reportDiscrepancy("booking %q was rejected, but is %v with no recorded rejection", booking.ID, stored.Status)
	}
	if expected == freight.StatusAbsent && (stored.Status != freight.StatusAbsent || entry&flagCanceled != 0) {
		// The ID may have committed with other content. The check of that booking covers the record.
		if !slices.ContainsFunc(l.source.FindBookings(booking.ID), func(other int) bool { return l.entries[other].Load()&flagCommitted != 0 }) {
			l.reportDiscrepancy("booking %q is %v or had its cancel acknowledged, but its commit was never acknowledged", booking.ID, stored.Status)
		}
		return
	}
	switch fingerprint, isValid := computeFingerprint(booking, stored.Berths); {
	case stored.Status != expected:
		l.reportDiscrepancy("booking %q is %v, but was acknowledged as %v", booking.ID, stored.Status, expected)
	case expected != freight.StatusAbsent && !request.IsSameContent(booking, stored.Booking):
		l.reportDiscrepancy("booking %q is stored as %+v, but was sent as %+v", booking.ID, stored.Booking, booking)
	case expected == freight.StatusCommitted && (!isValid || fingerprint != entry>>fingerprintShift):
		l.reportDiscrepancy("booking %q is stored with the berths %v, which are not the acknowledged ones", booking.ID, stored.Berths)
	}
}

// isPossibleHolder reports whether holder, which may be "", can be the state of window. For a booking
// of the workload it suffices that the window is among its choices, because that booking's own check
// then covers the window. So no table of all windows is needed.
func (l *Ledger) isPossibleHolder(builder *request.Builder, holder string, window freight.BerthWindow) bool {
	if initial, wasHeld := l.foreignHolders[window]; wasHeld || holder == "" {
		return holder == initial
	}
	return slices.ContainsFunc(l.source.FindBookings(holder), func(index int) bool {
		return slices.Contains(appendChoices(nil, builder.BuildBooking(index)), window)
	})
}
