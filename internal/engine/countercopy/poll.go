// Package countercopy keeps a node's copy of the replicated counters, which answers the reads of snapshots that
// accept a staleness of MaxAge (rule N16).
//
// The node polls each shard that such snapshots read. A poll is a call in a snapshot transaction whose timestamp is a
// multiple of Interval. The answer has one publication for each multiple since the previous poll: the counters that
// changed in that interval, with their values. Until the copy is complete, it also has one page of the other counters.
//
// Invariant: a value that a View returns is the one that the shard's leader would return at the view's timestamp. A
// copy need not be complete, because a read that it cannot answer goes to the shard at the same timestamp.
package countercopy

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// ProcedureName is the built-in procedure that answers a Poll at a shard.
	ProcedureName = "fencetx.poll_counters"
	// Interval separates the timestamps at which a copy has values.
	Interval = 100 * time.Millisecond
	// MaxAge bounds the age of the state that a View returns. A snapshot must accept it to use the copy.
	MaxAge = 500 * time.Millisecond
	// IdleTimeout is how long a copy outlives its last read, and a leader's publications their last poll.
	IdleTimeout = 10 * time.Second
)

// AlignTimestamp returns the highest multiple of Interval that is at most timestamp.
func AlignTimestamp(timestamp clock.Timestamp) clock.Timestamp {
	return timestamp - timestamp%clock.Timestamp(Interval)
}

// Declaration selects the replicated counters. It is immutable.
type Declaration struct {
	// Ranges is sorted by the first key.
	Ranges []protocol.KeyRange
	// Fingerprint is equal on the nodes that have the same prefixes.
	Fingerprint string
}

// NewDeclaration selects the records without an affinity whose names start with one of prefixes.
func NewDeclaration(prefixes []string) Declaration {
	var d Declaration
	var w wire.Writer
	for _, space := range []protocol.Space{protocol.SpaceSite, protocol.SpaceGlobal} {
		for _, prefix := range slices.Compact(slices.Sorted(slices.Values(prefixes))) {
			first := protocol.Key{Space: space, Name: prefix}
			d.Ranges = append(d.Ranges, protocol.NewPrefixRange(first))
			protocol.PutKey(&w, first)
		}
	}
	d.Fingerprint = string(w.Data)
	return d
}

// Covers reports whether a counter at key is replicated.
func (d *Declaration) Covers(key protocol.Key) bool {
	return slices.ContainsFunc(d.Ranges, func(keyRange protocol.KeyRange) bool { return keyRange.Contains(key) })
}

// Poll asks a shard's leader for the changes up to the timestamp of the call.
type Poll struct {
	// Fingerprint is that of the sender's Declaration.
	Fingerprint string
	// Token is that of the previous Answer, or 0, and From is the timestamp of that answer.
	Token uint64
	From  clock.Timestamp
	// NeedsPage asks for the counters whose keys are above After.
	NeedsPage bool
	After     protocol.Key
}

// Encode returns the arguments of ProcedureName.
func (p *Poll) Encode() []byte {
	var w wire.Writer
	w.PutString(p.Fingerprint)
	w.PutFixed(p.Token)
	protocol.PutTimestamp(&w, p.From)
	w.PutBool(p.NeedsPage)
	protocol.PutKey(&w, p.After)
	return w.Data
}

// DecodePoll is the inverse of Poll.Encode.
func DecodePoll(data []byte) (Poll, error) {
	r := &wire.Reader{Data: data}
	poll := Poll{Fingerprint: r.GetString(), Token: r.GetFixed(), From: protocol.GetTimestamp(r), NeedsPage: r.GetBool(), After: protocol.GetKey(r)}
	return poll, r.Err
}

// Answer is the result of a Poll.
type Answer struct {
	// Token changes with the shard's leader and with its range of keys.
	Token uint64
	// ArrivedAt is the leader's clock reading when it began to answer.
	ArrivedAt clock.Timestamp
	// IsContinued reports that Publications has an element for each Interval from Poll.From to the timestamp of the
	// call. Otherwise it is empty, and the receiver must drop its copy.
	IsContinued bool
	// Each of Publications, and Page, is a sequence of results of PutCounter.
	Publications [][]byte
	// Page has the counters up to the key Last at the timestamp of the call. A busy leader leaves it empty.
	Page       []byte
	Last       protocol.Key
	IsLastPage bool
}

// Encode returns the result of ProcedureName.
func (a *Answer) Encode() []byte {
	var w wire.Writer
	w.PutFixed(a.Token)
	protocol.PutTimestamp(&w, a.ArrivedAt)
	w.PutBool(a.IsContinued)
	w.PutBytes(a.Page)
	protocol.PutKey(&w, a.Last)
	w.PutBool(a.IsLastPage)
	for _, publication := range a.Publications {
		w.PutBytes(publication)
	}
	return w.Data
}

// DecodeAnswer is the inverse of Answer.Encode. The result aliases data.
func DecodeAnswer(data []byte) (Answer, error) {
	r := &wire.Reader{Data: data}
	answer := Answer{Token: r.GetFixed(), ArrivedAt: protocol.GetTimestamp(r), IsContinued: r.GetBool(),
		Page: r.GetBytes(), Last: protocol.GetKey(r), IsLastPage: r.GetBool()}
	for r.HasMore() {
		answer.Publications = append(answer.Publications, r.GetBytes())
	}
	return answer, r.Err
}

// Counter is what a copy knows of a record at one timestamp.
type Counter struct {
	Value int64
	// Exists is false for a record that is absent or has bytes.
	Exists bool
}

// NewCounter converts the value of a record.
func NewCounter(value protocol.Value) Counter {
	if value.Kind != protocol.ValueCounter {
		return Counter{}
	}
	return Counter{Value: value.Counter, Exists: true}
}

// PutCounter adds a record to a publication or a page.
func PutCounter(w *wire.Writer, key protocol.Key, counter Counter) {
	protocol.PutKey(w, key)
	w.PutBool(counter.Exists)
	w.PutInt(counter.Value)
}

// readCounter decodes the result of PutCounter. The key aliases the data of r.
func readCounter(r *wire.Reader) (protocol.Key, Counter) {
	key := protocol.Key{Space: protocol.Space(r.GetByte()), Name: r.GetSharedString()}
	return key, Counter{Exists: r.GetBool(), Value: r.GetInt()}
}
