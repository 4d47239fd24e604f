package freight

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx"
)

// ChangeTopic is the topic of the event that each new status or content of a booking emits. Its key is the booking ID.
const ChangeTopic = "freight"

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
}

// ChangePage has the changes of whole transactions, in commit order. fencetx.FeedPage describes the other fields.
type ChangePage struct {
	Changes []Change
	Cursor  fencetx.Cursor
	HasMore bool
}

// ReadChanges returns the next changes of bookings. A rejection or a repeat is no change. See fencetx.Client.ReadFeed.
func (c *Client) ReadChanges(ctx context.Context, request fencetx.FeedRequest) (ChangePage, error) {
	page, err := c.cluster.ReadFeed(ctx, request, ChangeTopic)
	if err != nil {
		return ChangePage{}, err
	}
	changes := make([]Change, 0, len(page.Changes))
	for _, transaction := range page.Changes {
		for index, event := range transaction.Events {
			stored, err := DecodeEvent(event)
			if err != nil {
				return ChangePage{}, err
			}
			changes = append(changes, Change{StoredBooking: stored, Timestamp: transaction.Timestamp, Time: transaction.Time, IndexInTransaction: index})
		}
	}
	return ChangePage{Changes: changes, Cursor: page.Cursor, HasMore: page.HasMore}, nil
}

// DecodeEvent decodes an event of ChangeTopic, for a consumer that reads it together with other topics.
func DecodeEvent(event fencetx.Event) (StoredBooking, error) {
	value, err := changeTopic.Decode(event)
	if err != nil {
		return StoredBooking{}, err
	}
	return decodeStoredBooking(event.Key, string(value.record), value.choices)
}

// changeEvent is a booking's record, and the index of the choice taken for each berth request.
type changeEvent struct {
	choices string
	record  []byte
}

func emitChange(ctx context.Context, tx *fencetx.Tx, bookingID string, record []byte, choices string) error {
	return changeTopic.Emit(ctx, tx, bookingID, changeEvent{choices: choices, record: record})
}

func (e *changeEvent) AppendBinary(data []byte) ([]byte, error) {
	return append(appendString(data, e.choices), e.record...), nil
}

func (e *changeEvent) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	e.choices = d.readString()
	e.record, d.data = []byte(d.data), ""
	return d.finishDecoding("change")
}
