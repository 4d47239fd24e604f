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

// CheckRequiredFields is a strictjson.Check that refuses a request without a window, an amount or a quantity, which
// protobuf would read as 0.
func CheckRequiredFields(data []byte, request proto.Message) error {
	if !hasZeroNumber(request) {
		return nil
	}
	switch request.(type) {
	case *freightv1.QuoteRequest:
		return checkQuotedWindows(data)
	case *freightv1.AdjustInventoryRequest:
		return new(freight.Adjustment).CheckJSON(data)
	default:
		// Every bookingRequest has its booking in the same member. checkPayment reports an ErrInvalidField with its reason.
		if err := new(freight.Reservation).CheckJSON(data); !errors.Is(err, freight.ErrInvalidField) {
			return err
		}
		return nil
	}
}

func checkQuotedWindows(data []byte) error {
	var present struct{ Berths []struct{ Window any } }
	if err := json.Unmarshal(data, &present); err != nil {
		return err
	}
	if index := slices.Index(present.Berths, struct{ Window any }{}); index >= 0 {
		return fmt.Errorf("berths[%d].window is missing", index)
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
