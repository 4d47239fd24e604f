package freight

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/galloway-freight/fencetx"
)

// readBookings returns two strings for each ID: its record, which is empty if it is absent, and its
// bookingState.choices. It runs under locks or in a snapshot.
func readBookings(ctx context.Context, tx *fencetx.Tx, bookingIDs stringList) (stringList, error) {
	if err := validateBookingIDs(bookingIDs); err != nil {
		return nil, err
	}
	records, err := readValues(ctx, tx, planBookingReads(bookingIDs))
	if err == nil {
		err = hideForeignRecords(ctx, bookingIDs, records)
	}
	if err == nil {
		err = markExpiredIDs(ctx, tx, bookingIDs, records)
	}
	if err != nil {
		return nil, err
	}
	return readChoices(ctx, tx, bookingIDs, records)
}

func planBookingReads(bookingIDs []string) []operation {
	reads := make([]operation, len(bookingIDs))
	for index, bookingID := range bookingIDs {
		reads[index] = operation{kind: operationRead, key: GetBookingKey(bookingID)}
	}
	return reads
}

// readChoices completes readBookings for the given records.
func readChoices(ctx context.Context, tx *fencetx.Tx, bookingIDs []string, records []outcome) (stringList, error) {
	// The choices of booking i are choices[offsets[i]:offsets[i+1]].
	offsets := make([]int, len(records)+1)
	var reads []operation
	byteCount := 0
	for index, record := range records {
		byteCount += len(record.data)
		if err := checkReadBytes(byteCount); err != nil {
			return nil, err
		}
		offsets[index+1] = offsets[index]
		if record.status == outcomeAbsent {
			continue
		}
		stored, err := decodeBookingRecord(bookingIDs[index], record.data)
		if err != nil {
			return nil, err
		}
		if stored.Status.IsActive() {
			reads = appendFallbackReads(reads, &stored.Booking, offsets[index])
			offsets[index+1] += len(stored.Booking.Berths)
		}
	}
	fallbacks, err := readValues(ctx, tx, reads)
	if err != nil {
		return nil, err
	}
	choices := make([]byte, offsets[len(records)])
	copyFallbacks(choices, reads, fallbacks)

	output := make(stringList, 0, 2*len(records))
	for index, record := range records {
		output = append(output, record.data, string(choices[offsets[index]:offsets[index+1]]))
	}
	return output, nil
}

// readBookingState returns the state of one booking with its record, or ErrBookingNotFound.
func readBookingState(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (bookingState, error) {
	output, err := readBookings(ctx, tx, stringList{string(bookingID)})
	if err != nil {
		return bookingState{}, err
	}
	stored, err := decodeExistingBooking(string(bookingID), output)
	return bookingState{status: stored.Status, record: output[0], choices: output[1]}, err
}

// quotePlan is the reusable memory of readQuote.
type quotePlan struct {
	reads    []operation
	outcomes []outcome
}

var quotePlanPool = sync.Pool{New: func() any { return &quotePlan{} }}

// readQuote runs in a snapshot, with one call for each shard.
func readQuote(ctx context.Context, tx *fencetx.Tx, request quoteRequest) (quoteResponse, error) {
	query := (*Query)(&request)
	if err := query.validateFields(); err != nil {
		return quoteResponse{}, err
	}
	if err := checkAccounts(ctx, query.Accounts); err != nil {
		return quoteResponse{}, err
	}
	plan := quotePlanPool.Get().(*quotePlan)
	defer quotePlanPool.Put(plan)
	reads := planQuote(query, plan.reads)
	outcomes, err := executeWithID(ctx, tx, reads, nil, plan.outcomes)
	plan.reads, plan.outcomes = reads, outcomes
	if err != nil {
		return quoteResponse{}, err
	}
	quote := quoteResponse{
		Voyages:  make([]int64, len(query.Voyages)),
		Berths:   make([]string, len(query.Berths)),
		Accounts: make([]int64, len(query.Accounts)),
	}
	for _, result := range outcomes {
		read := &reads[result.index]
		kind, _ := splitName(read.key.Name)
		switch {
		case read.kind == operationRead:
			quote.Berths[read.entryIndex] = result.data
		case result.isUnknownRecord():
			entry := fmt.Sprintf("%ss[%d]", kind, read.entryIndex)
			return quoteResponse{}, newUnknownRecordError(entry, kind.String(), read.key, result.status)
		case kind == KindVoyage:
			quote.Voyages[read.entryIndex] = result.number
		case kind == KindAccount:
			quote.Accounts[read.entryIndex] = result.number
		}
	}
	return quote, hideForeignHolders(ctx, tx, quote.Berths)
}

// planQuote reuses the memory of buffer.
func planQuote(query *Query, buffer []operation) []operation {
	readCount := len(query.Voyages) + 2*len(query.Berths) + len(query.Accounts)
	reads := slices.Grow(buffer[:0], readCount)
	var keys keyBuilder
	keys.names.Grow(typicalNameBytes * readCount)
	for index, voyage := range query.Voyages {
		reads = append(reads, operation{kind: operationReadCounter, entryIndex: int32(index), key: keys.buildKey(voyage.Site, voyagePrefix, voyage.ID)})
	}
	for index, window := range query.Berths {
		reads = append(reads,
			operation{kind: operationCheck, entryIndex: int32(index), key: keys.buildKey(window.Site, berthPrefix, window.Berth)},
			operation{kind: operationRead, entryIndex: int32(index), key: keys.buildWindowKey(window)})
	}
	for index, account := range query.Accounts {
		reads = append(reads, operation{kind: operationReadCounter, entryIndex: int32(index), key: keys.buildKey(account.Site, accountPrefix, account.ID)})
	}
	return reads
}
