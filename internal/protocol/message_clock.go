package protocol

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// WallClockQuery asks a node for its wall clock (rule N11).
type WallClockQuery struct {
	Round uint64
	// ExecutorIndex is that of the sender.
	ExecutorIndex uint8
}

// GetKind implements Message.
func (*WallClockQuery) GetKind() MessageKind { return MessageWallClockQuery }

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

// GetKind implements Message.
func (*WallClock) GetKind() MessageKind { return MessageWallClock }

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
