package protocol

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The kinds of the messages of a split.
const (
	MessageSplitPage MessageKind = iota + 56
	MessageSplitAck
	MessageRevoteQuery
	MessageRevoteAck
)

var _ = []MessageKind{registerMessage[SplitPage](), registerMessage[SplitAck](), registerMessage[RevoteQuery](), registerMessage[RevoteAck]()}

// SplitAttempt identifies one copy, or one drain, of the leader of a source in Term.
type SplitAttempt struct{ Term, Number uint64 }

// Compare orders the attempts of one source.
func (a SplitAttempt) Compare(other SplitAttempt) int {
	return cmp.Or(cmp.Compare(a.Term, other.Term), cmp.Compare(a.Number, other.Number))
}

// PutSplitAttempt encodes attempt. The encoding is part of the disk format.
func PutSplitAttempt(w *wire.Writer, attempt SplitAttempt) {
	w.PutUint(attempt.Term)
	w.PutUint(attempt.Number)
}

// GetSplitAttempt decodes the result of PutSplitAttempt.
func GetSplitAttempt(r *wire.Reader) SplitAttempt {
	return SplitAttempt{Term: r.GetUint(), Number: r.GetUint()}
}

// PutMove encodes move. The encoding is part of the disk format.
func PutMove(w *wire.Writer, move shardmap.Move) {
	PutGroup(w, move.Source)
	PutGroup(w, move.Target)
	for _, bound := range [...]uint64{move.Range.Lower, move.Range.Upper, move.Partitions.Lower, move.Partitions.Upper} {
		w.PutUint(bound)
	}
}

// GetMove decodes the result of PutMove.
func GetMove(r *wire.Reader) shardmap.Move {
	return shardmap.Move{Source: GetGroup(r), Target: GetGroup(r),
		Range:      shardmap.HashRange{Lower: r.GetUint(), Upper: r.GetUint()},
		Partitions: shardmap.HashRange{Lower: r.GetUint(), Upper: r.GetUint()}}
}

// SplitPage carries records and locks from the leader of a source to that of its target (rule S3).
type SplitPage struct {
	Target  ident.GroupID
	Attempt SplitAttempt
	// Index numbers the pages of Attempt from 0. The target has acknowledged the first AckedCount.
	Index, AckedCount uint64
	// Package shard has the format of Data.
	Data []byte
}

// GetKind implements Message.
func (*SplitPage) GetKind() MessageKind { return MessageSplitPage }

// GetRouting implements Message. The pages have a stream of their own, so that calls may overtake them.
func (m *SplitPage) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Target), Stream: getTransactionStream(ident.TransactionID{Coordinator: m.Target})}
}

// IsValid implements Message.
func (m *SplitPage) IsValid(known KnownIDs) bool { return known.HasShard(m.Target) }

// RetainFields implements Borrower.
func (m *SplitPage) RetainFields(retainer *wire.Retainer) { m.Data = retainer.Retain(m.Data) }

// Encode implements Message.
func (m *SplitPage) Encode(w *wire.Writer) {
	PutGroup(w, m.Target)
	PutSplitAttempt(w, m.Attempt)
	w.PutUint(m.Index)
	w.PutUint(m.AckedCount)
	w.PutBytes(m.Data)
}

// Decode implements Message.
func (m *SplitPage) Decode(r *wire.Reader) {
	*m = SplitPage{Target: GetGroup(r), Attempt: GetSplitAttempt(r), Index: r.GetUint(), AckedCount: r.GetUint(), Data: r.GetBytes()}
}

// SplitAck answers a SplitPage with the state of the target's log.
type SplitAck struct {
	Source  ident.GroupID
	Attempt SplitAttempt
	// PageCount is the number of pages of Attempt in the log.
	PageCount uint64
	// IsLost reports that the target cannot continue Attempt, and IsComplete that it owns its records.
	IsLost, IsComplete bool
	// Received has a Target if the log has the last page of some attempt.
	Received shardmap.Move
}

// GetKind implements Message.
func (*SplitAck) GetKind() MessageKind { return MessageSplitAck }

// GetRouting implements Message.
func (m *SplitAck) GetRouting() Routing { return Routing{Address: newOptionalGroupAddress(m.Source)} }

// IsValid implements Message.
func (m *SplitAck) IsValid(known KnownIDs) bool { return known.HasShard(m.Source) }

// Encode implements Message.
func (m *SplitAck) Encode(w *wire.Writer) {
	PutGroup(w, m.Source)
	PutSplitAttempt(w, m.Attempt)
	w.PutUint(m.PageCount)
	w.PutBool(m.IsLost)
	w.PutBool(m.IsComplete)
	PutMove(w, m.Received)
}

// Decode implements Message.
func (m *SplitAck) Decode(r *wire.Reader) {
	*m = SplitAck{Source: GetGroup(r), Attempt: GetSplitAttempt(r), PageCount: r.GetUint(), IsLost: r.GetBool(), IsComplete: r.GetBool(),
		Received: GetMove(r)}
}

// RevoteQuery asks the roots of some transactions of one term not to commit on the votes that Shard has given so far (rule S4).
type RevoteQuery struct {
	Pair
	Term      uint32
	Drain     SplitAttempt
	Sequences []uint64
}

// GetKind implements Message.
func (*RevoteQuery) GetKind() MessageKind { return MessageRevoteQuery }

// GetRouting implements Message.
func (m *RevoteQuery) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Coordinator)}
}

// IsValid implements Message.
func (m *RevoteQuery) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *RevoteQuery) Encode(w *wire.Writer) {
	putPair(w, m.Pair)
	w.PutUint32(m.Term)
	PutSplitAttempt(w, m.Drain)
	putSequences(w, m.Sequences)
}

// Decode implements Message.
func (m *RevoteQuery) Decode(r *wire.Reader) {
	*m = RevoteQuery{Pair: getPair(r), Term: r.GetUint32(), Drain: GetSplitAttempt(r), Sequences: getSequences(r)}
}

// RevoteAck has those transactions of a RevoteQuery whose roots will ask the shard for another vote before they commit a write there.
type RevoteAck struct{ RevoteQuery }

// GetKind implements Message.
func (*RevoteAck) GetKind() MessageKind { return MessageRevoteAck }

// GetRouting implements Message.
func (m *RevoteAck) GetRouting() Routing { return Routing{Address: newOptionalGroupAddress(m.Shard)} }

// IsValid implements Message.
func (m *RevoteAck) IsValid(known KnownIDs) bool { return m.isKnown(known) }
