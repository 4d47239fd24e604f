package freight

import (
	"context"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// MaxListedBookings is the highest BookingQuery.Limit.
const MaxListedBookings = 1000

// A term of these indexes is a site and an ID, as a booking's record encodes them. Shards store the indexes under their names.
var (
	voyageIndex  = fencetx.NewIndex("freight.by_voyage")
	accountIndex = fencetx.NewIndex("freight.by_account")
)

// BookingQuery selects a page of the bookings that have a slot request for Voyage, or else of those that Account pays.
type BookingQuery struct {
	Voyage, Account Record
	// Order is that of the booking IDs' bytes, which for IDs from fencetx.NewID is that of their creation.
	Order fencetx.Order `json:",omitempty"`
	// Statuses, unless empty, selects the bookings that have one of them.
	Statuses StatusSet `json:",omitempty"`
	// Limit bounds the page, and 0 means fencetx.DefaultPageLimit. Cursor is that of the previous page.
	Limit  int
	Cursor string
}

// StatusSet is a set of statuses. The zero value is empty.
type StatusSet uint16

// NewStatusSet returns the set of statuses.
func NewStatusSet(statuses ...Status) (set StatusSet) {
	for _, status := range statuses {
		set |= 1 << min(status, 15)
	}
	return set
}

var storedStatuses = NewStatusSet(StatusCommitted, StatusCancelled, StatusReserved, StatusExpired)

// BookingPage has bookings in the order of the query. With fencetx.OrderAny, that has no meaning and never changes.
type BookingPage struct {
	Bookings []StoredBooking
	// Cursor is empty after the last page. Any page may have fewer bookings than its limit, or none.
	Cursor    string
	Timestamp fencetx.Timestamp
}

// getRecord returns the voyage or the account of q.
func (q *BookingQuery) getRecord() (Kind, *Record) {
	if q.Voyage != (Record{}) {
		return KindVoyage, &q.Voyage
	}
	return KindAccount, &q.Account
}

func (q *BookingQuery) validateFields() error {
	if (q.Voyage == Record{}) == (q.Account == Record{}) {
		return newInvalidError("exactly one of voyage and account must be set")
	}
	if err := validateLimit(q.Limit, MaxListedBookings); err != nil {
		return err
	}
	if q.Order > fencetx.OrderDescending || q.Statuses&^storedStatuses != 0 {
		return newInvalidError("order %d is unknown, or statuses has one other than committed, cancelled, reserved and expired", q.Order)
	}
	kind, record := q.getRecord()
	return validateRecord(record.Site, kind.String(), record.ID)
}

func validateLimit(limit, maximum int) error {
	if limit < 0 || limit > maximum {
		return newInvalidError("limit %d is outside the range 0 to %d", limit, maximum)
	}
	return nil
}

// ListBookings returns one page, from a state that has every acknowledged commit. A booking that matches from the
// first page to the last is in exactly one of them.
func (c *Client) ListBookings(ctx context.Context, query BookingQuery) (BookingPage, error) {
	if err := query.validateFields(); err != nil {
		return BookingPage{}, err
	}
	kind, record := query.getRecord()
	if err := c.resolveRecord(ctx, kind, record); err != nil {
		return BookingPage{}, err
	}
	var info fencetx.RunInfo
	output, err := listProcedure.Run(ctx, c.cluster, query, newReadOptions(&info)...)
	if err != nil {
		return BookingPage{}, err
	}
	count := len(output) / 3
	page := BookingPage{Bookings: make([]StoredBooking, count), Cursor: output[3*count], Timestamp: info.Timestamp}
	for index, bookingID := range output[2*count : 3*count] {
		page.Bookings[index], err = decodeStoredBooking(bookingID, output[2*index], output[2*index+1])
		if err != nil {
			return BookingPage{}, err
		}
	}
	return page, nil
}

func newReadOptions(info *fencetx.RunInfo) []fencetx.RunOption {
	return []fencetx.RunOption{fencetx.WithSnapshot(), fencetx.WithInfo(info), fencetx.WithConflictTimeout(ConflictTimeout),
		fencetx.WithMaxRetryAfter(maxRetryAfter)}
}

// listBookings runs in a snapshot. It returns the output of readBookings, then the bookings' IDs, and then the cursor.
func listBookings(ctx context.Context, tx *fencetx.Tx, query BookingQuery) (stringList, error) {
	if err := query.validateFields(); err != nil {
		return nil, err
	}
	kind, record := query.getRecord()
	page, err := readBookingPage(ctx, tx, &query)
	if err != nil {
		return nil, err
	}
	if len(page.Records) == 0 && query.Cursor == "" {
		return stringList{page.Cursor}, checkRecordExists(ctx, tx, kind, *record)
	}
	bookingIDs, records := make([]string, len(page.Records)), make([]outcome, len(page.Records))
	for position, found := range page.Records {
		bookingIDs[position] = strings.TrimPrefix(found.Key.Name, bookingPrefix)
		records[position] = outcome{status: outcomeDone, data: string(found.Value)}
	}
	output, err := readChoices(ctx, tx, bookingIDs, records)
	return append(append(output, bookingIDs...), page.Cursor), err
}

func readBookingPage(ctx context.Context, tx *fencetx.Tx, query *BookingQuery) (fencetx.Page, error) {
	kind, record := query.getRecord()
	index := voyageIndex
	if kind == KindAccount {
		if err := checkAccount(ctx, "account", record.Site, record.ID); err != nil {
			return fencetx.Page{}, err
		}
		index = accountIndex
	}
	if p := getPartner(ctx); len(p) > 0 || query.Order != fencetx.OrderAny || query.Statuses != 0 {
		return newOrderedListing(query, p).readPage(ctx, tx)
	}
	return index.Read(ctx, tx, fencetx.Lookup{Term: encodeTerm(*record), Limit: query.Limit, Cursor: query.Cursor})
}

func encodeTerm(record Record) string {
	return string(appendString(appendString(nil, record.Site), record.ID))
}

func checkRecordExists(ctx context.Context, tx *fencetx.Tx, kind Kind, record Record) error {
	read := operation{kind: operationReadCounter, key: fencetx.Key{Site: record.Site, Name: kindPrefixes[kind] + record.ID}}
	outcomes, err := readValues(ctx, tx, []operation{read})
	if err == nil && outcomes[0].isUnknownRecord() {
		return newUnknownRecordError("request", kind.String(), read.key, outcomes[0].status)
	}
	return err
}

// termDecoder finds the terms in a booking's record. Each replica runs it for each booking, so unlike a decoder it only skips.
type termDecoder struct {
	record []byte
	// offset may be past the end of a malformed record.
	offset int
}

// newTermDecoder returns a decoder at the slot requests. It has no input for a rejection.
func newTermDecoder(record []byte) termDecoder {
	if len(record) < 2 || record[0] > extendedRecordVersion || Status(record[1]) == StatusRejected {
		return termDecoder{}
	}
	return termDecoder{record: record, offset: 2}
}

// readLength reads an integer. It returns one that is not negative, up to the record's length.
func (d *termDecoder) readLength() int {
	var value uint64
	for shift := 0; d.offset < len(d.record); shift += 7 {
		next := d.record[d.offset]
		d.offset++
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			break
		}
	}
	return min(int(value>>1), len(d.record))
}

// readTerm reads the result of appendEntry, and returns its site and ID, or nil if the ID is empty.
func (d *termDecoder) readTerm() []byte {
	start := d.offset
	siteLength := d.readLength()
	d.offset += siteLength
	idLength := d.readLength()
	d.offset += idLength
	end := d.offset
	d.readLength()
	if idLength == 0 || end > len(d.record) {
		return nil
	}
	return d.record[start:end]
}

func (d *termDecoder) skipEntries() {
	for range d.readLength() {
		d.readTerm()
	}
}

func (d *termDecoder) emitTerms(count int, emit func(term []byte)) {
	for range count {
		term := d.readTerm()
		if term != nil {
			emit(term)
		}
	}
}

func extractVoyages(_, record []byte, emit func(term []byte)) {
	d := newTermDecoder(record)
	d.emitTerms(d.readLength(), emit)
}

func extractAccount(_, record []byte, emit func(term []byte)) {
	d := newTermDecoder(record)
	d.skipEntries()
	for range d.readLength() {
		d.skipEntries()
	}
	d.emitTerms(1, emit)
}
