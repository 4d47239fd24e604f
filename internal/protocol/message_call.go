package protocol

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// ActivityID identifies an activity, and the call that started it.
type ActivityID struct {
	Transaction ident.TransactionID
	Path        ident.Path
}

// String formats the ID as transaction/index/index.
func (id ActivityID) String() string { return id.Transaction.String() + id.Path.String() }

func putActivityID(w *wire.Writer, id ActivityID) {
	PutTransactionID(w, id.Transaction)
	PutPath(w, id.Path)
}

func getActivityID(r *wire.Reader) ActivityID {
	return ActivityID{Transaction: GetTransactionID(r), Path: GetPath(r)}
}

// CallFlags modify a Call.
type CallFlags uint32

// The call flags.
const (
	// CallPrepare asks the shard to prepare with its reply.
	CallPrepare CallFlags = 1 << iota
	// CallPrepareOnly runs nothing and prepares what the transaction has at the shard.
	CallPrepareOnly
	// CallOperation runs the Operation that Arguments encodes, in place of a procedure.
	CallOperation
	// CallInteractive marks a call of an interactive transaction.
	CallInteractive
	// CallSnapshot marks a call of a snapshot transaction, whose timestamp is Age.
	CallSnapshot
	// CallLongRunning lets extension rounds raise the activity's quiesce time.
	CallLongRunning
	// CallTracked marks the subtree of a long-running call, whose shards must name their callees.
	CallTracked
	// CallSampled marks a call of a transaction that is traced.
	CallSampled
	// CallFresh marks a call of a snapshot transaction that follows rule N1.
	CallFresh
	// CallSerial marks a call of a transaction whose siblings access records one at a time.
	CallSerial
	// CallSequence runs the operations that Arguments encodes, and Procedure only as their fallback.
	CallSequence
	// CallContextTimeout marks a call of a procedure whose TimeoutAt is the deadline of a caller's context.
	CallContextTimeout
	// CallRequiredFailed marks a transaction that cannot commit, because a required operation has failed.
	CallRequiredFailed
	// CallProbe marks the call of a probe (rule N15), whose Arguments end with FallbackMarker and the Demand of its followers.
	CallProbe
	// callHasDelay exists only in the encoding.
	callHasDelay
	// callHasPrincipal exists only in the encoding.
	callHasPrincipal
	// CallClientAge marks a call of an interactive transaction whose Age is from its client, and not the time of its Begin.
	CallClientAge
)

// Call starts a child activity at a shard's leader.
type Call struct {
	Activity              ActivityID
	Shard                 ident.GroupID
	Flags                 CallFlags
	Age, Quiesce, Release clock.Timestamp
	// TimeoutAt is the highest value to which the caller may raise Quiesce.
	TimeoutAt clock.Timestamp
	// Delay is the time from Age to the call's transmission, in whole milliseconds, or 0. It selects the epoch of a scarce counter.
	Delay time.Duration
	// Ancestors has the node of each ancestor, by depth, except the last ones, which are at the sender.
	Ancestors []ident.NodeID
	Facts     []nesting.Fact
	// Trace is the caller's span. It may be nil, and is encoded only with CallSampled.
	Trace *TraceParent
	// Principal is the Caller.Encoded of the transaction, or empty. It is decoded into PrincipalBytes.
	Principal      string
	PrincipalBytes []byte
	// Procedure is encoded, and decoded into ProcedureBytes, which needs no allocation.
	Procedure      string
	ProcedureBytes []byte
	Arguments      []byte
}

// MessageCall is the kind of Call.
const MessageCall MessageKind = 2

var _ = registerMessage[Call]()

// GetKind implements Message.
func (*Call) GetKind() MessageKind { return MessageCall }

// GetRouting implements Message.
func (m *Call) GetRouting() Routing {
	routing := Routing{Address: newGroupAddress(m.Shard), Stream: getTransactionStream(m.Activity.Transaction)}
	routing.Expiry = m.TimeoutAt
	if len(m.Ancestors) > 0 {
		routing.Hints = HintNested
	}
	return routing
}

// IsValid implements Message.
func (m *Call) IsValid(known KnownIDs) bool {
	for _, node := range m.Ancestors {
		if !known.HasNode(node) {
			return false
		}
	}
	group, isSnapshot := m.Activity.Transaction.Coordinator, m.Flags&CallSnapshot != 0
	return known.HasShard(m.Shard) && isSnapshot == (group == 0) && (isSnapshot || known.HasCoordinator(group))
}

// Encode implements Message. Arguments comes last, so that a link can queue it without a copy.
func (m *Call) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	PutGroup(w, m.Shard)
	flags := m.Flags
	if m.Principal != "" {
		flags |= callHasPrincipal
	}
	if m.Delay <= 0 {
		w.PutUint32(uint32(flags))
	} else {
		w.PutUint32(uint32(flags | callHasDelay))
		w.PutUint32(uint32(m.Delay.Milliseconds()))
	}
	if m.Principal != "" {
		w.PutString(m.Principal)
	}
	PutTimestamp(w, m.Age)
	PutTimestamp(w, m.Quiesce)
	w.PutInt(int64(m.Release - m.Quiesce))
	w.PutInt(int64(m.TimeoutAt - m.Release))
	wire.PutList(w, m.Ancestors, putNode)
	wire.PutList(w, m.Facts, nesting.PutFact)
	if m.Flags&CallSampled != 0 {
		putTraceParent(w, m.Trace)
	}
	w.PutString(m.Procedure)
	w.PutBytes(m.Arguments)
}

// Decode implements Message.
func (m *Call) Decode(r *wire.Reader) {
	m.Activity, m.Shard, m.Flags, m.Delay = getActivityID(r), GetGroup(r), CallFlags(r.GetUint32()), 0
	if m.Flags&callHasDelay != 0 {
		m.Flags, m.Delay = m.Flags&^callHasDelay, time.Duration(r.GetUint32())*time.Millisecond
	}
	m.Principal, m.PrincipalBytes = "", nil
	if m.Flags&callHasPrincipal != 0 {
		m.Flags, m.PrincipalBytes = m.Flags&^callHasPrincipal, r.GetBytes()
	}
	m.Age, m.Quiesce = GetTimestamp(r), GetTimestamp(r)
	m.Release = m.Quiesce + clock.Timestamp(r.GetInt())
	m.TimeoutAt = m.Release + clock.Timestamp(r.GetInt())
	m.Ancestors, m.Facts = wire.GetList(r, getNode), wire.GetList(r, nesting.GetFact)
	m.Trace = nil
	if m.Flags&CallSampled != 0 {
		m.Trace = readTraceParent(r)
	}
	m.Procedure, m.ProcedureBytes, m.Arguments = "", r.GetBytes(), r.GetBytes()
	if m.Activity.Path == "" {
		r.Fail()
	}
}

// GetKeyHint returns the key of a record that the call will use. Its name is empty if none is known.
func (m *Call) GetKeyHint() Key {
	if m.Flags&(CallOperation|CallSequence) == 0 {
		return Key{}
	}
	return GetOperationKey(m.Arguments)
}

// ReplyStatus is how a call ended.
type ReplyStatus uint8

// The reply statuses.
const (
	// ReplySucceeded carries a result.
	ReplySucceeded ReplyStatus = iota
	// ReplyFailed carries an error that is data. The subtree's writes are undone.
	ReplyFailed
	// ReplyAborted carries no data and acknowledges that the subtree is quiesced.
	ReplyAborted
	// ReplyLost is not final: the activity is fenced, but its subtree may still run.
	ReplyLost
	// ReplyRefused reports that the call did not start, because the sender does not lead.
	ReplyRefused
)

// ParticipantFlags describe what a transaction has at a shard.
type ParticipantFlags uint8

// The participant flags. A participant with none only needs to hear that the transaction ended.
const (
	// ParticipantInView marks locks that protect a view, and so must outlast the quiesce time.
	ParticipantInView ParticipantFlags = 1 << iota
	// ParticipantHasWrites marks a shard that must receive the commit.
	ParticipantHasWrites
	// ParticipantPrepared marks a shard that has voted.
	ParticipantPrepared
	// ParticipantRequiredFailed passes CallRequiredFailed to the caller.
	ParticipantRequiredFailed
)

// Participant is a shard at which a subtree may hold locks.
type Participant struct {
	Shard ident.GroupID
	Flags ParticipantFlags
}

// The flags of an encoded Reply.
const (
	replyHasWrites byte = 1 << iota
	replyHasEvents
	replyHasReleases
)

// Reply ends a call.
type Reply struct {
	Activity ActivityID
	Status   ReplyStatus
	// HasWrites reports that the subtree wrote, also if its writes are undone.
	HasWrites bool
	// BusyTime is how long the procedure and its children took. It is rounded to microseconds.
	BusyTime     time.Duration
	Participants []Participant
	// Releases is empty unless the call has had a grant. It then has, for each of Participants, a lower bound of the
	// release time of the subtree's locks there, or 0 for that of the call.
	Releases []clock.Timestamp
	// Failures has the failed descendants.
	Failures []nesting.Fact
	Result   []byte
	Err      *txerror.Error
	// Writers is SnapshotReads.Writers of the subtree.
	Writers ident.GroupSet
	// TimeoutAt is that of the call, or 0. A link may drop the reply from then on. It is not encoded.
	TimeoutAt clock.Timestamp
	// Events has the encoded events of a subtree that has succeeded.
	Events []byte
}

// MessageReply is the kind of Reply.
const MessageReply MessageKind = 3

var _ = registerMessage[Reply]()

// GetKind implements Message.
func (*Reply) GetKind() MessageKind { return MessageReply }

// GetRouting implements Message.
func (m *Reply) GetRouting() Routing {
	routing := Routing{Address: Address{Receivers: AllReceivers}, Stream: getTransactionStream(m.Activity.Transaction)}
	routing.Expiry = m.TimeoutAt
	depth := m.Activity.Path.GetDepth()
	if depth == 1 {
		routing.Address = newRootAddress(m.Activity.Transaction)
	}
	if len(m.Participants) == 1 {
		routing.Hints = HintCommitted
	}
	if depth > 1 || len(m.Participants) > 1 {
		routing.Hints |= HintNested
	}
	return routing
}

// IsValid implements Message.
func (m *Reply) IsValid(known KnownIDs) bool {
	for _, participant := range m.Participants {
		if !known.HasShard(participant.Shard) {
			return false
		}
	}
	return m.Err != nil || (m.Status != ReplyFailed && m.Status != ReplyAborted)
}

// GetRelease returns the element of Releases for the participant at index, or 0.
func (m *Reply) GetRelease(index int) clock.Timestamp {
	if index < len(m.Releases) {
		return m.Releases[index]
	}
	return 0
}

// RetainFields implements Borrower.
func (m *Reply) RetainFields(retainer *wire.Retainer) {
	m.Result = retainer.Retain(m.Result)
	if m.Events != nil {
		m.Events = retainer.Retain(m.Events)
	}
}

// Encode implements Message. Result comes last, so that a link can queue it without a copy.
func (m *Reply) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	w.PutByte(byte(m.Status))
	var flags byte
	if m.HasWrites {
		flags = replyHasWrites
	}
	if len(m.Releases) > 0 {
		flags |= replyHasReleases
	}
	if len(m.Events) == 0 {
		w.PutByte(flags)
	} else {
		w.PutByte(flags | replyHasEvents)
		w.PutBytes(m.Events)
	}
	if len(m.Releases) > 0 {
		wire.PutList(w, m.Releases, PutTimestamp)
	}
	w.PutInt(m.BusyTime.Microseconds())
	w.PutCount(len(m.Participants))
	for _, participant := range m.Participants {
		PutGroup(w, participant.Shard)
		w.PutByte(byte(participant.Flags))
	}
	wire.PutList(w, m.Failures, nesting.PutFact)
	PutError(w, m.Err)
	putGroupSet(w, m.Writers)
	w.PutBytes(m.Result)
}

// Decode implements Message. It reuses the memory of Participants and Writers.
func (m *Reply) Decode(r *wire.Reader) {
	m.Activity, m.Status = getActivityID(r), ReplyStatus(r.GetByte())
	flags := r.GetByte()
	m.HasWrites, m.Events, m.Releases = flags&replyHasWrites != 0, nil, nil
	if flags&replyHasEvents != 0 {
		m.Events = r.GetBytes()
	}
	if flags&replyHasReleases != 0 {
		m.Releases = wire.GetList(r, GetTimestamp)
	}
	m.BusyTime, m.Participants = time.Duration(r.GetInt())*time.Microsecond, m.Participants[:0]
	for range r.GetCount() {
		m.Participants = append(m.Participants, Participant{Shard: GetGroup(r), Flags: ParticipantFlags(r.GetByte())})
	}
	m.Failures, m.Err = wire.GetList(r, nesting.GetFact), GetError(r)
	m.Writers = m.Writers[:0]
	readGroupSet(r, &m.Writers)
	m.Result = r.GetBytes()
	if m.Activity.Path == "" {
		r.Fail()
	}
}

// Quiesce is phase 1 of a revoke (rule F5). It is sent only to the process that received the call,
// and answered with a Reply.
type Quiesce struct {
	// Shard is that of the call. It is only in the message's address.
	Shard         ident.GroupID
	Activity      ActivityID
	IsLongRunning bool
}

// MessageQuiesce is the kind of Quiesce.
const MessageQuiesce MessageKind = 4

var _ = registerMessage[Quiesce]()

// GetKind implements Message.
func (*Quiesce) GetKind() MessageKind { return MessageQuiesce }

// GetRouting implements Message.
func (m *Quiesce) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard), Stream: getTransactionStream(m.Activity.Transaction)}
}

// IsValid implements Message.
func (*Quiesce) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *Quiesce) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	w.PutBool(m.IsLongRunning)
}

// Decode implements Message.
func (m *Quiesce) Decode(r *wire.Reader) {
	*m = Quiesce{Activity: getActivityID(r), IsLongRunning: r.GetBool()}
}

// AncestorQuery tells Ancestor that Waiter waits at Shard for a lock of Owner, which is in another
// branch. The answer, once that branch has settled, is a Facts message.
type AncestorQuery struct {
	Ancestor      ActivityID
	Shard         ident.GroupID
	Owner, Waiter ident.Path
}

// MessageAncestorQuery is the kind of AncestorQuery.
const MessageAncestorQuery MessageKind = 5

var _ = registerMessage[AncestorQuery]()

// GetKind implements Message.
func (*AncestorQuery) GetKind() MessageKind { return MessageAncestorQuery }

// GetRouting implements Message.
func (m *AncestorQuery) GetRouting() Routing {
	return Routing{Address: Address{Receivers: AllReceivers}, Stream: getTransactionStream(m.Ancestor.Transaction)}
}

// IsValid implements Message.
func (*AncestorQuery) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *AncestorQuery) Encode(w *wire.Writer) {
	putActivityID(w, m.Ancestor)
	PutGroup(w, m.Shard)
	PutPath(w, m.Owner)
	PutPath(w, m.Waiter)
}

// Decode implements Message.
func (m *AncestorQuery) Decode(r *wire.Reader) {
	*m = AncestorQuery{Ancestor: getActivityID(r), Shard: GetGroup(r), Owner: GetPath(r), Waiter: GetPath(r)}
}

// Facts tells a shard the outcomes of activities. With Shard 0, it tells the transaction's root.
type Facts struct {
	Transaction ident.TransactionID
	Shard       ident.GroupID
	Facts       []nesting.Fact
}

// MessageFacts is the kind of Facts.
const MessageFacts MessageKind = 6

var _ = registerMessage[Facts]()

// GetKind implements Message.
func (*Facts) GetKind() MessageKind { return MessageFacts }

// GetRouting implements Message.
func (m *Facts) GetRouting() Routing {
	routing := Routing{Address: newGroupAddress(m.Shard), Stream: getTransactionStream(m.Transaction)}
	if m.Shard == 0 {
		routing.Address = newRootAddress(m.Transaction)
	}
	return routing
}

// IsValid implements Message.
func (*Facts) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *Facts) Encode(w *wire.Writer) {
	PutTransactionID(w, m.Transaction)
	PutGroup(w, m.Shard)
	wire.PutList(w, m.Facts, nesting.PutFact)
}

// Decode implements Message.
func (m *Facts) Decode(r *wire.Reader) {
	*m = Facts{Transaction: GetTransactionID(r), Shard: GetGroup(r), Facts: wire.GetList(r, nesting.GetFact)}
}
