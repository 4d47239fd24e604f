// Package changefeed has the encodings of the change feed (rule N10): events, changes, cursors, queries and pages.
//
// A change is the events of one committed transaction. The feed is in the order of the changes' positions.
package changefeed

import (
	"cmp"
	"hash/crc32"
	"iter"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// MaxEventBytes bounds the encoded events of one transaction.
const MaxEventBytes = 1 << 20

// Event is one decoded event. Its fields alias the input.
type Event struct{ Topic, Key, Value []byte }

// PutEvent appends one event. A list of events is their concatenation.
func PutEvent(w *wire.Writer, topic, key string, value []byte) {
	w.PutString(topic)
	w.PutString(key)
	w.PutBytes(value)
}

// ReadEvent decodes the result of PutEvent.
func ReadEvent(r *wire.Reader) Event {
	return Event{Topic: r.GetBytes(), Key: r.GetBytes(), Value: r.GetBytes()}
}

// ParseEvent decodes data, which must be exactly one event.
func ParseEvent(data []byte) (Event, *txerror.Error) {
	r := wire.Reader{Data: data}
	event := ReadEvent(&r)
	switch {
	case r.Err != nil || r.HasMore():
		return event, txerror.New(txerror.InvalidArgument, "the event of %d bytes is malformed", len(data))
	case len(event.Topic) == 0 || max(len(event.Topic), len(event.Key)) > protocol.MaxKeyBytes:
		return event, txerror.New(txerror.InvalidArgument, "event topic has %d bytes and key has %d; expected a topic, and at most %d each",
			len(event.Topic), len(event.Key), protocol.MaxKeyBytes)
	case !utf8.Valid(event.Topic) || !utf8.Valid(event.Key):
		return event, txerror.New(txerror.InvalidArgument, "event topic %.64q or key %.64q is not UTF-8", event.Topic, event.Key)
	}
	return event, nil
}

// CheckEventBytes returns an error if one transaction may not have byteCount bytes of events.
func CheckEventBytes(byteCount int) *txerror.Error {
	if byteCount > MaxEventBytes {
		return txerror.New(txerror.InvalidArgument, "the transaction's events have %d bytes, above the limit %d", byteCount, MaxEventBytes)
	}
	return nil
}

// Position orders the changes. Those of one coordinator have distinct timestamps.
type Position struct {
	Timestamp   clock.Timestamp
	Coordinator ident.GroupID
}

// GetPositionAfter returns the position that follows every change with at most timestamp.
func GetPositionAfter(timestamp clock.Timestamp) Position {
	return Position{Timestamp: timestamp, Coordinator: ident.MaxGroupID}
}

// Compare returns -1, 0 or 1 if p precedes, equals or follows other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Timestamp, other.Timestamp), cmp.Compare(p.Coordinator, other.Coordinator))
}

// GetLastTimestamp returns the highest timestamp at which a change of coordinator does not follow p.
func (p Position) GetLastTimestamp(coordinator ident.GroupID) clock.Timestamp {
	if coordinator > p.Coordinator {
		return p.Timestamp - 1
	}
	return p.Timestamp
}

// Change is a committed transaction with events.
type Change struct {
	Timestamp clock.Timestamp
	// UnixMilliseconds is the wall clock of the coordinator's leader at the commit.
	UnixMilliseconds int64
	Events           []byte
}

// PutChange encodes change.
func PutChange(w *wire.Writer, change Change) {
	protocol.PutTimestamp(w, change.Timestamp)
	w.PutInt(change.UnixMilliseconds)
	w.PutBytes(change.Events)
}

// ReadChange decodes the result of PutChange. Events aliases the input.
func ReadChange(r *wire.Reader) Change {
	return Change{Timestamp: protocol.GetTimestamp(r), UnixMilliseconds: r.GetInt(), Events: r.GetBytes()}
}

// GetTime returns UnixMilliseconds as a time.
func (c *Change) GetTime() time.Time { return time.UnixMilli(c.UnixMilliseconds) }

// IterateEvents yields the events of c.
func (c *Change) IterateEvents() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for r := (wire.Reader{Data: c.Events}); r.HasMore(); {
			event := ReadEvent(&r)
			if !yield(event) {
				return
			}
		}
	}
}

// CountEvents returns the number of events of c.
func (c *Change) CountEvents() (count int) {
	for range c.IterateEvents() {
		count++
	}
	return count
}

// Filter selects events. The zero value selects all.
type Filter struct {
	// Topics is sorted. If it is empty, every topic is selected.
	Topics []string
	// An event is in the partition of the CRC-32 (IEEE) of its key modulo PartitionCount, unless that is 0.
	Partition, PartitionCount uint32
}

// NewFilter returns the same filter for any order of topics.
func NewFilter(topics []string, partition, partitionCount uint32) Filter {
	return Filter{Topics: slices.Compact(slices.Sorted(slices.Values(topics))), Partition: partition, PartitionCount: partitionCount}
}

func putFilter(w *wire.Writer, filter *Filter) {
	wire.PutList(w, filter.Topics, (*wire.Writer).PutString)
	w.PutUint32(filter.Partition)
	w.PutUint32(max(filter.PartitionCount, 1))
}

func readFilter(r *wire.Reader) Filter {
	if peek := *r; peek.GetCount() > MaxTopics {
		r.Fail()
	}
	return Filter{Topics: wire.GetList(r, (*wire.Reader).GetString), Partition: r.GetUint32(), PartitionCount: r.GetUint32()}
}

// Encode returns equal bytes for equal filters.
func (f *Filter) Encode() []byte {
	var w wire.Writer
	putFilter(&w, f)
	return w.Data
}

// AppendSelected appends those of events that f selects to buffer.
func (f *Filter) AppendSelected(buffer, events []byte) []byte {
	for r := (wire.Reader{Data: events}); r.HasMore(); {
		start := r.Data
		event := ReadEvent(&r)
		if f.selectsEvent(&event) {
			buffer = append(buffer, start[:len(start)-len(r.Data)]...)
		}
	}
	return buffer
}

func (f *Filter) selectsEvent(event *Event) bool {
	if f.PartitionCount > 1 && crc32.ChecksumIEEE(event.Key)%f.PartitionCount != f.Partition {
		return false
	}
	return len(f.Topics) == 0 || slices.ContainsFunc(f.Topics, func(topic string) bool { return topic == string(event.Topic) })
}
