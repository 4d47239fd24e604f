package engine

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func encodeMessages(messages ...protocol.Message) []byte {
	var w wire.Writer
	for _, message := range messages {
		link.PutMessage(&w, message)
	}
	return w.Data
}

func addSeedFrames(f *testing.F) {
	const term, deadline = 100, clock.Timestamp(time.Hour)
	pair := protocol.Pair{Coordinator: environmenttest.Coordinator, Shard: environmenttest.Shard}
	id := protocol.ActivityID{Transaction: ident.TransactionID{Coordinator: pair.Coordinator, Term: term, Sequence: 1}, Path: "\x00"}
	facts := []nesting.Fact{nesting.NewFact(nesting.Undone, id.Path), nesting.NewFact(nesting.Settled, id.Path)}
	put := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: "x"}, Value: protocol.Value{Kind: protocol.ValueCounter}}
	var operation wire.Writer
	protocol.PutOperation(&operation, &put)
	call := &protocol.Call{Activity: id, Shard: pair.Shard, Flags: protocol.CallOperation | protocol.CallPrepare, Quiesce: deadline, Release: deadline, Arguments: operation.Data}
	sibling, snapshot := *call, *call
	sibling.Activity.Path, sibling.Ancestors = "\x01\x00", []ident.NodeID{1}
	snapshot.Activity.Transaction.Coordinator, snapshot.Flags = 0, protocol.CallSnapshot
	for _, message := range []protocol.Message{
		&sibling, &snapshot, &protocol.Raft{Payload: []byte{1, 1}}, &protocol.Quiesce{Activity: id}, &protocol.Reply{Activity: id, Failures: facts},
		&protocol.AncestorQuery{Ancestor: id, Shard: pair.Shard, Owner: "\x00\x00", Waiter: "\x00\x01"},
		&protocol.Facts{Transaction: id.Transaction, Shard: pair.Shard, Facts: facts},
		&protocol.Outcomes{Pair: pair, Closed: 9, Term: term, Commits: []protocol.Commit{{Term: term, Sequence: 1, Timestamp: 9}}, Releases: []uint64{2}},
		&protocol.OutcomeAck{Pair: pair, Closed: 9}, &protocol.Inquiry{Pair: pair, Questions: []protocol.Question{{Term: 1, Sequence: 1}}},
		&protocol.Extend{Pair: pair, Term: term, Round: 1, Release: deadline, IsFull: true, Joins: []uint64{1}},
		&protocol.RaiseQuiesce{Quiesce: deadline},
		&protocol.ExtendAck{Pair: pair, Term: 1, Round: 1, Callees: []protocol.MemberCallees{{Sequence: 1, Shards: []ident.GroupID{3}}}},
		&protocol.RouteQuery{Group: 1}, &protocol.RouteInfo{Group: 1, Leader: 2, Term: term}, &protocol.ForwardResult{ID: 1},
		&protocol.Forward{ID: 1, Coordinator: pair.Coordinator, Request: &protocol.Request{Kind: protocol.RequestBegin}},
		&protocol.Forward{ID: 1, Coordinator: pair.Coordinator, Request: &protocol.Request{Kind: protocol.RequestAccess, Shard: pair.Shard, Operation: put}},
	} {
		f.Add(encodeMessages(call, message))
	}
}

// FuzzHandleFrame passes data to a leader as a whole frame and as the body of a valid one. The node
// must neither panic nor stop, and must still answer a client.
func FuzzHandleFrame(f *testing.F) {
	addSeedFrames(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		c := startLockstepCluster(t, protocol.NewSettings())
		c.engines[0].distributeMessages(2, c.engines[0].links.GetPeerState(2), data)
		c.runSteps(30)
		c.engines[0].HandleFrame(3, data)
		responseCount := 0
		c.engines[0].Submit(&protocol.Request{Kind: protocol.RequestBegin}, func(protocol.Response) { responseCount++ })
		c.runSteps(3)
		for _, e := range c.engines {
			e.Close()
		}
		if responseCount != 1 {
			t.Errorf("a request received %d responses, expected 1", responseCount)
		}
	})
}
