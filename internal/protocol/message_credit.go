package protocol

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// CreditProbe returns the credit of calls that get no reply soon. An executor of a node's shards answers it with a copy.
type CreditProbe struct {
	// Sequence numbers the last call before the probe.
	Sequence uint32
	// SentAt is the local time of the caller.
	SentAt time.Duration
	// ExecutorIndex identifies the executor that sent those calls.
	ExecutorIndex uint8
	IsAnswer      bool
}

// GetKind implements Message.
func (*CreditProbe) GetKind() MessageKind { return MessageCreditProbe }

// Encode implements Message.
func (m *CreditProbe) Encode(w *wire.Writer) {
	w.PutUint32(m.Sequence)
	w.PutInt(int64(m.SentAt))
	w.PutByte(m.ExecutorIndex)
	w.PutBool(m.IsAnswer)
}

// Decode implements Message.
func (m *CreditProbe) Decode(r *wire.Reader) {
	*m = CreditProbe{Sequence: r.GetUint32(), SentAt: time.Duration(r.GetInt()), ExecutorIndex: r.GetByte(), IsAnswer: r.GetBool()}
}
