package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Routing says where a message goes, which messages it may overtake, and when its frame leaves.
type Routing struct {
	Address Address
	Stream  StreamID
	// Expiry is the time from which the receiver has no use for the message, or 0.
	Expiry   clock.Timestamp
	Hints    PacingHints
	Batching Batching
}

// Receivers is a set of the executors of a node, by what they host.
type Receivers byte

// ReceiverShards are the executors of the shards that the node leads, and ReceiverRoots those of coordinators and snapshots.
const (
	ReceiverShards Receivers = 1 << 7
	ReceiverRoots  Receivers = 1 << 6
	AllReceivers             = ReceiverShards | ReceiverRoots
)

// Address selects the executors that get a message. It selects several if the sender cannot tell which has the state.
// The others ignore the message.
type Address struct {
	// Receivers is 0 if the message is for one executor.
	Receivers Receivers
	// Target is the index of that executor, or the ID of its group plus ident.MaxExecutorCount.
	Target uint32
}

// GetTarget returns the group whose executor a selects, or 0 and the index of the executor. It requires that Receivers is 0.
func (a Address) GetTarget() (group ident.GroupID, executorIndex int) {
	if a.Target < ident.MaxExecutorCount {
		return 0, int(a.Target)
	}
	return ident.GroupID(a.Target - ident.MaxExecutorCount), 0
}

func newGroupAddress(group ident.GroupID) Address {
	return Address{Target: uint32(group) + ident.MaxExecutorCount}
}

func newRootAddress(id ident.TransactionID) Address {
	if id.Coordinator == 0 {
		return newExecutorAddress(id.GetExecutorIndex())
	}
	return newGroupAddress(id.Coordinator)
}

// newOptionalGroupAddress selects every executor if group is 0.
func newOptionalGroupAddress(group ident.GroupID) Address {
	if group == 0 {
		return Address{Receivers: AllReceivers}
	}
	return newGroupAddress(group)
}

func newExecutorAddress(index int) Address { return Address{Target: uint32(index)} }

// StreamID identifies messages that keep their order although others overtake them: those of one transaction, or the
// log data of one group. A collision only orders more. No message of an executor overtakes one of stream 0.
//
// A call or a reply that other transactions' messages overtake could as well have been sent later. But a Quiesce that
// overtook its call would be acknowledged, and the call would then run as an orphan (rule F5).
type StreamID uint64

// GetRaftStream returns the stream of the log data of group, which is even.
func GetRaftStream(group ident.GroupID) StreamID { return StreamID(group) << 1 }

// getTransactionStream returns an odd ID.
func getTransactionStream(id ident.TransactionID) StreamID {
	return StreamID(id.Sequence<<1^uint64(id.Coordinator)<<44) | 1
}

// PacingHints say how a message affects the time at which frames leave (journal/batching.md).
type PacingHints uint8

const (
	// HintCommitted marks a reply that waited for a log entry. All replies of one entry appear together.
	HintCommitted PacingHints = 1 << iota
	// HintNested marks a message of a chain of calls, which is the slowest part of its transaction.
	HintNested
	// HintForwarded marks a client's request or response, which has no slack although its peer is near.
	HintForwarded
)
