package protocol

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxEpochPeriod covers two wide-area transactions in sequence: an increase, and the decrease that takes its amount.
const maxEpochPeriod = 350 * time.Millisecond

// GetEpochPeriod returns the interval at which a scarce counter admits increases. A call outlasts four.
func (s *Settings) GetEpochPeriod() time.Duration { return min(maxEpochPeriod, s.Deadline/7) }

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

// CounterWait tells a coordinator's leader that Transaction waits for the counter Key of Shard.
type CounterWait struct {
	Transaction ident.TransactionID
	Shard       ident.GroupID
	Key         Key
	IsScarce    bool
}

// MessageCounterWait is the kind of CounterWait.
const MessageCounterWait MessageKind = 21

var _ = registerMessage[CounterWait]()

// GetKind implements Message.
func (*CounterWait) GetKind() MessageKind { return MessageCounterWait }

// GetRouting implements Message.
func (m *CounterWait) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Transaction.Coordinator)}
}

// IsValid implements Message.
func (*CounterWait) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *CounterWait) Encode(w *wire.Writer) {
	PutTransactionID(w, m.Transaction)
	PutGroup(w, m.Shard)
	PutKey(w, m.Key)
	w.PutBool(m.IsScarce)
}

// Decode implements Message.
func (m *CounterWait) Decode(r *wire.Reader) {
	*m = CounterWait{Transaction: GetTransactionID(r), Shard: GetGroup(r), Key: GetKey(r), IsScarce: r.GetBool()}
}
