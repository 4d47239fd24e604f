package freightservice

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

var statuses = map[freight.Status]freightv1.BookingStatus{
	freight.StatusCommitted: freightv1.BookingStatus_BOOKING_STATUS_COMMITTED,
	freight.StatusCancelled: freightv1.BookingStatus_BOOKING_STATUS_CANCELLED,
	freight.StatusRejected:  freightv1.BookingStatus_BOOKING_STATUS_REJECTED,
	freight.StatusHeld:      freightv1.BookingStatus_BOOKING_STATUS_HELD,
	freight.StatusAborted:   freightv1.BookingStatus_BOOKING_STATUS_ABORTED,
	freight.StatusReserved:  freightv1.BookingStatus_BOOKING_STATUS_RESERVED,
	freight.StatusExpired:   freightv1.BookingStatus_BOOKING_STATUS_EXPIRED,
}

var rejectionCauses = map[freight.RejectionCause]freightv1.RejectionCause{
	freight.CauseSoldOut:           freightv1.RejectionCause_REJECTION_CAUSE_SOLD_OUT,
	freight.CauseInsufficientFunds: freightv1.RejectionCause_REJECTION_CAUSE_INSUFFICIENT_FUNDS,
	freight.CauseBerthsTaken:       freightv1.RejectionCause_REJECTION_CAUSE_BERTHS_TAKEN,
	freight.CauseBookingEnded:      freightv1.RejectionCause_REJECTION_CAUSE_BOOKING_ENDED,
}

// DecodeBooking returns message, which may be nil, as a freight.Booking. It does not validate it.
func DecodeBooking(message *freightv1.Booking) freight.Booking {
	payment := message.GetPayment()
	return freight.Booking{
		ID: message.GetId(),
		Slots: convertList(message.GetSlots(), func(slot *freightv1.SlotRequest) freight.SlotRequest {
			return freight.SlotRequest{Site: slot.GetSite(), Voyage: slot.GetVoyage(), Count: slot.GetCount()}
		}),
		Berths: convertList(message.GetBerths(), func(request *freightv1.BerthRequest) freight.BerthRequest {
			return freight.BerthRequest{Choices: convertList(request.GetChoices(), decodeWindow)}
		}),
		Payment:    freight.Payment{Site: payment.GetSite(), Account: payment.GetAccount(), Amount: payment.GetAmount()},
		SkipLocked: message.GetSkipLocked(),
		NoWait:     message.GetNoWait(),
		Metadata:   message.GetMetadata(),
	}
}

// encodeBooking is the inverse of DecodeBooking for a stored booking.
func encodeBooking(booking *freight.Booking) *freightv1.Booking {
	message := &freightv1.Booking{
		Id: booking.ID,
		Slots: convertList(booking.Slots, func(slot freight.SlotRequest) *freightv1.SlotRequest {
			return &freightv1.SlotRequest{Site: slot.Site, Voyage: slot.Voyage, Count: slot.Count}
		}),
		Berths: convertList(booking.Berths, func(request freight.BerthRequest) *freightv1.BerthRequest {
			return &freightv1.BerthRequest{Choices: encodeWindows(request.Choices)}
		}),
		Metadata: booking.Metadata,
	}
	if payment := booking.Payment; payment != (freight.Payment{}) {
		message.Payment = &freightv1.Payment{Site: payment.Site, Account: payment.Account, Amount: payment.Amount}
	}
	return message
}

// encodeRejection returns nil for a zero rejection.
func encodeRejection(rejection freight.Rejection) *freightv1.Rejection {
	if rejection.Cause == "" {
		return nil
	}
	message := &freightv1.Rejection{Cause: rejectionCauses[rejection.Cause], Site: rejection.Site, Id: rejection.ID, Quantity: rejection.Quantity}
	if rejection.Cause == freight.CauseBerthsTaken {
		message.BerthRequest = new(int32(rejection.BerthRequest))
	}
	return message
}

// encodeTime returns nil for the zero time.
func encodeTime(value time.Time) *timestamppb.Timestamp {
	if value.IsZero() {
		return nil
	}
	return timestamppb.New(value)
}

// DecodeQuery returns message, which may be nil, as a freight.Query. It does not validate it.
func DecodeQuery(message *freightv1.QuoteRequest) freight.Query {
	return freight.Query{
		Voyages: convertList(message.GetVoyages(), func(voyage *freightv1.VoyageQuote) freight.Record {
			return freight.Record{Site: voyage.GetSite(), ID: voyage.GetVoyage()}
		}),
		Berths: convertList(message.GetBerths(), decodeWindow),
		Accounts: convertList(message.GetAccounts(), func(account *freightv1.AccountQuote) freight.Record {
			return freight.Record{Site: account.GetSite(), ID: account.GetAccount()}
		}),
		MinTimestamp: fencetx.Timestamp(message.GetMinTimestamp()),
		MaxStaleness: time.Duration(message.GetMaxStalenessMs()) * time.Millisecond,
	}
}

type windowMessage interface {
	GetSite() string
	GetBerth() string
	GetWindow() int64
}

func decodeWindow[Message windowMessage](message Message) freight.BerthWindow {
	return freight.BerthWindow{Site: message.GetSite(), Berth: message.GetBerth(), Window: message.GetWindow()}
}

func encodeWindows(windows []freight.BerthWindow) []*freightv1.BerthWindow {
	return encodeList(windows, func(message *freightv1.BerthWindow, window *freight.BerthWindow, _ int) {
		message.Site, message.Berth, message.Window = window.Site, window.Berth, window.Window
	})
}

func encodeQuote(query *freight.Query, quote *freight.Quote) *freightv1.QuoteResponse {
	return &freightv1.QuoteResponse{
		Timestamp: int64(quote.Timestamp),
		Voyages: encodeList(query.Voyages, func(message *freightv1.VoyageQuote, voyage *freight.Record, index int) {
			message.Site, message.Voyage, message.Quantity = voyage.Site, voyage.ID, &quote.Voyages[index]
		}),
		Berths: encodeList(query.Berths, func(message *freightv1.BerthQuote, window *freight.BerthWindow, index int) {
			message.Site, message.Berth, message.Window, message.BookingId = window.Site, window.Berth, window.Window, quote.Berths[index]
		}),
		Accounts: encodeList(query.Accounts, func(message *freightv1.AccountQuote, account *freight.Record, index int) {
			message.Site, message.Account, message.Quantity = account.Site, account.ID, &quote.Accounts[index]
		}),
	}
}

// encodeList allocates the messages of all values together.
func encodeList[Value, Message any](values []Value, setFields func(message *Message, value *Value, index int)) []*Message {
	messages, pointers := make([]Message, len(values)), make([]*Message, len(values))
	for index := range values {
		pointers[index] = &messages[index]
		setFields(pointers[index], &values[index], index)
	}
	return pointers
}

func convertList[From, To any](values []From, convert func(From) To) []To {
	if len(values) == 0 {
		return nil
	}
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
