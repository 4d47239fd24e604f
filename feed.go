package fencetx

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Targets for errors.Is that match an error of Client.ReadFeed.
var (
	// ErrCursorExpired reports that a change after the cursor is no longer retained.
	ErrCursorExpired error = &Error{Code: CodeInvalidArgument, Reason: changefeed.ReasonCursorExpired, Message: "cursor expired"}
	// ErrCursorInvalid reports a cursor that is malformed, or that belongs to other topics, another partition or another
	// cluster. A restored cluster is another cluster. It also reports one that is past the point from which a forced recovery continued.
	ErrCursorInvalid error = &Error{Code: CodeInvalidArgument, Reason: changefeed.ReasonCursorInvalid, Message: "cursor invalid"}
)

// Cursor is a position in the change feed, as URL-safe text. Every node accepts it.
type Cursor string

// FeedRequest selects a page of the change feed.
type FeedRequest struct {
	// Cursor is that of the previous page. Without one, the page starts after the commits with a timestamp of at most
	// After or, if that is 0, at the oldest retained change.
	Cursor Cursor
	After  Timestamp
	// Partition, from 0, selects the events whose keys hash to it among PartitionCount partitions, at most 256.
	// A PartitionCount of 0 selects all.
	Partition, PartitionCount uint32
	// Limit bounds the events of the page, but a change is never split. It defaults to 1,000, and is capped at 10,000.
	Limit int
	// Wait is how long the node waits for a change before it returns an empty page. It is capped at one minute.
	Wait time.Duration
}

// Event is the result of one Topic.Emit. Topic.Decode returns its value.
type Event struct {
	Topic, Key string
	Value      []byte
}

// Change has the selected events of one committed transaction. Those of a subtransaction are where its parent accepted it.
type Change struct {
	Timestamp Timestamp
	// Time is the wall clock of the transaction's coordinator. Unlike Timestamp, it may decrease along the feed.
	Time   time.Time
	Events []Event

	coordinator ident.GroupID
}

// FeedPage is a part of the change feed, in commit order.
type FeedPage struct {
	Changes []Change
	// Cursor continues after this page. It advances also if the page is empty.
	Cursor Cursor
	// HasMore is false if the feed up to Cursor has every commit that any node acknowledged before the request.
	HasMore bool

	// origin has only the fields that a cursor needs.
	origin changefeed.Page
	filter changefeed.Filter
}

// GetCursorAfter returns the cursor that continues after Changes[index].
func (p *FeedPage) GetCursorAfter(index int) Cursor {
	change := &p.Changes[index]
	return p.formatCursor(changefeed.Position{Timestamp: clock.Timestamp(change.Timestamp), Coordinator: change.coordinator})
}

func (p *FeedPage) formatCursor(position changefeed.Position) Cursor {
	return Cursor(p.origin.FormatCursor(&p.filter, position))
}

// ReadFeed returns the next committed transactions that have events of topics. Without topics it selects all, which
// needs the operator right. It retries until ctx ends, because the feed waits while any coordinator has no leader.
//
// A consumer that stores the page's Cursor atomically with its effects handles each event exactly once.
func (c *Client) ReadFeed(ctx context.Context, request FeedRequest, topics ...string) (FeedPage, error) {
	query := changefeed.Query{Filter: changefeed.NewFilter(topics, request.Partition, request.PartitionCount),
		Cursor: string(request.Cursor), After: clock.Timestamp(request.After), Limit: request.Limit, Wait: request.Wait}
	response, err := c.sendQuery(ctx, query.NewRequest(ctx))
	if err != nil {
		return FeedPage{}, err
	}
	r := wire.Reader{Data: response.Result}
	encoded := changefeed.ReadPage(&r)
	if r.Err != nil {
		return FeedPage{}, txerror.New(CodeInternal, "a feed page of %d bytes is malformed", len(response.Result))
	}
	return decodeFeedPage(&encoded, query.Filter), nil
}

func decodeFeedPage(encoded *changefeed.Page, filter changefeed.Filter) FeedPage {
	page := FeedPage{HasMore: encoded.HasMore, filter: filter,
		origin: changefeed.Page{Generation: encoded.Generation}}
	page.Cursor = page.formatCursor(encoded.Next)
	var topic string
	for coordinator, change := range encoded.IterateChanges() {
		decoded := Change{Timestamp: Timestamp(change.Timestamp), Time: change.GetTime(), coordinator: coordinator}
		for event := range change.IterateEvents() {
			if topic != string(event.Topic) {
				topic = string(event.Topic)
			}
			decoded.Events = append(decoded.Events, Event{Topic: topic, Key: string(event.Key), Value: event.Value})
		}
		page.Changes = append(page.Changes, decoded)
	}
	return page
}
