package protocol

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// CreditProbe returns the credit of calls that get no reply soon. The executor of Group answers it with a copy.
type CreditProbe struct {
	Group ident.GroupID
	// Sequence numbers the last call before the probe.
	Sequence uint32
	// SentAt is the local time of the caller.
	SentAt time.Duration
	// ExecutorIndex identifies the executor that sent those calls.
	ExecutorIndex uint8
	IsAnswer      bool
}

// MessageCreditProbe is the kind of CreditProbe.
const MessageCreditProbe MessageKind = 15

var _ = registerMessage[CreditProbe]()

// GetKind implements Message.
func (*CreditProbe) GetKind() MessageKind { return MessageCreditProbe }

// GetRouting implements Message.
func (m *CreditProbe) GetRouting() Routing {
	if m.IsAnswer {
		return Routing{Address: newExecutorAddress(int(m.ExecutorIndex))}
	}
	return Routing{Address: newGroupAddress(m.Group)}
}

// IsValid implements Message.
func (*CreditProbe) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *CreditProbe) Encode(w *wire.Writer) {
	PutGroup(w, m.Group)
	w.PutUint32(m.Sequence)
	w.PutInt(int64(m.SentAt))
	w.PutByte(m.ExecutorIndex)
	w.PutBool(m.IsAnswer)
}

// Decode implements Message.
func (m *CreditProbe) Decode(r *wire.Reader) {
	*m = CreditProbe{Group: GetGroup(r), Sequence: r.GetUint32(),
		SentAt: time.Duration(r.GetInt()), ExecutorIndex: r.GetByte(), IsAnswer: r.GetBool()}
}
