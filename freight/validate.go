package freight

import (
	"fmt"
	"math"
	"time"
	"unicode/utf8"
)

// Limits on one request. A request past a limit fails with ErrInvalidField.
const (
	// MaxNameBytes is the maximum length of an ID and of the name of a site or record.
	MaxNameBytes = 256
	// MaxSlotRequests is the maximum length of Booking.Slots.
	MaxSlotRequests = 1000
	// MaxBerthRequests is the maximum length of Booking.Berths.
	MaxBerthRequests = 32
	// MaxChoices is the maximum length of BerthRequest.Choices.
	MaxChoices = 16
	// MaxMetadataEntries is the maximum length of Booking.Metadata.
	MaxMetadataEntries = 32
	// MaxMetadataBytes is the maximum total length of the keys and values of Booking.Metadata.
	MaxMetadataBytes = 4096
	// MaxReservationTimeout is the maximum timeout of Client.Reserve.
	MaxReservationTimeout = 30 * 24 * time.Hour
	// MaxRecords is the maximum number of entries of a Query, of an adjustment and of ReadBookings.
	MaxRecords = 5000
)

// Validate returns an ErrInvalidField error that names the first malformed field of b, or nil.
func (b *Booking) Validate() error {
	if err := validateName("id", b.ID); err != nil {
		return err
	}
	if len(b.Slots) == 0 && len(b.Berths) == 0 && !b.hasPayment() {
		return newInvalidError("booking %q has no slots, berths or payment", b.ID)
	}
	if err := validateSlots(b.Slots); err != nil {
		return err
	}
	if err := validateLength("berths", len(b.Berths), 0, MaxBerthRequests); err != nil {
		return err
	}
	for requestIndex, request := range b.Berths {
		if err := validateLength("choices", len(request.Choices), 1, MaxChoices); err != nil {
			return fmt.Errorf("berths[%d].%w", requestIndex, err)
		}
		for choiceIndex, choice := range request.Choices {
			if err := choice.validateFields(); err != nil {
				return fmt.Errorf("berths[%d].choices[%d].%w", requestIndex, choiceIndex, err)
			}
		}
	}
	if b.hasPayment() {
		if err := validateEntry(b.Payment.Site, "account", b.Payment.Account, "amount", b.Payment.Amount, 0); err != nil {
			return fmt.Errorf("payment.%w", err)
		}
	}
	return validateMetadata(b.Metadata)
}

func validateMetadata(metadata map[string]string) error {
	if len(metadata) == 0 {
		return nil
	}
	if err := validateLength("metadata", len(metadata), 0, MaxMetadataEntries); err != nil {
		return err
	}
	byteCount := 0
	for key, value := range metadata {
		if err := validateName("metadata key", key); err != nil {
			return err
		}
		if !utf8.ValidString(value) {
			return newInvalidError("metadata[%q] is not valid UTF-8", key)
		}
		byteCount += len(key) + len(value)
	}
	if byteCount > MaxMetadataBytes {
		return newInvalidError("metadata has %d bytes of keys and values; the maximum is %d", byteCount, MaxMetadataBytes)
	}
	return nil
}

func (b *Booking) hasPayment() bool { return b.Payment != Payment{} }

func validateSlots(slots []SlotRequest) error {
	if err := validateLength("slots", len(slots), 0, MaxSlotRequests); err != nil {
		return err
	}
	var maxCount int64
	for index, slot := range slots {
		if err := validateEntry(slot.Site, "voyage", slot.Voyage, "count", slot.Count, 1); err != nil {
			return fmt.Errorf("slots[%d].%w", index, err)
		}
		maxCount = max(maxCount, slot.Count)
	}
	if maxCount <= math.MaxInt64/MaxSlotRequests {
		return nil // No sum can overflow, so the common case needs no map.
	}
	totals := make(map[Record]int64, len(slots))
	for index, slot := range slots {
		voyage := Record{slot.Site, slot.Voyage}
		if slot.Count > math.MaxInt64-totals[voyage] {
			return newInvalidError("slots[%d].count %d overflows the 64-bit total for voyage %q", index, slot.Count, slot.Voyage)
		}
		totals[voyage] += slot.Count
	}
	return nil
}

func (w BerthWindow) validateFields() error {
	return validateEntry(w.Site, "berth", w.Berth, "window", w.Window, 0)
}

func (q *Query) validateFields() error {
	if err := validateLength("quote", len(q.Voyages)+len(q.Berths)+len(q.Accounts), 0, MaxRecords); err != nil {
		return err
	}
	if q.MaxStaleness < 0 {
		return newInvalidError("maxStalenessMs %d is below the minimum 0", q.MaxStaleness.Milliseconds())
	}
	for index, voyage := range q.Voyages {
		if err := validateRecord(voyage.Site, "voyage", voyage.ID); err != nil {
			return fmt.Errorf("voyages[%d].%w", index, err)
		}
	}
	for index, window := range q.Berths {
		if err := window.validateFields(); err != nil {
			return fmt.Errorf("berths[%d].%w", index, err)
		}
	}
	for index, account := range q.Accounts {
		if err := validateRecord(account.Site, "account", account.ID); err != nil {
			return fmt.Errorf("accounts[%d].%w", index, err)
		}
	}
	return nil
}

// Validate returns an ErrInvalidField error that names the first field of i that Load refuses, or nil.
func (i Item) Validate() error { return i.validateFields(0) }

func (i Item) validateFields(minQuantity int64) error {
	if i.Kind < KindVoyage || i.Kind > KindAccount {
		return newInvalidError("kind %d is not voyage, berth or account", i.Kind)
	}
	if i.Kind == KindBerth {
		return validateRecord(i.Site, "id", i.ID)
	}
	return validateEntry(i.Site, "id", i.ID, "quantity", i.Quantity, minQuantity)
}

func validateItems(field string, items []Item, minQuantity int64) error {
	for index, item := range items {
		if err := item.validateFields(minQuantity); err != nil {
			return fmt.Errorf("%s[%d].%w", field, index, err)
		}
	}
	return nil
}

func validateEntry(site, idField, id, numberField string, number, minimum int64) error {
	if err := validateRecord(site, idField, id); err != nil {
		return err
	}
	if number < minimum {
		return newInvalidError("%s %d is below the minimum %d", numberField, number, minimum)
	}
	return nil
}

func validateRecord(site, idField, id string) error {
	if err := validateName("site", site); err != nil {
		return err
	}
	return validateName(idField, id)
}

func validateName(field, name string) error {
	switch {
	case name == "":
		return newInvalidError("%s is empty", field)
	case len(name) > MaxNameBytes:
		return newInvalidError("%s %.32q... has %d bytes; the maximum is %d", field, name, len(name), MaxNameBytes)
	case !utf8.ValidString(name):
		return newInvalidError("%s %q is not valid UTF-8", field, name)
	}
	return nil
}

func validateLength(field string, length, minimum, maximum int) error {
	if length < minimum || length > maximum {
		return newInvalidError("%s has %d entries; the minimum is %d and the maximum is %d", field, length, minimum, maximum)
	}
	return nil
}

func validateBookingIDs(bookingIDs []string) error {
	if err := validateLength("bookingIds", len(bookingIDs), 0, MaxRecords); err != nil {
		return err
	}
	for _, bookingID := range bookingIDs {
		if err := validateName("bookingId", bookingID); err != nil {
			return err
		}
	}
	return nil
}
