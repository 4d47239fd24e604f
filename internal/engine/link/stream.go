package link

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// streamID identifies messages that keep their order although others overtake them: those of one transaction, or the
// log data of one group. A collision only orders more. No message of an executor overtakes one of stream 0.
type streamID uint64

// getRaftStream returns an even ID, and getTransactionStream an odd one.
func getRaftStream(group ident.GroupID) streamID { return streamID(group) << 1 }

func getTransactionStream(id ident.TransactionID) streamID {
	return streamID(id.Sequence<<1^uint64(id.Coordinator)<<44) | 1
}

// getStream also returns the time from which the receiver has no use for message, or 0.
//
// A call or a reply that other transactions' messages overtake could as well have been sent later. But a Quiesce that
// overtook its call would be acknowledged, and the call would then run as an orphan (rule F5).
func getStream(message protocol.Message) (stream streamID, expiry clock.Timestamp) {
	var id ident.TransactionID
	switch m := message.(type) {
	case *protocol.Call:
		id, expiry = m.Activity.Transaction, m.TimeoutAt
	case *protocol.Reply:
		id, expiry = m.Activity.Transaction, m.TimeoutAt
	case *protocol.Quiesce:
		id = m.Activity.Transaction
	case *protocol.RaiseQuiesce:
		id = m.Activity.Transaction
	case *protocol.Withdraw:
		id = m.Activity.Transaction
	case *protocol.RequiredFailure:
		id = m.Activity.Transaction
	case *protocol.RequiredFailureAck:
		id = m.Activity.Transaction
	case *protocol.CallStatus:
		id = m.Activity.Transaction
	case *protocol.SilentShards:
		id = m.Activity.Transaction
	case *protocol.AncestorQuery:
		id = m.Ancestor.Transaction
	case *protocol.Facts:
		id = m.Transaction
	case *protocol.Forward:
		id = m.Transaction
		if m.Request != nil {
			id = m.Request.Handle.Transaction
		}
		if id.Coordinator == 0 {
			id.Sequence = m.ID
		}
	case *protocol.ForwardResult:
		id.Sequence = m.ID
	default:
		return 0, 0
	}
	return getTransactionStream(id), expiry
}
