package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

func newServingReplica(t *testing.T) *testReplica {
	r := newTestReplica(t, nil)
	r.store.checkpointed = counterRecords{}
	r.BecomeLeader(1)
	r.runFor(100 * time.Millisecond)
	return r
}

// runFor lets duration pass while entries commit, and then sends what waited for the last one.
func (r *testReplica) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		r.node.AdvanceClock(time.Millisecond)
		r.commitProposals()
	}
	r.leader.Advance()
}

func (r *testReplica) newCall(operation protocol.Operation) *protocol.Call {
	var w wire.Writer
	protocol.PutOperation(&w, &operation)
	deadline := r.node.Clock.GetNow().Add(3 * time.Second)
	return &protocol.Call{Activity: protocol.ActivityID{Transaction: testID, Path: firstChild}, Flags: protocol.CallOperation | protocol.CallPrepare,
		Age: r.node.Clock.Tick(), Quiesce: deadline, Release: deadline, TimeoutAt: deadline, Arguments: w.Data}
}

// newFreshRead returns a read of the record that prepareWrite writes.
func (r *testReplica) newFreshRead(margin time.Duration) *protocol.Call {
	call := r.newCall(protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "x"}})
	call.Activity.Transaction, call.Age = ident.TransactionID{Sequence: 1}, call.Age.Add(margin)
	call.Flags = protocol.CallOperation | protocol.CallSnapshot | protocol.CallFresh
	return call
}

func (r *testReplica) callDirectly(call *protocol.Call) {
	if !r.leader.TryDirectCall(r.node.Self, call) {
		r.test.Fatalf("setup: call %s is not direct", call.Activity)
	}
}

// requireReplies returns the replies since its last call, which must have the expected statuses.
func (r *testReplica) requireReplies(expected ...protocol.ReplyStatus) (replies []protocol.Reply) {
	r.test.Helper()
	var actual []protocol.ReplyStatus
	for reader := (&wire.Reader{Data: r.node.TakeLoopback()}); reader.HasMore(); {
		if _, kind, fields := link.GetMessage(reader); kind == protocol.MessageReply {
			var reply protocol.Reply
			reply.Decode(&wire.Reader{Data: fields})
			replies, actual = append(replies, reply), append(actual, reply.Status)
		}
	}
	if !slices.Equal(actual, expected) {
		r.test.Fatalf("the replies have the statuses %v, expected %v", actual, expected)
	}
	return replies
}

func TestDirectReplyBeforeReplication(t *testing.T) {
	r := newServingReplica(t)
	r.callDirectly(r.newCall(newIncrement(0, 1)))
	r.leader.Advance()
	r.requireReplies()
	r.runFor(time.Millisecond)
	r.requireReplies(protocol.ReplySucceeded)
}

func TestDirectCallSkipsFence(t *testing.T) {
	for name, fenceCall := range map[string]func(*testReplica, *protocol.Call){
		"quiesce time": func(r *testReplica, call *protocol.Call) { call.Quiesce = r.node.Clock.GetNow() },
		"revocation": func(r *testReplica, _ *protocol.Call) {
			r.node.Revocations.RevokeTerms(testID.Coordinator, testID.Term+1)
		},
		"lease": func(r *testReplica, _ *protocol.Call) { r.node.Clock.Merge(r.lease) },
	} {
		r := newServingReplica(t)
		call := r.newCall(newIncrement(0, 1))
		fenceCall(r, call)
		if r.leader.TryDirectCall(r.node.Self, call) {
			t.Errorf("the leader executed a call that is fenced by its %s", name)
		}
	}
}

func TestDirectReplyOutlivesLocks(t *testing.T) {
	r := newServingReplica(t)
	other := r.newCall(newIncrement(0, 1))
	other.Activity.Transaction.Sequence++
	for _, call := range []*protocol.Call{r.newCall(newIncrement(0, 1)), other, r.newCall(newIncrement(1, 1))} {
		r.callDirectly(call)
	}
	r.leader.endTransaction(r.leader.findTransaction(testID), txerror.Expired)
	r.runFor(time.Millisecond)
	r.requireReplies(protocol.ReplyAborted, protocol.ReplyAborted, protocol.ReplySucceeded)
}

func TestEndOfTermAbortsDirectCalls(t *testing.T) {
	r := newServingReplica(t)
	r.callDirectly(r.newCall(newIncrement(0, 1)))
	r.callDirectly(r.newFreshRead(0))
	r.StepDown()
	r.requireReplies(protocol.ReplyAborted, protocol.ReplyAborted)
}

func TestDirectReadSkipsReadIndex(t *testing.T) {
	r := newServingReplica(t)
	r.callDirectly(r.newFreshRead(0))
	r.leader.Advance()
	r.requireReplies()
	r.runFor(time.Millisecond)
	r.requireReplies(protocol.ReplySucceeded)
}

func TestDirectReadOmitsWriters(t *testing.T) {
	r := newServingReplica(t)
	r.callDirectly(r.newFreshRead(0))
	r.prepareWrite()
	r.runFor(time.Millisecond)
	reply := r.requireReplies(protocol.ReplySucceeded)[0]
	if writers := slices.Collect(reply.Writers.Iterate()); !slices.Equal(writers, []ident.GroupID{testID.Coordinator}) {
		t.Errorf("the reply names the coordinators %v, expected %d", writers, testID.Coordinator)
	}
}

func TestDirectReadsStartInTimestampOrder(t *testing.T) {
	r := newServingReplica(t)
	margins := []time.Duration{45, 5, 35, 15, 55, 25}
	for _, margin := range margins {
		call := r.newFreshRead(margin * time.Millisecond)
		call.Activity.Transaction.Sequence = uint64(margin)
		r.callDirectly(call)
	}
	for _, expected := range slices.Sorted(slices.Values(margins)) {
		r.runFor(10 * time.Millisecond)
		if actual := r.requireReplies(protocol.ReplySucceeded)[0].Activity.Transaction.Sequence; actual != uint64(expected) {
			t.Errorf("the read with a margin of %d ms replied, expected that of %d ms", actual, expected)
		}
	}
}

func TestDirectReadSkipsFenceAfterWait(t *testing.T) {
	for _, endsLease := range []bool{false, true} {
		r := newServingReplica(t)
		r.prepareWrite()
		call := r.newFreshRead(0)
		if !endsLease {
			call.Quiesce = call.Age.Add(10 * time.Millisecond)
			call.TimeoutAt = call.Quiesce
		}
		r.callDirectly(call)
		r.runFor(time.Millisecond)
		r.node.Clock.Merge(min(call.Quiesce, r.lease))
		r.deliverCommit()
		r.requireReplies(protocol.ReplyAborted)
	}
}

func TestDirectReadExpiresWithoutOutcomeOfWriter(t *testing.T) {
	r := newServingReplica(t)
	r.prepareWrite()
	r.callDirectly(r.newFreshRead(0))
	r.runFor(3*time.Second + 2*inspectionInterval)
	r.requireReplies(protocol.ReplyAborted)
	r.deliverCommit()
	r.requireReplies()
}
