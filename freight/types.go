package freight

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx"
)

// Booking reserves slots, holds berth windows and debits an account: all of them or none.
type Booking struct {
	// ID takes effect at most once, also after the booking is cancelled. A rejected ID stays rejected.
	ID    string        `json:"id"`
	Slots []SlotRequest `json:"slots,omitempty"`
	// Berths are served in order: a window that an earlier request took is taken for a later one.
	Berths []BerthRequest `json:"berths,omitempty"`
	// Payment is optional: the zero value debits nothing.
	Payment Payment `json:"payment,omitzero"`
	// Metadata is the caller's own data, such as a customer reference. It is part of the content.
	Metadata map[string]string `json:"metadata,omitempty"`
	// SkipLocked treats a window under a hold as taken, where it would otherwise be a conflict.
	// It is not part of the content that a repeat must match.
	SkipLocked bool `json:"skipLocked,omitempty"`
	// NoWait returns fencetx.ErrOversubscribed at once, where the booking would wait for other transactions to decide
	// whether a voyage or the account suffices. It is not part of the content that a repeat must match.
	NoWait bool `json:"noWait,omitempty"`
}

// SlotRequest reserves Count slots on a voyage.
type SlotRequest struct {
	Site   string `json:"site"`
	Voyage string `json:"voyage"`
	Count  int64  `json:"count"`
}

// BerthRequest takes the first free window of Choices.
type BerthRequest struct {
	Choices []BerthWindow `json:"choices"`
}

// BerthWindow is one non-negative time window of a berth.
type BerthWindow struct {
	Site   string `json:"site"`
	Berth  string `json:"berth"`
	Window int64  `json:"window"`
}

// Payment debits Amount from an account.
type Payment struct {
	Site    string `json:"site"`
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// Status is the state of a booking, a hold or an adjustment.
type Status uint8

// The statuses. The values are part of the record format.
const (
	// StatusAbsent means that the booking ID has not committed.
	StatusAbsent Status = iota
	// StatusCommitted means that the booking or adjustment is durable.
	StatusCommitted
	// StatusCancelled means that the booking committed and that its cancel committed too.
	StatusCancelled
	// StatusRejected means that the inventory could not satisfy the request. No request with its ID will commit.
	StatusRejected
	// StatusHeld means that an open transaction holds the booking's locks.
	StatusHeld
	// StatusAborted means that a hold ended without a commit.
	StatusAborted
	// StatusReserved means that the booking is durable, and expires unless it is confirmed in time.
	StatusReserved
	// StatusExpired means that a reservation was not confirmed in time, and has returned what it held.
	StatusExpired
)

var statusNames = [...]string{"absent", "committed", "cancelled", "rejected", "held", "aborted", "reserved", "expired"}

// IsActive reports whether a stored booking with this status has its slots, windows and money.
func (s Status) IsActive() bool { return s == StatusCommitted || s == StatusReserved }

// String returns the status's name in lower case.
func (s Status) String() string {
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return fmt.Sprintf("status_%d", uint8(s))
}

// MarshalText returns the result of String.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalJSON is the inverse of MarshalText.
func (s *Status) UnmarshalJSON(data []byte) error {
	return unmarshalName(data, "status", statusNames[:], (*uint8)(s))
}

// unmarshalName stores the index of an element of names. It also reads that index, which is the JSON of release 0.1.0.
func unmarshalName(data []byte, field string, names []string, value *uint8) error {
	var name string
	if err := json.Unmarshal(data, &name); err != nil {
		return json.Unmarshal(data, value)
	}
	index := slices.Index(names, name)
	if index < 0 {
		return newInvalidError("%s %.64q is unknown", field, name)
	}
	*value = uint8(index)
	return nil
}

// Result is the answer to a request that concerns one booking, hold or adjustment.
type Result struct {
	Status Status
	// Berths has the window taken for each berth request of a committed or held booking.
	Berths []BerthWindow
	// Reason names the record that caused StatusRejected, and Rejection has the same as fields.
	Reason    string
	Rejection Rejection
	// Booking is the current content. Only GetBooking sets it.
	Booking *Booking
	// IsArchived is that of StoredBooking. Only GetBooking sets it.
	IsArchived bool
	// ExpiresAt and Revision are those of StoredBooking. A request that has only a booking ID, other than GetBooking, omits them.
	ExpiresAt time.Time
	Revision  int64
	// HoldID identifies the open transaction of StatusHeld. It works only with the token that opened the hold.
	HoldID string
	// Timestamp is the commit timestamp, or a later one for a repeat. A quote with this MinTimestamp
	// reflects Status. It is 0 for StatusRejected, StatusHeld and StatusAborted.
	Timestamp fencetx.Timestamp
	// IsRepeat reports that an earlier request or attempt had already brought about Status.
	IsRepeat bool
	// AttemptCount is the number of read-write transactions that the request started.
	AttemptCount int
}

// StoredBooking is the committed state of a booking ID.
type StoredBooking struct {
	// Status is StatusAbsent, StatusCommitted, StatusCancelled, StatusReserved or StatusExpired.
	Status  Status
	Booking Booking
	// Berths has the window taken for each berth request. It is empty unless Status.IsActive.
	Berths []BerthWindow
	// Rejection is the reason of an ID that was rejected. Its Status is StatusAbsent.
	Rejection string
	// ExpiresAt is the deadline of a reservation that was not confirmed, and zero for any other booking.
	ExpiresAt time.Time
	// Revision counts the booking's amendments.
	Revision int64
	// IsArchived reports that only the ID and Status remain. With StatusAbsent the ID has expired, and its outcome is unknown.
	IsArchived bool

	// originalDigest is that of the ID's first request. It is empty if Booking still has that content.
	originalDigest string
	// ownerDigest stands for the paying account of an archived booking.
	ownerDigest string
}

// EndedHold describes a hold that KeepAlive did not renew.
type EndedHold struct {
	HoldID string
	// Status is StatusCommitted, StatusAborted, or StatusAbsent if the outcome is no longer retained.
	// It is StatusHeld if the coordinator was unreachable, so that a later renewal may succeed,
	// and for an aborted hold whose locks a site may still have.
	Status Status
	// Cause is nil only for StatusCommitted.
	Cause error
}

// Record names a voyage or an account.
type Record struct {
	Site, ID string
}

// Query lists the records of a quote.
type Query struct {
	Voyages  []Record
	Berths   []BerthWindow
	Accounts []Record
	// MinTimestamp, if not 0, makes the quote reflect every commit up to that timestamp.
	MinTimestamp fencetx.Timestamp
	// MaxStaleness, if not 0, allows a state that is up to this old, which waits for fewer writers.
	MaxStaleness time.Duration
}

// Quote is the state of a Query's records at one timestamp, in the order of the Query.
type Quote struct {
	// Voyages has the free slots of each voyage.
	Voyages []int64
	// Berths has the ID of the booking that holds each window, or "" for a free window. A partner gets
	// HiddenBookingID for another's booking.
	Berths []string
	// Accounts has the balance of each account.
	Accounts  []int64
	Timestamp fencetx.Timestamp
}

// Kind is the type of an inventory record.
type Kind uint8

// The kinds of inventory records.
const (
	// KindVoyage is a counter of free slots.
	KindVoyage Kind = iota + 1
	// KindBerth is a set of windows. It has no quantity.
	KindBerth
	// KindAccount is a counter of money in its smallest unit.
	KindAccount
)

var kindNames = [...]string{KindVoyage: "voyage", KindBerth: "berth", KindAccount: "account"}

// String returns "voyage", "berth" or "account".
func (k Kind) String() string {
	if k >= KindVoyage && k <= KindAccount {
		return kindNames[k]
	}
	return fmt.Sprintf("kind_%d", uint8(k))
}

// ParseKind is the inverse of Kind.String.
func ParseKind(name string) (Kind, error) {
	for kind := KindVoyage; kind <= KindAccount; kind++ {
		if name == kindNames[kind] {
			return kind, nil
		}
	}
	return 0, newInvalidError("kind %.64q is not voyage, berth or account", name)
}

// MarshalText returns the result of String.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalJSON is the inverse of MarshalText.
func (k *Kind) UnmarshalJSON(data []byte) error {
	return unmarshalName(data, "kind", kindNames[:], (*uint8)(k))
}

// Item is an inventory record with its initial quantity (Load) or a signed amount (AdjustInventory).
type Item struct {
	Kind     Kind   `json:"kind"`
	Site     string `json:"site"`
	ID       string `json:"id"`
	Quantity int64  `json:"quantity"`
}
