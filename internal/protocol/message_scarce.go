package protocol

import (
	"math"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Withdraw tells a running call that its transaction cannot commit, so that its required operations stop waiting.
// It is sent only to the process that received the call, and has no answer. Its loss costs only time.
type Withdraw struct {
	// Shard is that of the call. It is only in the message's address.
	Shard    ident.GroupID
	Activity ActivityID
}

// MessageWithdraw is the kind of Withdraw.
const MessageWithdraw MessageKind = 20

var _ = registerMessage[Withdraw]()

// GetKind implements Message.
func (*Withdraw) GetKind() MessageKind { return MessageWithdraw }

// GetRouting implements Message.
func (m *Withdraw) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard), Stream: getTransactionStream(m.Activity.Transaction)}
}

// IsValid implements Message.
func (*Withdraw) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *Withdraw) Encode(w *wire.Writer) { putActivityID(w, m.Activity) }

// Decode implements Message.
func (m *Withdraw) Decode(r *wire.Reader) { m.Activity = getActivityID(r) }

// ScarceCounter tells all executors of a node that has called Shard that its counter Key is scarce.
type ScarceCounter struct {
	Shard ident.GroupID
	Key   Key
	// ContenderRatio, from 0 to 1, is the share of the required decreases that suffices to take the counter's supply.
	ContenderRatio float32
	// DefersIncreases reports that the counter admits increases only during intakes.
	DefersIncreases bool
}

// MessageScarceCounter is the kind of ScarceCounter.
const MessageScarceCounter MessageKind = 21

var _ = registerMessage[ScarceCounter]()

// GetKind implements Message.
func (*ScarceCounter) GetKind() MessageKind { return MessageScarceCounter }

// GetRouting implements Message.
func (*ScarceCounter) GetRouting() Routing { return Routing{Address: Address{Receivers: AllReceivers}} }

// IsValid implements Message.
func (m *ScarceCounter) IsValid(KnownIDs) bool { return m.ContenderRatio >= 0 && m.ContenderRatio <= 1 }

// Encode implements Message.
func (m *ScarceCounter) Encode(w *wire.Writer) {
	PutGroup(w, m.Shard)
	PutKey(w, m.Key)
	w.PutUint32(math.Float32bits(m.ContenderRatio))
	w.PutBool(m.DefersIncreases)
}

// Decode implements Message.
func (m *ScarceCounter) Decode(r *wire.Reader) {
	*m = ScarceCounter{Shard: GetGroup(r), Key: GetKey(r), ContenderRatio: math.Float32frombits(r.GetUint32()),
		DefersIncreases: r.GetBool()}
}
