package protocol

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// WallClockQuery asks a node for its wall clock (rule N11).
type WallClockQuery struct {
	Round uint64
	// ExecutorIndex is that of the sender.
	ExecutorIndex uint8
}

// MessageWallClockQuery is the kind of WallClockQuery.
const MessageWallClockQuery MessageKind = 26

var _ = registerMessage[WallClockQuery]()

// GetKind implements Message.
func (*WallClockQuery) GetKind() MessageKind { return MessageWallClockQuery }

// GetRouting implements Message.
func (*WallClockQuery) GetRouting() Routing { return Routing{Address: newExecutorAddress(0)} }

// IsValid implements Message.
func (m *WallClockQuery) IsValid(KnownIDs) bool { return int(m.ExecutorIndex) < ident.MaxExecutorCount }

// Encode implements Message.
func (m *WallClockQuery) Encode(w *wire.Writer) {
	w.PutFixed(m.Round)
	w.PutByte(m.ExecutorIndex)
}

// Decode implements Message.
func (m *WallClockQuery) Decode(r *wire.Reader) {
	*m = WallClockQuery{Round: r.GetFixed(), ExecutorIndex: r.GetByte()}
}

// WallClock answers a WallClockQuery.
type WallClock struct {
	WallClockQuery
	// Reading is the time since the Unix epoch.
	Reading time.Duration
}

// MessageWallClock is the kind of WallClock.
const MessageWallClock MessageKind = 27

var _ = registerMessage[WallClock]()

// GetKind implements Message.
func (*WallClock) GetKind() MessageKind { return MessageWallClock }

// GetRouting implements Message.
func (m *WallClock) GetRouting() Routing {
	return Routing{Address: newExecutorAddress(int(m.ExecutorIndex))}
}

// IsValid implements Message.
func (*WallClock) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *WallClock) Encode(w *wire.Writer) {
	m.WallClockQuery.Encode(w)
	w.PutInt(int64(m.Reading))
}

// Decode implements Message.
func (m *WallClock) Decode(r *wire.Reader) {
	m.WallClockQuery.Decode(r)
	m.Reading = time.Duration(r.GetInt())
}
