// Package history defines the JSON Lines record of a benchmark run: the initial state, every client
// operation and every injected fault. It imports nothing of the protocol, so that a checker can read it
// without sharing the system's logic.
//
// Invariant: all times are from one monotonic clock of the harness. An operation took effect, if at
// all, after its Start; it did so before its End unless its error code is "outcome_unknown". Lines are
// not sorted.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

const (
	// FormatVersion is the Version of the first entry. Readers accept every earlier one.
	FormatVersion = 3
	// FinalAnswerVersion is the first version in which a rejection is final, and skipLocked skips only holds.
	FinalAnswerVersion = 2
	// ExactGroupVersion is the first version with Entry.ResidualClockErrors, and whose groups count every attempt.
	ExactGroupVersion = 3
)

// The values of Entry.Operation.
const (
	// OperationHeader is the first entry, with Header.
	OperationHeader = "header"
	// OperationInitial has Items, the rejected IDs in Stored, or a Booking or Query with its Response, from before the run.
	OperationInitial = "initial"
	OperationBook    = "book"
	OperationCancel  = "cancel"
	OperationQuote   = "quote"
	OperationHold    = "hold"
	// These four occur only in a Group. OperationReserve has Timeout, and OperationAmend has AmendmentID.
	OperationReserve    = "reserve"
	OperationConfirm    = "confirm"
	OperationAmend      = "amend"
	OperationGetBooking = "get_booking"
	// OperationListBookings has what the listing of a group's account says about BookingID.
	OperationListBookings = "list_bookings"
	// OperationArchived has the document of BookingID in the archive of its group.
	OperationArchived = "archived"
	// OperationKeepAlive has HoldIDs, and Response.Ended.
	OperationKeepAlive  = "keep_alive"
	OperationCommitHold = "commit_hold"
	OperationAbortHold  = "abort_hold"
	// OperationBlockedBook takes the locks of Booking in procedures that never return.
	OperationBlockedBook = "blocked_book"
	// OperationFault has Fault.
	OperationFault = "fault"
	// OperationFinal has Stored, or a Query with its Response, from after the last operation.
	OperationFinal = "final"
	// OperationProbe is one transaction of a probe, with the view of its root if it committed.
	OperationProbe = "probe"
	// OperationView has a Probe that a node recorded. Its Start and End are when it was collected.
	OperationView = "view"
)

// FaultPause is the first word of the Entry.Fault of a paused process.
const FaultPause = "pause"

// The values of Response.Status and StoredBooking.Status.
const (
	StatusAbsent    = "absent"
	StatusCommitted = "committed"
	StatusCancelled = "cancelled"
	StatusRejected  = "rejected"
	StatusHeld      = "held"
	StatusAborted   = "aborted"
	StatusReserved  = "reserved"
	StatusExpired   = "expired"
	// StatusIDExpired stands for the error id_expired of a request with IsLate.
	StatusIDExpired = "id_expired"
)

// Entry is one line. An operation includes the client's retries, and has Response or Error.
type Entry struct {
	Operation string `json:"op"`
	// Home is the site whose client sent the operation, and Client its index among the site's clients.
	Home   string        `json:"home,omitempty"`
	Client int           `json:"client,omitempty"`
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`

	Header    *Header  `json:"header,omitempty"`
	Items     []Item   `json:"items,omitempty"`
	Booking   *Booking `json:"booking,omitempty"`
	BookingID string   `json:"booking_id,omitempty"`
	HoldIDs   []string `json:"hold_ids,omitempty"`
	Query     *Query   `json:"quote,omitempty"`
	Fault     string   `json:"fault,omitempty"`
	// IsClockFault marks a fault from Start to End during which the cleanup bound is not promised,
	// because a node's clock is stopped or beyond the skew bound.
	IsClockFault bool            `json:"is_clock_fault,omitempty"`
	Stored       []StoredBooking `json:"stored,omitempty"`
	Probe        *Probe          `json:"probe,omitempty"`
	Page         *Page           `json:"page,omitempty"`

	// Group, if not 0, numbers a few bookings that have records of their own. Its OperationFinal is like OperationGetBooking.
	Group       int           `json:"group,omitempty"`
	AmendmentID string        `json:"amendment_id,omitempty"`
	Timeout     time.Duration `json:"timeout_ns,omitempty"`
	// IsLate marks a request that follows the final state of its group, during or after the archiving.
	IsLate bool `json:"is_late,omitempty"`
	// WallClockErrors bounds, by node, the error that a fault adds to a wall clock from Start to End.
	WallClockErrors map[string]time.Duration `json:"wall_clock_errors_ns,omitempty"`
	// ResidualClockErrors bounds the part that remains from End until the node's next restart.
	ResidualClockErrors map[string]time.Duration `json:"residual_clock_errors_ns,omitempty"`
	// RestartedNodes have started a new process during a fault.
	RestartedNodes []string `json:"restarted_nodes,omitempty"`

	Response *Response `json:"response,omitempty"`
	Error    *Error    `json:"error,omitempty"`
}

// Header describes the run.
type Header struct {
	Version     int           `json:"version"`
	Scenario    string        `json:"scenario"`
	Seed        uint64        `json:"seed,string"`
	Sites       []string      `json:"sites"`
	Elimination string        `json:"orphan_elimination"`
	Deadline    time.Duration `json:"deadline_ns"`
	SkewBound   time.Duration `json:"skew_bound_ns"`
}

// Item is the quantity of a voyage or account.
type Item struct {
	Kind     string `json:"kind"`
	Site     string `json:"site"`
	ID       string `json:"id"`
	Quantity int64  `json:"quantity"`
}

// Booking has the shape of the freight API's JSON.
type Booking struct {
	ID         string            `json:"id"`
	Slots      []Slot            `json:"slots,omitempty"`
	Berths     []Berth           `json:"berths,omitempty"`
	Payment    Payment           `json:"payment,omitzero"`
	SkipLocked bool              `json:"skipLocked,omitempty"`
	Metadata   map[string]string `json:"metadata,omitempty"`
}

// StoredBooking is the state of a booking ID.
type StoredBooking struct {
	ID     string   `json:"id"`
	Status string   `json:"status"`
	Berths []Window `json:"berths,omitempty"`
	// Rejection is the recorded reason of an absent ID that was rejected.
	Rejection string `json:"rejection,omitempty"`
}

// Slot reserves Count slots on a voyage.
type Slot struct {
	Site   string `json:"site"`
	Voyage string `json:"voyage"`
	Count  int64  `json:"count"`
}

// Berth takes the first free window of Choices.
type Berth struct {
	Choices []Window `json:"choices"`
}

// Window is one time window of a berth.
type Window struct {
	Site   string `json:"site"`
	Berth  string `json:"berth"`
	Window int64  `json:"window"`
}

// Payment debits an account.
type Payment struct {
	Site    string `json:"site"`
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// Record names a voyage or an account.
type Record struct {
	Site string `json:"site"`
	ID   string `json:"id"`
}

// Query lists the records of a quote.
type Query struct {
	Voyages      []Record      `json:"voyages,omitempty"`
	Berths       []Window      `json:"berths,omitempty"`
	Accounts     []Record      `json:"accounts,omitempty"`
	MaxStaleness time.Duration `json:"max_staleness_ns,omitempty"`
}

// Response is an answer. The lists of a quote are in the order of its Query.
type Response struct {
	Status   string   `json:"status,omitempty"`
	Berths   []Window `json:"berths,omitempty"`
	Reason   string   `json:"reason,omitempty"`
	HoldID   string   `json:"hold_id,omitempty"`
	IsRepeat bool     `json:"is_repeat,omitempty"`
	// IsArchived reports that a read found a tombstone.
	IsArchived bool `json:"is_archived,omitempty"`
	// AttemptCount is the number of read-write transactions that the client started, or 0 if unknown.
	AttemptCount int `json:"attempts,omitempty"`
	// Timestamp is the commit timestamp, a later one if IsRepeat, or the timestamp of a quote's snapshot.
	Timestamp int64   `json:"timestamp,omitempty,string"`
	Slots     []int64 `json:"slots,omitempty"`
	// Holders has the booking ID of each window, or "" if it is free.
	Holders  []string `json:"holders,omitempty"`
	Balances []int64  `json:"balances,omitempty"`
	// Revision counts the amendments of a booking, and Booking is its content.
	Revision int64    `json:"revision,omitempty"`
	Booking  *Booking `json:"booking,omitempty"`
	// Ended has the status of each hold that was not renewed, by hold ID.
	Ended map[string]string `json:"ended,omitempty"`
}

// Error is a failed operation.
type Error struct {
	Code    string `json:"code"`
	Reason  string `json:"reason,omitempty"`
	Message string `json:"message"`
}

// Writer writes a history file. Its methods are safe for concurrent use.
type Writer struct {
	origin time.Time
	file   *os.File

	mutex  sync.Mutex
	buffer *bufio.Writer
	err    error
}

// Create creates the file at path, or truncates an earlier history. The history's clock starts now.
func Create(path string) (*Writer, error) {
	if err := durablefile.CheckKind(path, "a history", `{"op":"`+OperationHeader+`"`); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{origin: time.Now(), file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, nil
}

// WriteEntry writes entry with the given times. Close reports the first error.
func (w *Writer) WriteEntry(entry Entry, start, end time.Time) {
	entry.Start, entry.End = start.Sub(w.origin), end.Sub(w.origin)
	line, err := json.Marshal(&entry)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.buffer.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close flushes and closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.buffer.Flush()
	}
	return errors.Join(w.err, w.file.Close())
}

// ReadEntries yields the entries of a history. It ends after the first error.
func ReadEntries(reader io.Reader) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		decoder := json.NewDecoder(reader)
		for number := 1; ; number++ {
			var entry Entry
			if err := decoder.Decode(&entry); err != nil {
				if err != io.EOF {
					yield(Entry{}, fmt.Errorf("history entry %d: %w", number, err))
				}
				return
			}
			if !yield(entry, nil) {
				return
			}
		}
	}
}
