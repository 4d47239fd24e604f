// Package ledger records what the cluster acknowledged, and checks the cluster's state against it.
//
// Invariant: the ledger's view comes only from answers to requests, never from the state that it
// checks. It keeps 4 bytes for each booking and regenerates the content from the workload. Before
// Verify, the caller must stop all traffic and resolve every unknown outcome.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// The flags of an entry. The cancel flags are in the entry of the first booking with that ID.
const (
	flagCommitted = 1 << iota
	flagRejected
	flagBookUnknown
	flagCancelSent
	flagCancelUnknown
	flagCanceled
	// flagHasBerths says that the bits from fingerprintShift on identify the acknowledged berth choices.
	flagHasBerths
	fingerprintShift = 8
)

// maxReportedDiscrepancies bounds the descriptions that a Verdict keeps.
const maxReportedDiscrepancies = 10

// Ledger is the acknowledged state of one workload. Its Record methods are safe for concurrent use.
type Ledger struct {
	// BookingReaders, unless empty, read the bookings in Verify in place of its clients. They report no rejections.
	BookingReaders []BookingReader

	source  workload.Workload
	entries []atomic.Uint32
	// feedStatuses, unless nil, has the status of each ID's last change, at the index of its first booking.
	feedStatuses []atomic.Uint32
	// latestTimestamp is the highest acknowledged commit timestamp.
	latestTimestamp atomic.Int64
	// baseQuantities has each record's quantity with none of the workload's bookings in effect.
	baseQuantities []int64
	// foreignHolders has the windows that were held before the run by bookings outside the workload.
	foreignHolders map[freight.BerthWindow]string

	// finalLog, unless nil, receives what Verify reads.
	finalLog *history.Writer

	mutex   sync.Mutex
	verdict Verdict
}

// BookingReader reads bookings that have records other than those of package freight.
type BookingReader interface {
	ReadBookings(ctx context.Context, bookingIDs []string) ([]freight.StoredBooking, error)
}

// Verdict is the result of Verify.
type Verdict struct {
	CounterCount     int      `json:"counters"`
	WindowCount      int      `json:"windows"`
	BookingCount     int      `json:"bookings"`
	DiscrepancyCount int      `json:"discrepancy_count"`
	Discrepancies    []string `json:"discrepancies,omitempty"`
}

// New returns an empty Ledger.
func New(source workload.Workload) *Ledger {
	return &Ledger{
		source:         source,
		entries:        make([]atomic.Uint32, source.GetBookingCount()),
		baseQuantities: make([]int64, source.GetRecordCount()),
		foreignHolders: map[freight.BerthWindow]string{},
	}
}

func (l *Ledger) reportDiscrepancy(format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.verdict.DiscrepancyCount++; len(l.verdict.Discrepancies) < maxReportedDiscrepancies {
		l.verdict.Discrepancies = append(l.verdict.Discrepancies, fmt.Sprintf(format, arguments...))
	}
}

// GetAnswerVerdict returns the contradictions among the answers, for a caller that cannot call Verify.
// It requires that all traffic has stopped.
func (l *Ledger) GetAnswerVerdict() Verdict { return l.verdict }

func (l *Ledger) observeTimestamp(timestamp fencetx.Timestamp) {
	for latest := l.latestTimestamp.Load(); int64(timestamp) > latest; latest = l.latestTimestamp.Load() {
		l.latestTimestamp.CompareAndSwap(latest, int64(timestamp))
	}
}

func (l *Ledger) getCancelEntry(id string) *atomic.Uint32 {
	return &l.entries[l.source.FindBookings(id)[0]]
}

// RecordBook records the answer to Book, or to CommitHold, for the booking with the given index.
func (l *Ledger) RecordBook(index int, booking freight.Booking, result freight.Result, err error) {
	entry := &l.entries[index]
	switch {
	case errors.Is(err, fencetx.ErrOutcomeUnknown):
		entry.Or(flagBookUnknown)
	case err != nil:
	case result.Status == freight.StatusRejected:
		entry.Or(flagRejected)
	case result.Status == freight.StatusCancelled:
		entry.Or(flagCommitted)
		if l.getCancelEntry(booking.ID).Or(flagCanceled)&flagCancelSent == 0 {
			l.reportDiscrepancy("booking %q was reported as cancelled, but no cancel was sent", booking.ID)
		}
	case result.Status == freight.StatusCommitted:
		fingerprint, isValid := computeFingerprint(booking, result.Berths)
		previous := entry.Or(flagCommitted | flagHasBerths | fingerprint<<fingerprintShift)
		if !isValid || previous&flagHasBerths != 0 && previous>>fingerprintShift != fingerprint {
			l.reportDiscrepancy("booking %q was acknowledged with the berths %v, which contradict its choices or an earlier answer", booking.ID, result.Berths)
		}
	}
	l.observeTimestamp(result.Timestamp)
}

// computeFingerprint hashes the indexes of the choices taken. It is exact for up to 5 berths, and
// returns false unless there is one of its choices for each berth.
func computeFingerprint(booking freight.Booking, taken []freight.BerthWindow) (fingerprint uint32, isValid bool) {
	if len(taken) != len(booking.Berths) {
		return 0, false
	}
	for index, berth := range booking.Berths {
		choice := slices.Index(berth.Choices, taken[index])
		if choice < 0 {
			return 0, false
		}
		fingerprint = fingerprint*(freight.MaxChoices+1) + uint32(choice)
	}
	return fingerprint << fingerprintShift >> fingerprintShift, true
}

// RecordCancelStart must precede a cancel, because a concurrent Book can observe its effect first.
func (l *Ledger) RecordCancelStart(id string) { l.getCancelEntry(id).Or(flagCancelSent) }

// RecordCancel records the answer to a cancel.
func (l *Ledger) RecordCancel(id string, result freight.Result, err error) {
	if errors.Is(err, fencetx.ErrOutcomeUnknown) {
		l.getCancelEntry(id).Or(flagCancelUnknown)
	} else if err == nil && result.Status == freight.StatusCancelled {
		l.getCancelEntry(id).Or(flagCanceled)
		l.observeTimestamp(result.Timestamp)
	}
}

// FindUnknownOutcomes returns the indexes of the bookings and of the cancels that may have committed
// without an acknowledgement. Repeating them, bookings first, resolves them.
func (l *Ledger) FindUnknownOutcomes() (bookings, cancels []int) {
	for index := range l.entries {
		entry := l.entries[index].Load()
		if entry&(flagBookUnknown|flagCommitted|flagRejected) == flagBookUnknown {
			bookings = append(bookings, index)
		}
		if entry&(flagCancelUnknown|flagCanceled) == flagCancelUnknown {
			cancels = append(cancels, index)
		}
	}
	return bookings, cancels
}

// getExpectedStatus returns the status that the acknowledgements imply for the booking's content.
func (l *Ledger) getExpectedStatus(index int, id string) freight.Status {
	switch {
	case l.entries[index].Load()&flagCommitted == 0:
		return freight.StatusAbsent
	case l.getCancelEntry(id).Load()&flagCanceled != 0:
		return freight.StatusCancelled
	default:
		return freight.StatusCommitted
	}
}
