package protocol

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// CallStatus tells the caller of a slow procedure what its reply would tell too late. It is a hint.
type CallStatus struct {
	Activity ActivityID
	// Shards has the other shards at which the call of an interactive transaction may have locks.
	Shards []ident.GroupID
	// Wait describes what a call that is close to its timeout waits for. It may be empty.
	Wait string
}

// MessageCallStatus is the kind of CallStatus.
const MessageCallStatus MessageKind = 30

var _ = registerMessage[CallStatus]()

// GetKind implements Message.
func (*CallStatus) GetKind() MessageKind { return MessageCallStatus }

// GetRouting implements Message.
func (m *CallStatus) GetRouting() Routing {
	return Routing{Address: Address{Receivers: AllReceivers}, Stream: getTransactionStream(m.Activity.Transaction)}
}

// IsValid implements Message.
func (m *CallStatus) IsValid(known KnownIDs) bool {
	return !slices.ContainsFunc(m.Shards, func(group ident.GroupID) bool { return !known.HasShard(group) })
}

// Encode implements Message.
func (m *CallStatus) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	wire.PutList(w, m.Shards, PutGroup)
	w.PutString(m.Wait)
}

// Decode implements Message.
func (m *CallStatus) Decode(r *wire.Reader) {
	*m = CallStatus{Activity: getActivityID(r), Shards: wire.GetList(r, GetGroup), Wait: r.GetString()}
}

// SilentShards tells a tracked call which shards keep its root from being extended.
type SilentShards struct {
	// Shard is that of the call. It is only in the message's address.
	Shard    ident.GroupID
	Activity ActivityID
	Shards   []ident.GroupID
	// MayFail reports that a called ancestor outlives the loss of the call.
	MayFail bool
}

// MessageSilentShards is the kind of SilentShards.
const MessageSilentShards MessageKind = 31

var _ = registerMessage[SilentShards]()

// GetKind implements Message.
func (*SilentShards) GetKind() MessageKind { return MessageSilentShards }

// GetRouting implements Message.
func (m *SilentShards) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard), Stream: getTransactionStream(m.Activity.Transaction)}
}

// IsValid implements Message.
func (*SilentShards) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *SilentShards) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	wire.PutList(w, m.Shards, PutGroup)
	w.PutBool(m.MayFail)
}

// Decode implements Message.
func (m *SilentShards) Decode(r *wire.Reader) {
	*m = SilentShards{Activity: getActivityID(r), Shards: wire.GetList(r, GetGroup), MayFail: r.GetBool()}
}
