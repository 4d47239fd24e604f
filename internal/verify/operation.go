package verify

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// The error codes and reasons that carry information about the data.
const (
	codeOutcomeUnknown    = "outcome_unknown"
	codeConflict          = "conflict"
	reasonIDReused        = "id_reused"
	reasonBookingNotFound = "booking_not_found"
	reasonUnknownRecord   = "unknown_record"
)

// client identifies a client of the benchmark.
type client struct {
	site  string
	index int
}

// operation is a freight entry with its names replaced by records.
type operation struct {
	interval
	line   int
	kind   string
	client client

	// booking is nil for a quote, and for an operation on a hold until groupOperations.
	booking    *booking
	content    *content
	skipLocked bool
	holdID     string
	// reads are the results of a quote.
	reads        []change
	maxStaleness time.Duration

	// status is empty if the operation failed or is a quote.
	status, reason string
	berths         []recordID
	timestamp      int64
	isRepeat       bool
	attemptCount   int
	err            *history.Error
}

// content is what a booking asks for.
type content struct {
	debits []change
	// choices has the windows of each berth request.
	choices [][]recordID
}

func (c *content) isEqual(other *content) bool {
	return slices.Equal(c.debits, other.debits) && slices.EqualFunc(c.choices, other.choices, slices.Equal)
}

// booking is everything that the history says about one booking ID.
type booking struct {
	id         recordID
	operations []*operation
	// initial and final are the states that were read before and after the run, or nil.
	initial, final *operation
	// initialRejection is the reason of an ID that was rejected before the run.
	initialRejection string
}

// statusValues has the value of a booking ID's record in each state.
var statusValues = map[string]int64{history.StatusAbsent: 0, history.StatusCommitted: commitChange, history.StatusCancelled: commitChange + cancelChange}

// validStatuses has the statuses with which each operation can succeed.
var validStatuses = map[string][]string{
	history.OperationInitial:    {history.StatusCommitted, history.StatusCancelled},
	history.OperationBook:       {history.StatusCommitted, history.StatusCancelled, history.StatusRejected},
	history.OperationHold:       {history.StatusCommitted, history.StatusCancelled, history.StatusRejected, history.StatusHeld},
	history.OperationCancel:     {history.StatusCancelled},
	history.OperationCommitHold: {history.StatusCommitted},
	history.OperationAbortHold:  {history.StatusCommitted, history.StatusAborted},
}

func (c *checker) addEntry(line int, entry *history.Entry) error {
	switch {
	case c.header == nil && (entry.Operation != history.OperationHeader || entry.Header == nil):
		return fmt.Errorf("op is %q, but a history of `fencetx bench --history` starts with a header", entry.Operation)
	case entry.End < entry.Start:
		return fmt.Errorf("end_ns %d is before start_ns %d", entry.End, entry.Start)
	case entry.Group != 0:
		return c.addLifecycleEntry(line, *entry)
	}
	op := &operation{interval: interval{entry.Start, entry.End}, line: line, kind: entry.Operation, client: client{entry.Home, entry.Client}, err: entry.Error}
	switch entry.Operation {
	case history.OperationHeader:
		return c.addHeader(entry.Header)
	case history.OperationFault:
		if len(entry.WallClockErrors)+len(entry.RestartedNodes) > 0 {
			c.wallClockFaults = append(c.wallClockFaults, *entry)
		}
		if c.report.FaultCount++; entry.IsClockFault {
			c.clockFaults = append(c.clockFaults, op.interval)
		}
		if kind, _, _ := strings.Cut(entry.Fault, " "); entry.IsClockFault && kind != history.FaultPause {
			c.unmeasuredIntervals = append(c.unmeasuredIntervals, op.interval)
		}
		return nil
	case history.OperationView:
		return c.addProbeEntry(line, entry)
	case history.OperationChanges:
		return c.addPage(line, entry)
	case history.OperationInitial:
		return c.addInitialState(op, entry)
	case history.OperationFinal:
		return c.addFinalState(op, entry)
	}
	c.report.OperationCount++
	if (entry.Response == nil) == (entry.Error == nil) {
		return fmt.Errorf("op %q needs either a response or an error", entry.Operation)
	}
	switch entry.Operation {
	case history.OperationProbe:
		return c.addProbeEntry(line, entry)
	case history.OperationBlockedBook:
		return nil
	case history.OperationKeepAlive:
		c.addEndedHolds(op, entry.Response)
		return nil
	case history.OperationQuote:
		return c.addQuote(op, entry)
	case history.OperationBook, history.OperationHold, history.OperationCancel, history.OperationCommitHold, history.OperationAbortHold:
		c.operations = append(c.operations, op)
		return c.fillOperation(op, entry)
	default:
		return fmt.Errorf("op %q is unknown", entry.Operation)
	}
}

func (c *checker) addHeader(header *history.Header) error {
	if c.header != nil {
		return errors.New("a second header; a file holds one run")
	} else if header.Version < 1 || header.Version > history.FormatVersion {
		return fmt.Errorf("the format version is %d, but this release reads versions 1 to %d", header.Version, history.FormatVersion)
	}
	c.header = header
	return nil
}

// fillOperation copies the request and the response of an entry that concerns one booking.
func (c *checker) fillOperation(op *operation, entry *history.Entry) error {
	switch isHoldEnd := op.kind == history.OperationCommitHold || op.kind == history.OperationAbortHold; {
	case isHoldEnd && len(entry.HoldIDs) == 1:
		op.holdID = entry.HoldIDs[0]
	case op.kind == history.OperationCancel && entry.BookingID != "":
		op.booking = c.getBooking(entry.BookingID)
	case !isHoldEnd && op.kind != history.OperationCancel && entry.Booking != nil:
		op.booking, op.content, op.skipLocked = c.getBooking(entry.Booking.ID), c.convertContent(entry.Booking), entry.Booking.SkipLocked
	default:
		return fmt.Errorf("op %q lacks its booking, booking_id or single element of hold_ids", op.kind)
	}
	response := entry.Response
	if response == nil {
		return nil
	} else if !slices.Contains(validStatuses[op.kind], response.Status) {
		return fmt.Errorf("op %q has the status %q, expected one of %q", op.kind, response.Status, validStatuses[op.kind])
	}
	op.status, op.reason, op.berths = response.Status, response.Reason, c.convertWindows(response.Berths)
	op.timestamp, op.isRepeat, op.attemptCount = response.Timestamp, response.IsRepeat, response.AttemptCount
	if op.status == history.StatusHeld {
		op.holdID = response.HoldID
	}
	return nil
}

func (c *checker) convertContent(request *history.Booking) *content {
	result := &content{debits: make([]change, 0, len(request.Slots)+1), choices: make([][]recordID, len(request.Berths))}
	for _, slot := range request.Slots {
		result.debits = append(result.debits, change{c.getRecordID(recordName{kind: kindVoyage, site: slot.Site, id: slot.Voyage}), slot.Count})
	}
	if payment := request.Payment; payment != (history.Payment{}) {
		result.debits = append(result.debits, change{c.getRecordID(recordName{kind: kindAccount, site: payment.Site, id: payment.Account}), payment.Amount})
	}
	for index, berth := range request.Berths {
		result.choices[index] = c.convertWindows(berth.Choices)
	}
	return result
}

func (c *checker) convertWindows(windows []history.Window) []recordID {
	ids := make([]recordID, len(windows))
	for index, window := range windows {
		ids[index] = c.getRecordID(recordName{kind: kindWindow, site: window.Site, id: window.Berth, window: window.Window})
	}
	return ids
}

// addEndedHolds turns each hold that a renewal reports as committed or aborted into an operation of its own.
func (c *checker) addEndedHolds(renewal *operation, response *history.Response) {
	if response == nil {
		return
	}
	for holdID, status := range response.Ended {
		if status == history.StatusCommitted || status == history.StatusAborted {
			op := *renewal
			op.holdID, op.status, op.isRepeat = holdID, status, true
			c.operations = append(c.operations, &op)
		}
	}
}

func (c *checker) addQuote(op *operation, entry *history.Entry) (err error) {
	if c.operations = append(c.operations, op); entry.Error == nil {
		op.reads, err = c.convertQuote(entry)
	}
	if err == nil && entry.Error == nil {
		op.timestamp, op.maxStaleness = entry.Response.Timestamp, entry.Query.MaxStaleness
	}
	return err
}

// convertQuote returns the value that a quote gives each record.
func (c *checker) convertQuote(entry *history.Entry) ([]change, error) {
	query, response := entry.Query, entry.Response
	if query == nil || response == nil || len(query.Voyages) != len(response.Slots) || len(query.Berths) != len(response.Holders) ||
		len(query.Accounts) != len(response.Balances) {
		return nil, fmt.Errorf("op %q needs a quote, and a response with one value for each of its records", entry.Operation)
	}
	reads := make([]change, 0, len(query.Voyages)+len(query.Berths)+len(query.Accounts))
	for index, voyage := range query.Voyages {
		reads = append(reads, change{c.getRecordID(recordName{kind: kindVoyage, site: voyage.Site, id: voyage.ID}), response.Slots[index]})
	}
	for index, account := range query.Accounts {
		reads = append(reads, change{c.getRecordID(recordName{kind: kindAccount, site: account.Site, id: account.ID}), response.Balances[index]})
	}
	for index, window := range c.convertWindows(query.Berths) {
		read := change{record: window}
		if holder := response.Holders[index]; holder != "" {
			read.amount = c.getBooking(holder).getHolderValue()
		}
		reads = append(reads, read)
	}
	return reads, nil
}

func (c *checker) addInitialState(op *operation, entry *history.Entry) error {
	var values []change
	switch {
	case entry.Booking != nil && entry.Response != nil:
		if err := c.fillOperation(op, entry); err != nil {
			return err
		}
		op.booking.initial, values = op, []change{{op.booking.id, statusValues[op.status]}}
	case entry.Query != nil:
		var err error
		if values, err = c.convertQuote(entry); err != nil {
			return err
		}
	}
	for _, stored := range entry.Stored {
		c.getBooking(stored.ID).initialRejection = stored.Rejection
	}
	for _, item := range entry.Items {
		if item.Kind != kindVoyage && item.Kind != kindAccount {
			return fmt.Errorf("item %q has the kind %q, expected %s or %s", item.ID, item.Kind, kindVoyage, kindAccount)
		}
		values = append(values, change{c.getRecordID(recordName{kind: item.Kind, site: item.Site, id: item.ID}), item.Quantity})
	}
	for _, value := range values {
		c.records[value.record].initial, c.records[value.record].hasInitial = value.amount, true
	}
	return nil
}

func (c *checker) addFinalState(op *operation, entry *history.Entry) (err error) {
	if entry.Query != nil {
		op.reads, err = c.convertQuote(entry)
	}
	for _, stored := range entry.Stored {
		value, isValid := statusValues[stored.Status]
		if !isValid {
			return fmt.Errorf("booking %q has the status %q, expected absent, committed or cancelled", stored.ID, stored.Status)
		}
		target := c.getBooking(stored.ID)
		target.final = &operation{line: op.line, kind: op.kind, status: stored.Status, reason: stored.Rejection, berths: c.convertWindows(stored.Berths)}
		op.reads = append(op.reads, change{target.id, value})
	}
	for _, read := range op.reads {
		c.records[read.record].hasFinalRead = true
	}
	c.operations = append(c.operations, op)
	return err
}

// groupOperations adds each operation to its booking, once all lines are read.
func (c *checker) groupOperations() error {
	for index := range c.records {
		if next := &c.records[index]; next.name.isCounter() && !next.hasInitial {
			return fmt.Errorf("the history has no initial quantity of %s", next.name)
		}
	}
	holds := map[string]*operation{}
	for _, op := range c.operations {
		if op.status == history.StatusHeld {
			holds[op.holdID] = op
		}
	}
	for _, op := range c.operations {
		if op.booking == nil && op.holdID != "" {
			hold := holds[op.holdID]
			if hold == nil {
				return fmt.Errorf("line %d: no hold has the ID %q", op.line, op.holdID)
			}
			op.booking, op.content, op.berths, op.skipLocked = hold.booking, hold.content, hold.berths, hold.skipLocked
		}
		if op.booking != nil {
			op.booking.operations = append(op.booking.operations, op)
		}
	}
	return nil
}
