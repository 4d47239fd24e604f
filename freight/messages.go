package freight

import (
	"encoding/binary"
	"math"
	"time"
)

// This file has the inputs and outputs of the procedures. Package fencetx finds their AppendBinary and
// UnmarshalBinary methods.

// rawString is a string that is its own encoding.
type rawString string

func (s rawString) AppendBinary(data []byte) ([]byte, error) { return append(data, s...), nil }

func (s *rawString) UnmarshalBinary(data []byte) error {
	*s = rawString(data)
	return nil
}

// stringList has booking IDs, or two entries for each of them: see readBookings.
type stringList []string

func (l stringList) AppendBinary(data []byte) ([]byte, error) {
	data = appendIndex(data, len(l))
	for _, value := range l {
		data = appendString(data, value)
	}
	return data, nil
}

func (l *stringList) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	*l = d.readStrings(2 * MaxRecords)
	return d.finishDecoding("string list")
}

func (d *decoder) readStrings(maxLength int) []string {
	values := makeList[string](d, maxLength)
	for index := range values {
		values[index] = d.readString()
	}
	return values
}

// bookRequest is the input of the procedures that book and that inspect a booking.
type bookRequest struct {
	booking Booking
	// isComposed reports a caller that may commit after the booking has failed. It is not encoded.
	isComposed bool
	// rejection, if not empty, is the reason that a hold has found. A booking then only records it.
	rejection string
	// timeout is 0 unless the request is a reservation.
	timeout time.Duration
	// attempt is zero, and not encoded, unless the request is an ordered hold or its rejection.
	attempt HoldAttempt
}

func (r bookRequest) AppendBinary(data []byte) ([]byte, error) {
	data = appendOptions(data, &r.booking)
	data = binary.AppendVarint(data, int64(r.timeout))
	data = appendString(appendContent(appendString(data, r.booking.ID), &r.booking), r.rejection)
	if r.attempt.RunID == "" {
		return data, nil
	}
	return holdAttemptRequest(r.attempt).AppendBinary(data)
}

func (r *bookRequest) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	d.readOptions(&r.booking)
	r.timeout, r.booking.ID = time.Duration(d.readInt()), d.readString()
	d.readContent(&r.booking)
	if r.rejection = d.readString(); d.data != "" {
		r.attempt = d.readHoldAttempt()
	}
	return d.finishDecoding("booking")
}

// The bits of a booking's encoded options.
const (
	optionSkipLocked byte = 1 << iota
	optionNoWait
)

// appendOptions appends the fields of booking that are neither its ID nor its content.
func appendOptions(data []byte, booking *Booking) []byte {
	var options byte
	if booking.SkipLocked {
		options |= optionSkipLocked
	}
	if booking.NoWait {
		options |= optionNoWait
	}
	return append(data, options)
}

func (d *decoder) readOptions(booking *Booking) {
	options := d.readByte()
	if options&^(optionSkipLocked|optionNoWait) != 0 {
		d.markFailed()
	}
	booking.SkipLocked, booking.NoWait = options&optionSkipLocked != 0, options&optionNoWait != 0
}

// bookingState is the answer to a request that has a booking.
type bookingState struct {
	status Status
	// choices has one byte for each berth request of a committed booking: the index of the choice taken.
	choices string
	// record is the booking's record, or empty if the booking is plain.
	record string
}

func newBookingState(stored *StoredBooking, choices string) bookingState {
	state := bookingState{status: stored.Status, choices: choices}
	if !stored.isPlain() {
		state.record = string(appendBookingRecord(nil, stored))
	}
	return state
}

func (s bookingState) AppendBinary(data []byte) ([]byte, error) {
	return appendString(appendString(append(data, byte(s.status)), s.choices), s.record), nil
}

func (s *bookingState) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	s.status, s.choices, s.record = Status(d.readByte()), d.readString(), d.readString()
	return d.finishDecoding("booking state")
}

// amendRequest is the input of the procedures that amend a booking.
type amendRequest struct {
	id      string
	booking Booking
}

func (r amendRequest) AppendBinary(data []byte) ([]byte, error) {
	data = appendOptions(appendString(data, r.id), &r.booking)
	return appendContent(appendString(data, r.booking.ID), &r.booking), nil
}

func (r *amendRequest) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	r.id = d.readString()
	d.readOptions(&r.booking)
	r.booking.ID = d.readString()
	d.readContent(&r.booking)
	return d.finishDecoding("amendment")
}

// transition is the answer to a request that changes only a booking's status.
type transition struct {
	status   Status
	isRepeat bool
}

func (t transition) AppendBinary(data []byte) ([]byte, error) {
	return appendBool(append(data, byte(t.status)), t.isRepeat), nil
}

func (t *transition) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	t.status, t.isRepeat = Status(d.readByte()), d.readBool()
	return d.finishDecoding("transition")
}

// quoteRequest is a Query without its options, which go to the transaction.
type quoteRequest Query

func (r quoteRequest) AppendBinary(data []byte) ([]byte, error) {
	return appendRecords(appendWindows(appendRecords(data, r.Voyages), r.Berths), r.Accounts), nil
}

func (r *quoteRequest) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	r.Voyages, r.Berths, r.Accounts = d.readRecords(), d.readWindows(MaxRecords), d.readRecords()
	return d.finishDecoding("query")
}

func appendRecords(data []byte, records []Record) []byte {
	data = appendIndex(data, len(records))
	for _, record := range records {
		data = appendString(appendString(data, record.Site), record.ID)
	}
	return data
}

func (d *decoder) readRecords() []Record {
	records := makeList[Record](d, MaxRecords)
	for index := range records {
		records[index] = Record{Site: d.readString(), ID: d.readString()}
	}
	return records
}

// quoteResponse is a Quote without its timestamp, which comes from the transaction.
type quoteResponse Quote

func (r quoteResponse) AppendBinary(data []byte) ([]byte, error) {
	return stringList(r.Berths).AppendBinary(appendQuantities(appendQuantities(data, r.Voyages), r.Accounts))
}

func (r *quoteResponse) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	r.Voyages, r.Accounts, r.Berths = d.readQuantities(), d.readQuantities(), d.readStrings(MaxRecords)
	return d.finishDecoding("quote")
}

func appendQuantities(data []byte, quantities []int64) []byte {
	data = appendIndex(data, len(quantities))
	for _, quantity := range quantities {
		data = binary.AppendVarint(data, quantity)
	}
	return data
}

func (d *decoder) readQuantities() []int64 {
	quantities := makeList[int64](d, MaxRecords)
	for index := range quantities {
		quantities[index] = d.readInt()
	}
	return quantities
}

// inventoryRequest is the input of the procedures that load and adjust inventory. A load has no ID.
type inventoryRequest struct {
	id    string
	items []Item
}

func (r inventoryRequest) AppendBinary(data []byte) ([]byte, error) {
	return appendItems(appendString(data, r.id), r.items), nil
}

func (r *inventoryRequest) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	r.id, r.items = d.readString(), makeList[Item](&d, MaxRecords)
	for index := range r.items {
		item := &r.items[index]
		item.Kind = Kind(d.readByte())
		item.Site, item.ID, item.Quantity = d.readEntry()
	}
	return d.finishDecoding("inventory request")
}

func appendItems(data []byte, items []Item) []byte {
	data = appendIndex(data, len(items))
	for _, item := range items {
		data = appendEntry(append(data, byte(item.Kind)), item.Site, item.ID, item.Quantity)
	}
	return data
}

// recordCount is the number of records that a procedure created or changed.
type recordCount int

func (c recordCount) AppendBinary(data []byte) ([]byte, error) { return appendIndex(data, int(c)), nil }

func (c *recordCount) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	*c = recordCount(d.readIndex(math.MaxInt32))
	return d.finishDecoding("record count")
}
