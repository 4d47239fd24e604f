// Package workload describes freight traffic and generates the seeded standard workload. It knows
// nothing about the system under test.
//
// Invariant: a booking or quote is a pure function of its workload and index, so a caller stores
// only outcomes and regenerates the requests. All methods are safe for concurrent use.
package workload

import (
	"iter"
	"time"
)

// RecordKind is the type of an inventory record.
type RecordKind uint8

// The record kinds.
const (
	Voyage RecordKind = iota
	Berth
	Account
)

// String returns the kind's name in inventory files.
func (k RecordKind) String() string { return [...]string{"voyage", "berth", "account"}[k] }

// RecordID is an index into a workload's records, from 0 to GetRecordCount()-1.
type RecordID int32

// NoRecord is the Record of an absent payment.
const NoRecord RecordID = -1

// Record is a voyage, berth or account.
type Record struct {
	Kind       RecordKind
	Site, Name string
}

// Debit takes Amount slots from a voyage, or Amount money from an account.
type Debit struct {
	Record RecordID
	Amount int64
}

// Window is one time window of a berth.
type Window struct {
	Berth  RecordID
	Window int64
}

// Booking is the content of a booking. Each element of Berths lists the choices for one berth.
type Booking struct {
	Slots   []Debit
	Berths  [][]Window
	Payment Debit
}

// Quote is a consistent read of several records.
type Quote struct {
	Voyages, Accounts []RecordID
	Windows           []Window
	MaxStaleness      time.Duration
}

// Operation is the type of an Event.
type Operation uint8

// The operations.
const (
	OperationBook Operation = iota
	OperationQuote
	OperationCancel
	// OperationRepeat sends an earlier booking again.
	OperationRepeat
	// OperationLongBook holds a booking for Event.Hold and then ends it with Event.Outcome.
	OperationLongBook
	// OperationBlockedBook takes a booking's locks in remote procedures that run for Event.Hold. It never commits.
	OperationBlockedBook
)

// HoldOutcome is how a long booking ends.
type HoldOutcome uint8

// The outcomes of a long booking.
const (
	HoldCommit HoldOutcome = iota
	HoldAbort
	// HoldAbandon stops the renewals without any further request.
	HoldAbandon
)

// Event is one scheduled arrival.
type Event struct {
	// At is the time since the start of the run.
	At time.Duration
	// Hold is the duration of an OperationLongBook or OperationBlockedBook.
	Hold time.Duration
	// Home is an index into the workload's sites.
	Home int
	// Index is the index of the quote, for OperationQuote, and otherwise of the booking.
	Index     int
	Operation Operation
	Outcome   HoldOutcome
	// SkipLocked and NoWait are the booking's options. They are not part of the content that a repeat must match.
	SkipLocked, NoWait bool
	// IsReadBack follows a booking's commit at once with the quote of the same index, through another site.
	IsReadBack bool
	// IsStale makes a quote accept QuoteStaleness. With HasOnlyVoyages it omits its other records.
	IsStale, HasOnlyVoyages bool
	// IsExhausted marks a booking, repeat or cancel with a record that ShapeUneven has exhausted by then.
	IsExhausted bool
	// IsTargeted marks a booking of Phase.TargetedRatio, and its repeats and cancel.
	IsTargeted bool
}

// Workload is a set of records and the traffic that uses them.
type Workload interface {
	GetSites() []string
	GetRecordCount() int
	GetRecord(id RecordID) Record
	// GetQuantity returns the quantity with which a missing record is created.
	GetQuantity(id RecordID) int64
	// GetBookingCount bounds the booking indexes.
	GetBookingCount() int
	GetBookingID(index int) string
	// FindBookings returns the indexes of the bookings with the given ID. Only a replay, which may
	// reuse an ID with other content, has more than one.
	FindBookings(id string) []int
	// FillBooking overwrites booking, reusing its slices. The caller must not modify them.
	FillBooking(index int, booking *Booking)
	// FillQuote overwrites quote, reusing its slices. The caller must not modify them.
	FillQuote(index int, quote *Quote)
	// GetEvents returns the arrivals in order of time.
	GetEvents() iter.Seq[Event]
}

const (
	ampleSlots   = 1_000_000_000
	ampleBalance = 1_000_000_000_000_000
)

// GetAmpleQuantity returns a quantity that no run exhausts.
func GetAmpleQuantity(kind RecordKind) int64 {
	return [...]int64{Voyage: ampleSlots, Berth: 0, Account: ampleBalance}[kind]
}
