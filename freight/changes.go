package freight

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx"
)

// ChangeTopic is the topic of the event that each new status or content of a booking emits. Its key is the booking ID.
const ChangeTopic = "freight"

// A page of several transactions fits the 4 MiB that a gRPC client accepts by default. Typical bookings reach
// maxPageChanges first, which keeps the node's unread changes usable for the next page.
const maxPageChanges, maxPageBytes = 3000, 7 << 19

var changeTopic = fencetx.NewTopic[changeEvent](ChangeTopic)

// Change is the state of a booking after one committed step: Book, CommitHold, Reserve, Confirm, Amend, Cancel or an expiry.
type Change struct {
	// StoredBooking has Berths only if the step took windows. A confirmation keeps those of the previous change.
	StoredBooking
	// Timestamp and Time are those of fencetx.Change.
	Timestamp fencetx.Timestamp
	Time      time.Time
	// IndexInTransaction is 0 for the first change of each transaction.
	IndexInTransaction int
	// Caller is the name of the token whose request made the change. It is empty for an expiry by a timer, and without authentication.
	Caller string
}

// ChangePage has the changes of whole transactions, in commit order. fencetx.FeedPage describes the other fields.
type ChangePage struct {
	Changes []Change
	Cursor  fencetx.Cursor
	HasMore bool
}

// ReadChanges returns the next changes of bookings. A rejection or a repeat is no change. See fencetx.Client.ReadFeed.
func (c *Client) ReadChanges(ctx context.Context, request fencetx.FeedRequest) (ChangePage, error) {
	request.Limit = min(request.Limit, maxPageChanges)
	page, err := c.cluster.ReadFeed(ctx, request, ChangeTopic)
	if err != nil {
		return ChangePage{}, err
	}
	changes, byteCount := make([]Change, 0, len(page.Changes)), 0
	for transactionIndex, transaction := range page.Changes {
		for index, event := range transaction.Events {
			stored, caller, err := decodeEvent(event)
			if err != nil {
				return ChangePage{}, err
			}
			changes = append(changes, Change{StoredBooking: stored, Timestamp: transaction.Timestamp, Time: transaction.Time, IndexInTransaction: index,
				Caller: caller})
			byteCount += estimateChangeBytes(&stored) + len(caller)
		}
		if byteCount > maxPageBytes && transactionIndex > 0 {
			return ChangePage{Changes: changes[:len(changes)-len(transaction.Events)], Cursor: page.GetCursorAfter(transactionIndex - 1), HasMore: true}, nil
		}
	}
	return ChangePage{Changes: changes, Cursor: page.Cursor, HasMore: page.HasMore}, nil
}

// estimateChangeBytes returns an upper bound of the size of a change's protobuf message.
func estimateChangeBytes(stored *StoredBooking) int {
	const changeOverhead, entryOverhead = 100, 20
	booking := &stored.Booking
	byteCount := changeOverhead + 2*len(booking.ID) + len(booking.Payment.Site) + len(booking.Payment.Account)
	for _, slot := range booking.Slots {
		byteCount += entryOverhead + len(slot.Site) + len(slot.Voyage)
	}
	addWindows := func(windows []BerthWindow) {
		for _, window := range windows {
			byteCount += entryOverhead + len(window.Site) + len(window.Berth)
		}
	}
	addWindows(stored.Berths)
	for _, request := range booking.Berths {
		addWindows(request.Choices)
	}
	for key, value := range booking.Metadata {
		byteCount += entryOverhead + len(key) + len(value)
	}
	return byteCount
}

// DecodeEvent decodes an event of ChangeTopic, for a consumer that reads it together with other topics.
func DecodeEvent(event fencetx.Event) (StoredBooking, error) {
	stored, _, err := decodeEvent(event)
	return stored, err
}

func decodeEvent(event fencetx.Event) (_ StoredBooking, caller string, _ error) {
	value, err := changeTopic.Decode(event)
	if err != nil {
		return StoredBooking{}, "", err
	}
	stored := value.stored
	stored.Booking.ID, stored.Berths = event.Key, selectWindows(stored.Booking.Berths, value.choices)
	return stored, value.caller, nil
}

func emitChange(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking, choices string) error {
	return changeTopic.Emit(ctx, tx, stored.Booking.ID, changeEvent{stored: *stored, choices: choices, caller: fencetx.GetCaller(ctx).Name})
}
