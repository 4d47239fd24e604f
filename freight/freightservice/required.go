package freightservice

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

// presentNumbers has the numbers of a JSON request for which 0 is valid. One that is omitted or null stays nil.
type presentNumbers struct {
	Booking struct {
		Berths  []struct{ Choices []struct{ Window any } }
		Payment *struct{ Amount any }
	}
	Berths  []struct{ Window any }
	Changes []struct {
		Kind     string
		Quantity any
	}
}

// CheckRequiredFields is a strictjson.Check that refuses a request without a window, an amount or a quantity, which
// protobuf would read as 0.
func CheckRequiredFields(data []byte, request proto.Message) error {
	if !hasZeroNumber(request) {
		return nil
	}
	var present presentNumbers
	if err := json.Unmarshal(data, &present); err != nil {
		return err
	}
	if payment := present.Booking.Payment; payment != nil && payment.Amount == nil {
		return errors.New("payment.amount is missing")
	}
	for requestIndex, berth := range present.Booking.Berths {
		if index := slices.Index(berth.Choices, struct{ Window any }{}); index >= 0 {
			return fmt.Errorf("berths[%d].choices[%d].window is missing", requestIndex, index)
		}
	}
	if index := slices.Index(present.Berths, struct{ Window any }{}); index >= 0 {
		return fmt.Errorf("berths[%d].window is missing", index)
	}
	for index, change := range present.Changes {
		if change.Quantity == nil && change.Kind != freight.KindBerth.String() {
			return fmt.Errorf("changes[%d].quantity is missing", index)
		}
	}
	return nil
}

// hasZeroNumber spares most requests a second parse.
func hasZeroNumber(request proto.Message) bool {
	switch request := request.(type) {
	case *freightv1.QuoteRequest:
		return slices.ContainsFunc(request.Berths, isWindowZero)
	case *freightv1.AdjustInventoryRequest:
		return slices.ContainsFunc(request.Changes, func(change *freightv1.InventoryChange) bool { return change.Quantity == 0 })
	case bookingRequest:
		booking := request.GetBooking()
		return booking.GetPayment() != nil && booking.Payment.Amount == 0 ||
			slices.ContainsFunc(booking.GetBerths(), func(berth *freightv1.BerthRequest) bool {
				return slices.ContainsFunc(berth.Choices, isWindowZero)
			})
	}
	return false
}

func isWindowZero[Message windowMessage](message Message) bool { return message.GetWindow() == 0 }

// bookingRequest is a request that has a booking.
type bookingRequest interface{ GetBooking() *freightv1.Booking }

// checkPayment refuses a payment that is present and empty, which DecodeBooking would drop.
func checkPayment(request any) error {
	message, hasBooking := request.(bookingRequest)
	if !hasBooking {
		return nil
	}
	if payment := message.GetBooking().GetPayment(); payment != nil && payment.Site == "" {
		return fmt.Errorf("payment.site is empty: %w", freight.ErrInvalidField)
	}
	return nil
}
