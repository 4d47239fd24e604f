package freight

import (
	"encoding/json"
	"strings"
	"time"
)

// These types give a booking the JSON form of the HTTP API. Package protojson varies its white space
// between builds, so documents would not be comparable.
type (
	slotObject struct {
		Site   string `json:"site"`
		Voyage string `json:"voyage"`
		Count  int64  `json:"count,string"`
	}
	windowObject struct {
		Site   string `json:"site"`
		Berth  string `json:"berth"`
		Window int64  `json:"window,string"`
	}
	berthObject struct {
		Choices []windowObject `json:"choices"`
	}
	paymentObject struct {
		Site    string `json:"site"`
		Account string `json:"account"`
		Amount  int64  `json:"amount,string"`
	}
	bookingObject struct {
		ID       string            `json:"id"`
		Slots    []slotObject      `json:"slots,omitempty"`
		Berths   []berthObject     `json:"berths,omitempty"`
		Payment  paymentObject     `json:"payment,omitzero"`
		Metadata map[string]string `json:"metadata,omitempty"`
	}
	storedBookingObject struct {
		Booking   bookingObject  `json:"booking"`
		Status    string         `json:"status"`
		Berths    []windowObject `json:"berths,omitempty"`
		Revision  int64          `json:"revision,omitzero,string"`
		ExpiresAt time.Time      `json:"expiresAt,omitzero"`
	}
)

func convertWindows(windows []BerthWindow) (objects []windowObject) {
	for _, window := range windows {
		objects = append(objects, windowObject(window))
	}
	return objects
}

// FormatDocument returns the line of JSON, without a line break, that an export or an archive has for the booking.
func (s *StoredBooking) FormatDocument() string {
	booking := bookingObject{ID: s.Booking.ID, Payment: paymentObject(s.Booking.Payment), Metadata: s.Booking.Metadata}
	for _, slot := range s.Booking.Slots {
		booking.Slots = append(booking.Slots, slotObject(slot))
	}
	for _, request := range s.Booking.Berths {
		booking.Berths = append(booking.Berths, berthObject{convertWindows(request.Choices)})
	}
	status := "BOOKING_STATUS_" + strings.ToUpper(s.Status.String())
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	// Every field has an encoding, and a Builder does not fail.
	_ = encoder.Encode(storedBookingObject{booking, status, convertWindows(s.Berths), s.Revision, s.ExpiresAt})
	return strings.TrimSuffix(line.String(), "\n")
}
