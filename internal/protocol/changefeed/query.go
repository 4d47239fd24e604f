package changefeed

import (
	"context"
	"iter"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The limits of a Query.
const (
	DefaultLimit      = 1000
	MaxLimit          = 10_000
	MaxTopics         = 64
	MaxPartitionCount = 256
	MaxWait           = time.Minute
)

// Query is the Arguments of a protocol.RequestReadFeed. fencetx.FeedRequest describes the fields.
type Query struct {
	Filter
	Cursor string
	After  clock.Timestamp
	Limit  int
	Wait   time.Duration
}

// Encode returns the argument of ParseQuery.
func (q *Query) Encode() []byte {
	w := wire.Writer{Data: q.Filter.Encode()}
	w.PutString(q.Cursor)
	w.PutInt(int64(q.After))
	w.PutInt(int64(q.Limit))
	w.PutInt(int64(q.Wait))
	return w.Data
}

// NewRequest returns the request for q, whose wait ends a second before the deadline of ctx.
func (q *Query) NewRequest(ctx context.Context) protocol.Request {
	limited := *q
	// A longer cursor is malformed, and so is this part of it, which fits any message.
	limited.Cursor = q.Cursor[:min(len(q.Cursor), protocol.MaxKeyBytes)]
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		limited.Wait = min(q.Wait, max(time.Until(deadline)-time.Second, 0))
	}
	return protocol.Request{Kind: protocol.RequestReadFeed, Arguments: limited.Encode()}
}

// ParseQuery decodes and validates a query.
func ParseQuery(data []byte) (Query, *txerror.Error) {
	r := &wire.Reader{Data: data}
	q := Query{Filter: readFilter(r), Cursor: r.GetString(), After: clock.Timestamp(r.GetInt()), Limit: int(r.GetInt()),
		Wait: time.Duration(r.GetInt())}
	switch {
	case r.Err != nil:
		return q, txerror.New(txerror.InvalidArgument, "the feed query is malformed, or has more than %d topics", MaxTopics)
	case q.Limit < 0 || q.Wait < 0 || q.After < 0:
		return q, txerror.New(txerror.InvalidArgument, "limit %d, wait %s or start timestamp %d is negative", q.Limit, q.Wait, q.After)
	case q.Partition >= q.PartitionCount || q.PartitionCount > MaxPartitionCount:
		return q, txerror.New(txerror.InvalidArgument, "partition is %d of %d; expected 0 <= partition < partition count <= %d",
			q.Partition, q.PartitionCount, MaxPartitionCount)
	}
	return q, nil
}

// Page is the Result of a protocol.RequestReadFeed.
type Page struct {
	// Generation is the nonce of the node's generation. That of generation 0 is the instance's.
	Generation uint64
	// Next is at least the position of the last change.
	Next    Position
	HasMore bool
	// Changes is a sequence of pairs of a coordinator and a Change.
	Changes []byte
}

// Encode returns the input of ReadPage.
func (p *Page) Encode() []byte {
	var w wire.Writer
	w.PutFixed(p.Generation)
	protocol.PutTimestamp(&w, p.Next.Timestamp)
	protocol.PutGroup(&w, p.Next.Coordinator)
	w.PutBool(p.HasMore)
	w.PutBytes(p.Changes)
	return w.Data
}

// ReadPage decodes a page that aliases the input.
func ReadPage(r *wire.Reader) Page {
	return Page{Generation: r.GetFixed(), Next: Position{Timestamp: protocol.GetTimestamp(r), Coordinator: protocol.GetGroup(r)},
		HasMore: r.GetBool(), Changes: r.GetBytes()}
}

// IterateChanges yields the coordinator and the content of each change.
func (p *Page) IterateChanges() iter.Seq2[ident.GroupID, Change] {
	return func(yield func(ident.GroupID, Change) bool) {
		for r := (wire.Reader{Data: p.Changes}); r.HasMore(); {
			coordinator, change := protocol.GetGroup(&r), ReadChange(&r)
			if !yield(coordinator, change) {
				return
			}
		}
	}
}

// Fetch is the Arguments of a protocol.RequestFetchChanges.
type Fetch struct {
	Filter
	After clock.Timestamp
	// Generation is the nonce of the generation in which the reader has reached After.
	Generation uint64
	// MaySkipExpired raises After to the start of the retention period, in place of an error.
	MaySkipExpired bool
	// MaxBytes is the size of Batch.Changes above which no change is added.
	MaxBytes int
}

// Encode returns the input of ReadFetch.
func (f *Fetch) Encode() []byte {
	w := wire.Writer{Data: f.Filter.Encode()}
	protocol.PutTimestamp(&w, f.After)
	w.PutFixed(f.Generation)
	w.PutBool(f.MaySkipExpired)
	w.PutUint32(uint32(f.MaxBytes))
	return w.Data
}

// ReadFetch decodes a fetch.
func ReadFetch(r *wire.Reader) Fetch {
	return Fetch{Filter: readFilter(r), After: protocol.GetTimestamp(r), Generation: r.GetFixed(),
		MaySkipExpired: r.GetBool(), MaxBytes: int(r.GetUint32())}
}

// Batch answers a Fetch with all selected changes of one coordinator whose timestamps are in (After, Through].
type Batch struct {
	After, Through clock.Timestamp
	// LastChange is the timestamp of the coordinator's last change. If Through is below it, the batch is truncated.
	LastChange clock.Timestamp
	// Announced has the added coordinators that the reader must include.
	Announced []ident.GroupID
	Changes   []byte
}

// Encode returns the input of ReadBatch.
func (b *Batch) Encode() []byte {
	var w wire.Writer
	protocol.PutTimestamp(&w, b.After)
	protocol.PutTimestamp(&w, b.Through)
	protocol.PutTimestamp(&w, b.LastChange)
	wire.PutList(&w, b.Announced, protocol.PutGroup)
	w.PutBytes(b.Changes)
	return w.Data
}

// ReadBatch decodes a batch that aliases the input.
func ReadBatch(r *wire.Reader) Batch {
	return Batch{After: protocol.GetTimestamp(r), Through: protocol.GetTimestamp(r), LastChange: protocol.GetTimestamp(r),
		Announced: wire.GetList(r, protocol.GetGroup), Changes: r.GetBytes()}
}
