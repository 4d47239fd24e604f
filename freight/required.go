package freight

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// CheckJSON refuses the JSON of a booking without a window or an amount, which would decode as 0, and one with an
// empty payment, which would decode as no payment. b must be zero or the result of decoding data.
func (b *Booking) CheckJSON(data []byte) error {
	if b != nil && b.hasNonzeroRequiredFields() {
		return nil
	}
	var present struct {
		Berths  []struct{ Choices []struct{ Window any } }
		Payment *struct {
			Site   string
			Amount any
		}
	}
	if err := json.Unmarshal(data, &present); err != nil {
		return err
	}
	for requestIndex, berth := range present.Berths {
		if index := slices.Index(berth.Choices, struct{ Window any }{}); index >= 0 {
			return fmt.Errorf("berths[%d].choices[%d].window is missing", requestIndex, index)
		}
	}
	switch payment := present.Payment; {
	case payment == nil:
	case payment.Amount == nil:
		return errors.New("payment.amount is missing")
	case payment.Site == "":
		return newInvalidError("payment.site is empty")
	}
	return nil
}

// hasNonzeroRequiredFields proves, without a second parse, that the JSON of b had every required member.
func (b *Booking) hasNonzeroRequiredFields() bool {
	for _, berth := range b.Berths {
		if slices.ContainsFunc(berth.Choices, func(choice BerthWindow) bool { return choice.Window == 0 }) {
			return false
		}
	}
	return b.Payment.Amount != 0 && b.Payment.Site != ""
}

// CheckJSON is Booking.CheckJSON for the member "booking".
func (r *Reservation) CheckJSON(data []byte) error {
	if r != nil && r.Booking.hasNonzeroRequiredFields() {
		return nil
	}
	return checkBookingMember(data)
}

// CheckJSON is Booking.CheckJSON for the member "booking".
func (a *Amendment) CheckJSON(data []byte) error {
	if a != nil && a.Booking.hasNonzeroRequiredFields() {
		return nil
	}
	return checkBookingMember(data)
}

func checkBookingMember(data []byte) error {
	var request struct{ Booking json.RawMessage }
	if err := json.Unmarshal(data, &request); err != nil || request.Booking == nil {
		return err
	}
	return new(Booking).CheckJSON(request.Booking)
}

// CheckJSON refuses the JSON of an adjustment that changes a voyage or an account without a quantity.
func (*Adjustment) CheckJSON(data []byte) error {
	var present struct {
		Changes []struct{ Kind, Quantity any }
	}
	if err := json.Unmarshal(data, &present); err != nil {
		return err
	}
	for index, change := range present.Changes {
		if change.Quantity == nil && change.Kind != KindBerth.String() && change.Kind != float64(KindBerth) {
			return fmt.Errorf("changes[%d].quantity is missing", index)
		}
	}
	return nil
}
