package link

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Receivers is a set of the executors of a node, by what they host.
type Receivers byte

// ReceiverShards are the executors of shards, and ReceiverRoots those of coordinators and snapshots.
const (
	ReceiverShards Receivers = 1 << 7
	ReceiverRoots  Receivers = 1 << 6
	allReceivers             = ReceiverShards | ReceiverRoots
)

// Address selects the executors that get a message.
type Address struct {
	// Receivers is 0 if the message is for one executor.
	Receivers Receivers
	// target is the index of that executor, or the ID of its group plus ident.MaxExecutorCount.
	target uint32
}

// GetTarget returns the group whose executor a selects, or 0 and the index of the executor. It requires that Receivers is 0.
func (a Address) GetTarget() (group ident.GroupID, executorIndex int) {
	if a.target < ident.MaxExecutorCount {
		return 0, int(a.target)
	}
	return ident.GroupID(a.target - ident.MaxExecutorCount), 0
}

func newGroupAddress(group ident.GroupID) Address {
	return Address{target: uint32(group) + ident.MaxExecutorCount}
}

func newRootAddress(id ident.TransactionID) Address {
	if id.Coordinator == 0 {
		return Address{target: uint32(id.GetExecutorIndex())}
	}
	return newGroupAddress(id.Coordinator)
}

// getAddress selects several executors if the sender cannot tell which has the state. The others ignore the message.
func getAddress(message protocol.Message) Address {
	switch m := message.(type) {
	case *protocol.Call:
		return newGroupAddress(m.Shard)
	case *protocol.Reply:
		if m.Activity.Path.GetDepth() == 1 {
			return newRootAddress(m.Activity.Transaction)
		}
	case *protocol.Facts:
		if m.Shard == 0 {
			return newRootAddress(m.Transaction)
		}
		return newGroupAddress(m.Shard)
	case *protocol.LastCommit:
		if m.Origin != 0 {
			return newGroupAddress(m.Coordinator)
		}
		return Address{Receivers: ReceiverRoots}
	case *protocol.CreditProbe:
		if m.IsAnswer {
			return Address{target: uint32(m.ExecutorIndex)}
		}
		return newGroupAddress(m.Group)
	case *protocol.WallClockQuery:
		return Address{}
	case *protocol.WallClock:
		return Address{target: uint32(m.ExecutorIndex)}
	case *protocol.ForwardResult:
		return Address{Receivers: ReceiverRoots}
	}
	if group := getAddressedGroup(message); group != 0 {
		return newGroupAddress(group)
	}
	return Address{Receivers: allReceivers}
}

// getAddressedGroup returns 0 for a message that is not for one group.
func getAddressedGroup(message protocol.Message) ident.GroupID {
	switch m := message.(type) {
	case *protocol.Outcomes:
		return m.Shard
	case *protocol.Extend:
		return m.Shard
	case *protocol.Quiesce:
		return m.Shard
	case *protocol.RaiseQuiesce:
		return m.Shard
	case *protocol.Withdraw:
		return m.Shard
	case *protocol.RequiredFailureAck:
		return m.Shard
	case *protocol.SilentShards:
		return m.Shard
	case *protocol.ReleaseQuery:
		return m.Shard
	case *protocol.ReleaseAck:
		return m.Transaction.Coordinator
	case *protocol.SkipQuery:
		return m.Owner.Transaction.Coordinator
	case *protocol.SkipAnswer:
		return m.Shard
	case *protocol.CounterWait:
		return m.Transaction.Coordinator
	case *protocol.OutcomeAck:
		return m.Coordinator
	case *protocol.ExtendAck:
		return m.Coordinator
	case *protocol.Inquiry:
		return m.Coordinator
	case *protocol.Forward:
		return m.Coordinator
	case *protocol.LastCommitQuery:
		return m.Coordinator
	case *protocol.RouteQuery:
		return m.Group
	default:
		return 0
	}
}
