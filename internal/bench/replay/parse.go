package replay

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// Limits on a file.
const (
	MaxLineBytes = 4 << 20
	// MaxDuration bounds the time from the first to the last event, and a long booking's hold_ms.
	MaxDuration = 24 * time.Hour
)

// line is one line of a file. A json.Number accepts a number and a string, as the protobuf JSON mapping does.
type line struct {
	At        json.Number     `json:"at_us"`
	Home      string          `json:"home"`
	Operation string          `json:"op"`
	Booking   json.RawMessage `json:"booking"`
	BookingID string          `json:"booking_id"`
	Quote     json.RawMessage `json:"quote"`
	Hold      json.Number     `json:"hold_ms"`
	Outcome   string          `json:"outcome"`
}

var holdOutcomes = map[string]workload.HoldOutcome{"commit": workload.HoldCommit, "abort": workload.HoldAbort, "abandon": workload.HoldAbandon}

// maxMicroseconds admits Unix times and keeps their nanoseconds within 64 bits.
const maxMicroseconds = 1 << 53

// Parse reads a file whose lines may be in any order. An error names the line and the field.
func Parse(input io.Reader) (*Replay, error) {
	r := &Replay{siteIndexes: map[string]int{}, recordIDs: map[workload.Record]workload.RecordID{}, bookingIndexes: map[string][]int{}}
	// canceledIDs is by index into r.events. A cancel may precede its booking in the file.
	canceledIDs := map[int]string{}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, MaxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		var fields line
		err := json.Unmarshal(text, &fields)
		if err == nil {
			err = r.addEvent(&fields)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if last := len(r.events) - 1; r.events[last].Operation == workload.OperationCancel {
			canceledIDs[last] = fields.BookingID
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d is longer than %d bytes", lineNumber, MaxLineBytes)
	} else if err != nil {
		return nil, err
	}
	for position, id := range canceledIDs {
		if len(r.FindBookings(id)) == 0 {
			r.AddBooking(freight.Booking{ID: id})
		}
		r.events[position].Index = r.FindBookings(id)[0]
	}
	return r, r.orderEvents()
}

// orderEvents sorts the events and moves the first to time 0.
func (r *Replay) orderEvents() error {
	if len(r.events) == 0 {
		return errors.New("the file has no operation")
	}
	slices.SortStableFunc(r.events, func(left, right workload.Event) int { return cmp.Compare(left.At, right.At) })
	origin := r.events[0].At
	for position := range r.events {
		r.events[position].At -= origin
	}
	if r.GetDuration() > MaxDuration {
		return fmt.Errorf("the values of at_us span %v; the maximum is %v", r.GetDuration(), MaxDuration)
	}
	return nil
}

func parseDuration(field string, number json.Number, unit time.Duration, maximum int64) (time.Duration, error) {
	value, err := number.Float64()
	if err != nil || value < 0 || value > float64(maximum) {
		return 0, fmt.Errorf("%s %q is not a number from 0 to %d", field, number, maximum)
	}
	return time.Duration(value) * unit, nil
}

func (r *Replay) addEvent(fields *line) (err error) {
	if fields.Home == "" {
		return errors.New("home is missing")
	}
	event := workload.Event{Home: r.addSite(fields.Home)}
	if event.At, err = parseDuration("at_us", fields.At, time.Microsecond, maxMicroseconds); err != nil {
		return err
	}
	switch fields.Operation {
	case "book":
		err = r.parseBooking(fields.Booking, &event)
	case "long_book":
		var isKnown bool
		if event.Outcome, isKnown = holdOutcomes[fields.Outcome]; !isKnown {
			return fmt.Errorf("outcome %.64q is not commit, abort or abandon", fields.Outcome)
		}
		event.Operation = workload.OperationLongBook
		if event.Hold, err = parseDuration("hold_ms", fields.Hold, time.Millisecond, MaxDuration.Milliseconds()); err == nil {
			err = r.parseBooking(fields.Booking, &event)
		}
	case "cancel":
		event.Operation = workload.OperationCancel
		if fields.BookingID == "" || len(fields.BookingID) > freight.MaxNameBytes {
			err = fmt.Errorf("booking_id has %d bytes; the minimum is 1 and the maximum is %d", len(fields.BookingID), freight.MaxNameBytes)
		}
	case "quote":
		event.Operation = workload.OperationQuote
		err = r.parseQuote(fields.Quote, &event)
	default:
		err = fmt.Errorf("op %.64q is not book, cancel, quote or long_book", fields.Operation)
	}
	r.events = append(r.events, event)
	return err
}

func (r *Replay) parseBooking(text json.RawMessage, event *workload.Event) error {
	if text == nil {
		return errors.New("booking is missing")
	}
	var message freightv1.Booking
	if err := protojson.Unmarshal(text, &message); err != nil {
		return fmt.Errorf("booking: %w", err)
	}
	booking := freightservice.DecodeBooking(&message)
	if err := booking.Validate(); err != nil {
		return fmt.Errorf("booking: %w", err)
	}
	event.Index, event.SkipLocked, event.NoWait = r.AddBooking(booking), booking.SkipLocked, booking.NoWait
	return nil
}

func (r *Replay) parseQuote(text json.RawMessage, event *workload.Event) error {
	if text == nil {
		return errors.New("quote is missing")
	}
	var message freightv1.QuoteRequest
	if err := protojson.Unmarshal(text, &message); err != nil {
		return fmt.Errorf("quote: %w", err)
	}
	event.Index = r.addQuote(freightservice.DecodeQuery(&message))
	return nil
}
