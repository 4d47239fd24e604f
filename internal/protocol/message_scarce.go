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

// GetKind implements Message.
func (*Withdraw) GetKind() MessageKind { return MessageWithdraw }

// Encode implements Message.
func (m *Withdraw) Encode(w *wire.Writer) { putActivityID(w, m.Activity) }

// Decode implements Message.
func (m *Withdraw) Decode(r *wire.Reader) { m.Activity = getActivityID(r) }

// Scarcity tells a coordinator's leader that the counter Key of Shard is scarce.
type Scarcity struct {
	Shard ident.GroupID
	Key   Key
}

// GetKind implements Message.
func (*Scarcity) GetKind() MessageKind { return MessageScarcity }

// Encode implements Message.
func (m *Scarcity) Encode(w *wire.Writer) {
	PutGroup(w, m.Shard)
	PutKey(w, m.Key)
}

// Decode implements Message.
func (m *Scarcity) Decode(r *wire.Reader) { *m = Scarcity{Shard: GetGroup(r), Key: GetKey(r)} }
