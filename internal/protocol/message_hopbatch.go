package protocol

import "github.com/galloway-freight/fencetx/internal/protocol/wire"

// Batching says whether a message for a relayed peer is an element of hop batches (rule N14). Such an element may be lost
// without a report, may overtake or follow any other message, and may reach a later process of its destination.
type Batching uint8

const (
	// BatchingNever keeps a message on the link to its destination.
	BatchingNever Batching = iota
	// BatchingPreferred uses that link only if the message is large or its path has no relay.
	BatchingPreferred
	// BatchingOnly discards the message in those cases.
	BatchingOnly
)

func preferBatchingIf(isPreferred bool) Batching {
	if isPreferred {
		return BatchingPreferred
	}
	return BatchingNever
}

// HopBatch carries the messages of many pairs of nodes over one hop. Package hopbatch has the format of Payload.
type HopBatch struct{ Payload []byte }

// MessageHopBatch is the kind of HopBatch.
const MessageHopBatch MessageKind = 32

var _ = registerMessage[HopBatch]()

// GetKind implements Message.
func (*HopBatch) GetKind() MessageKind { return MessageHopBatch }

// GetRouting implements Message. The node's loop takes the message.
func (*HopBatch) GetRouting() Routing { return Routing{} }

// IsValid implements Message.
func (*HopBatch) IsValid(KnownIDs) bool { return true }

// RetainFields implements Borrower.
func (m *HopBatch) RetainFields(retainer *wire.Retainer) { m.Payload = retainer.Retain(m.Payload) }

// Encode implements Message.
func (m *HopBatch) Encode(w *wire.Writer) { w.PutBytes(m.Payload) }

// Decode implements Message.
func (m *HopBatch) Decode(r *wire.Reader) { m.Payload = r.GetBytes() }
