package protocol

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Pair names the coordinator and the shard between which a message travels.
type Pair struct{ Coordinator, Shard ident.GroupID }

func (p Pair) isKnown(known KnownIDs) bool {
	return known.HasCoordinator(p.Coordinator) && known.HasShard(p.Shard)
}

func putPair(w *wire.Writer, pair Pair) {
	PutGroup(w, pair.Coordinator)
	PutGroup(w, pair.Shard)
}

func getPair(r *wire.Reader) Pair { return Pair{Coordinator: GetGroup(r), Shard: GetGroup(r)} }

// Commit is a coordinator's decision to commit a transaction, except the activities in Failures.
type Commit struct {
	Term      uint32
	Sequence  uint64
	Timestamp clock.Timestamp
	Failures  []nesting.Fact
	// Replacement is nil in most commits.
	Replacement *Replacement
}

// PutCommit encodes commit without its Replacement. Its timestamp is stored relative to base, which should be near it.
func PutCommit(w *wire.Writer, commit *Commit, base clock.Timestamp) {
	w.PutUint32(commit.Term)
	w.PutUint(commit.Sequence)
	w.PutInt(int64(base - commit.Timestamp))
	wire.PutList(w, commit.Failures, nesting.PutFact)
}

// GetCommit decodes the result of PutCommit.
func GetCommit(r *wire.Reader, base clock.Timestamp) Commit {
	return Commit{Term: r.GetUint32(), Sequence: r.GetUint(), Timestamp: base - clock.Timestamp(r.GetInt()), Failures: wire.GetList(r, nesting.GetFact)}
}

// Outcomes is one segment of the stream of outcomes from a coordinator to a shard. Any replica may
// send it, from the prefix of the log that it has applied.
type Outcomes struct {
	Pair
	// Commits has every commit with writes at the shard and a timestamp in (From, Closed], except
	// those that the shard has acknowledged. From is 0 if it has acknowledged all earlier ones. No later decision has a timestamp at or below Closed.
	From, Closed clock.Timestamp
	Commits      []Commit
	// Term, if not 0, states that no transaction of an earlier term commits above Closed.
	Term uint32
	// Releases has quiesced transactions of Term that have no commit for the shard above Closed.
	Releases []uint64
	// Acked is the timestamp in the shard's last logged acknowledgement. It is 0 unless From is.
	Acked clock.Timestamp
	// Losses has the forced recoveries that may have lost decisions of the coordinator, oldest first.
	Losses []Loss
	// IsFromLeader is false in the answer of a follower, whose log may lack decisions of earlier terms.
	IsFromLeader bool
	// ShardMask, unless 0, makes the message a segment of several streams, without commits and releases (rule N14).
	// Its bit i stands for the shard with the ID Shard+i.
	ShardMask uint64
	// Batching is not encoded.
	Batching Batching
}

// MaxMaskedShardCount is the number of bits of Outcomes.ShardMask.
const MaxMaskedShardCount = 64

// HasMaskedShard reports whether ShardMask has shard.
func (m *Outcomes) HasMaskedShard(shard ident.GroupID) bool {
	return shard >= m.Shard && m.ShardMask>>(shard-m.Shard)&1 != 0
}

// The flags of an encoded Outcomes.
const (
	// outcomesAcked reports that Acked is encoded instead of From.
	outcomesAcked = 1 << iota
	outcomesFromLeader
	outcomesLosses
	outcomesShardMask
)

func (m *Outcomes) getFlags() (flags byte) {
	if m.From == 0 {
		flags |= outcomesAcked
	}
	if m.IsFromLeader {
		flags |= outcomesFromLeader
	}
	if len(m.Losses) > 0 {
		flags |= outcomesLosses
	}
	if m.ShardMask != 0 {
		flags |= outcomesShardMask
	}
	return flags
}

// MessageOutcomes is the kind of Outcomes.
const MessageOutcomes MessageKind = 7

var _ = registerMessage[Outcomes]()

// GetKind implements Message.
func (*Outcomes) GetKind() MessageKind { return MessageOutcomes }

// GetRouting implements Message.
func (m *Outcomes) GetRouting() Routing {
	if m.ShardMask != 0 {
		return Routing{Address: Address{Receivers: ReceiverShards}, Batching: m.Batching}
	}
	return Routing{Address: newOptionalGroupAddress(m.Shard), Batching: m.Batching}
}

// IsValid implements Message.
func (m *Outcomes) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *Outcomes) Encode(w *wire.Writer) {
	putPair(w, m.Pair)
	PutTimestamp(w, m.Closed)
	w.PutByte(m.getFlags())
	w.PutInt(int64(m.Closed - cmp.Or(m.From, m.Acked)))
	if len(m.Losses) > 0 {
		wire.PutList(w, m.Losses, PutLoss)
	}
	w.PutUint32(m.Term)
	if m.ShardMask != 0 {
		w.PutUint(m.ShardMask)
		return
	}
	w.PutCount(len(m.Commits))
	replacementCount := 0
	for index := range m.Commits {
		PutCommit(w, &m.Commits[index], m.Closed)
		if m.Commits[index].Replacement != nil {
			replacementCount++
		}
	}
	w.PutCount(replacementCount)
	for index := 0; replacementCount > 0; index++ {
		if replacement := m.Commits[index].Replacement; replacement != nil {
			w.PutCount(index)
			PutReplacement(w, replacement)
			replacementCount--
		}
	}
	putSequences(w, m.Releases)
}

// Decode implements Message. It reuses the memory of Commits and Losses.
func (m *Outcomes) Decode(r *wire.Reader) {
	m.Pair, m.Closed = getPair(r), GetTimestamp(r)
	flags := r.GetByte()
	m.From, m.Acked, m.IsFromLeader = m.Closed-clock.Timestamp(r.GetInt()), 0, flags&outcomesFromLeader != 0
	if flags&outcomesAcked != 0 {
		m.From, m.Acked = 0, m.From
	}
	m.Losses = m.Losses[:0]
	if flags&outcomesLosses != 0 {
		for range r.GetCount() {
			m.Losses = append(m.Losses, ReadLoss(r))
		}
	}
	m.Term, m.Commits, m.ShardMask = r.GetUint32(), m.Commits[:0], 0
	if flags&outcomesShardMask != 0 {
		m.ShardMask, m.Releases = r.GetUint(), nil
		return
	}
	for range r.GetCount() {
		m.Commits = append(m.Commits, GetCommit(r, m.Closed))
	}
	for range r.GetCount() {
		index := r.GetUint()
		if index >= uint64(len(m.Commits)) || r.Err != nil {
			r.Fail()
			break
		}
		m.Commits[index].Replacement = GetReplacement(r)
	}
	m.Releases = getSequences(r)
}

// putSequences encodes sequence numbers as differences, which take one byte each in a dense list.
func putSequences(w *wire.Writer, sequences []uint64) {
	var previous uint64
	wire.PutList(w, sequences, func(w *wire.Writer, sequence uint64) {
		w.PutInt(int64(sequence - previous))
		previous = sequence
	})
}

func getSequences(r *wire.Reader) []uint64 {
	var previous uint64
	return wire.GetList(r, func(r *wire.Reader) uint64 {
		previous += uint64(r.GetInt())
		return previous
	})
}

// OutcomeAck states that the shard's log has every commit of the coordinator up to Closed.
type OutcomeAck struct {
	Pair
	Closed clock.Timestamp
}

// MessageOutcomeAck is the kind of OutcomeAck.
const MessageOutcomeAck MessageKind = 8

var _ = registerMessage[OutcomeAck]()

// GetKind implements Message.
func (*OutcomeAck) GetKind() MessageKind { return MessageOutcomeAck }

// GetRouting implements Message.
func (m *OutcomeAck) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Coordinator), Batching: BatchingPreferred}
}

// IsValid implements Message.
func (m *OutcomeAck) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *OutcomeAck) Encode(w *wire.Writer) {
	putPair(w, m.Pair)
	PutTimestamp(w, m.Closed)
}

// Decode implements Message.
func (m *OutcomeAck) Decode(r *wire.Reader) {
	*m = OutcomeAck{Pair: getPair(r), Closed: GetTimestamp(r)}
}

// Urgency is the reason for a Question.
type Urgency uint8

// The urgencies, in ascending order.
const (
	// UrgencyIdle asks about a transaction that has held locks for long.
	UrgencyIdle Urgency = iota
	// UrgencyBlocking asks about a transaction whose lock another one needs.
	UrgencyBlocking
	// UrgencyPreempt also asks to abort it, because the other one is older.
	UrgencyPreempt
	// UrgencyFloor asks to abort it even if it is idle, because it has read a floor that must rise. Earlier releases
	// take it for UrgencyBlocking.
	UrgencyFloor
	// UrgencyMoved is UrgencyIdle for a transaction whose locks a split has moved to the shard.
	UrgencyMoved
)

// Question asks whether a transaction has ended.
type Question struct {
	Term     uint32
	Sequence uint64
	Urgency  Urgency
}

// Inquiry asks a coordinator's replica for Outcomes.
type Inquiry struct {
	Pair
	// ShardTerm is the term in which the sender leads the shard. It is 0 if a follower forwards the inquiry to its leader.
	ShardTerm uint64
	// Closed is the timestamp up to which the shard has every commit.
	Closed clock.Timestamp
	// HasGap asks the leader to restart the stream at Closed.
	HasGap    bool
	Questions []Question
}

// MessageInquiry is the kind of Inquiry.
const MessageInquiry MessageKind = 9

var _ = registerMessage[Inquiry]()

// GetKind implements Message.
func (*Inquiry) GetKind() MessageKind { return MessageInquiry }

// GetRouting implements Message.
func (m *Inquiry) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Coordinator)}
}

// IsValid implements Message.
func (m *Inquiry) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *Inquiry) Encode(w *wire.Writer) {
	putPair(w, m.Pair)
	w.PutUint(m.ShardTerm)
	PutTimestamp(w, m.Closed)
	w.PutBool(m.HasGap)
	wire.PutList(w, m.Questions, func(w *wire.Writer, question Question) {
		w.PutUint32(question.Term)
		w.PutUint(question.Sequence)
		w.PutByte(byte(question.Urgency))
	})
}

// Decode implements Message.
func (m *Inquiry) Decode(r *wire.Reader) {
	*m = Inquiry{Pair: getPair(r), ShardTerm: r.GetUint(), Closed: GetTimestamp(r), HasGap: r.GetBool()}
	m.Questions = wire.GetList(r, func(r *wire.Reader) Question {
		return Question{Term: r.GetUint32(), Sequence: r.GetUint(), Urgency: Urgency(r.GetByte())}
	})
}
