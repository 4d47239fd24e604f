package activity_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// calleeFixture is a shard's leader and its runtime, with the replies that they have sent.
type calleeFixture struct {
	node    *environmenttest.Node
	disk    *memdisk.Disk
	replica *shard.Replica
	runtime *activity.Runtime
	// extraFlags are added to each call.
	extraFlags protocol.CallFlags
	replies    map[protocol.ActivityID]protocol.Reply
}

func newCalleeFixture(t *testing.T, siteCount int, extraFlags protocol.CallFlags) *calleeFixture {
	node := environmenttest.NewClusterNode(environmenttest.NewNumberedTopology(t, siteCount), 1, 1)
	f := &calleeFixture{node: node, disk: memdisk.New(), replica: shard.NewReplica(&node.Environment, environmenttest.Shard), extraFlags: extraFlags,
		runtime: activity.NewRuntime(activity.Config{Environment: &node.Environment, Mutex: &sync.Mutex{}}),
		replies: map[protocol.ActivityID]protocol.Reply{}}
	if err := f.replica.Restore(nil, storeRecords{f.disk.GetStore()}); err != nil {
		t.Fatal(err)
	}
	f.replica.BecomeLeader(1)
	f.finishStep(t)
	return f
}

// finishStep lets a millisecond pass, commits every entry and collects the replies.
func (f *calleeFixture) finishStep(t *testing.T) {
	f.node.AdvanceClock(time.Millisecond)
	for range 8 {
		f.disk.CompleteReads()
		f.replica.GetLeader().Advance()
		f.runtime.FinishStep()
		f.replica.GetLeader().GetBatcher().Flush()
		for _, entry := range f.node.Proposals {
			if err := f.replica.Apply(1, entry); err != nil {
				t.Fatal(err)
			}
		}
		f.node.Proposals = nil
	}
	for frame := (&wire.Reader{Data: f.node.TakeLoopback()}); frame.HasMore(); {
		if _, kind, fields := link.GetMessage(frame); kind == protocol.MessageReply {
			var reply protocol.Reply
			reply.Decode(&wire.Reader{Data: append([]byte{}, fields...)})
			f.replies[reply.Activity] = reply
		}
	}
}

func drawOperation(random *rand.Rand) (arguments []byte) {
	values := []protocol.Value{{}, {Kind: protocol.ValueBytes, Bytes: []byte("text")}, {Kind: protocol.ValueCounter, Counter: 3}, {Kind: protocol.ValueCounter, Counter: 5}}
	var w wire.Writer
	protocol.PutOperation(&w, &protocol.Operation{Kind: protocol.OperationKind(random.IntN(6)), NoWait: random.IntN(2) == 0,
		Key: protocol.Key{Name: fmt.Sprint(random.IntN(6))}, Value: values[random.IntN(len(values))], Delta: random.Int64N(9) - 4, Ceiling: 8})
	return w.Data
}

// CallSampled has no effect without a tracer, except that the call gets an activity.
func TestDirectCallsReplyLikeActivities(t *testing.T) {
	const openCount = 3
	random := rand.New(rand.NewPCG(1, 1))
	direct, hosted := newCalleeFixture(t, 3, 0), newCalleeFixture(t, 3, protocol.CallSampled)
	callCounts, oldest := map[uint64]uint32{}, uint64(1)
	for step := range 2000 {
		now := clock.Timestamp(direct.node.Source.Elapsed)
		deadline, sequence := now.Add(3*time.Second), oldest+random.Uint64N(openCount)
		call := protocol.Call{Shard: environmenttest.Shard, Flags: protocol.CallOperation | protocol.CallPrepare, Age: now,
			Quiesce: deadline, Release: deadline, TimeoutAt: deadline, Arguments: drawOperation(random)}
		call.Activity.Transaction = ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 1, Sequence: sequence}
		call.Activity.Path = ident.Path([]byte{byte(callCounts[sequence])})
		switch choice := random.IntN(6); {
		case choice < 2:
			call.Activity.Transaction = ident.TransactionID{Sequence: uint64(step + 1)}
			call.Flags = protocol.CallOperation | protocol.CallSnapshot | protocol.CallFresh*protocol.CallFlags(choice)
		case choice == 2:
			call.Flags = protocol.CallOperation
		case callCounts[sequence] > 0:
			call.Facts = []nesting.Fact{{Status: nesting.Settled, Last: callCounts[sequence] - 1}}
		}
		callCounts[sequence]++
		outcomes := protocol.Outcomes{Pair: protocol.Pair{Coordinator: environmenttest.Coordinator}, Term: 1}
		switch random.IntN(8) {
		case 0, 1:
			outcomes.Closed, outcomes.Commits = now, []protocol.Commit{{Term: 1, Sequence: oldest, Timestamp: now}}
			oldest++
		case 2:
			outcomes.Releases = []uint64{oldest}
			oldest++
		}
		for _, f := range []*calleeFixture{direct, hosted} {
			clear(f.replies)
			call.Flags |= f.extraFlags
			f.runtime.HandleCall(f.node.Self, f.replica.GetLeader(), &call)
			f.finishStep(t)
			f.replica.GetLeader().HandleOutcomes(f.node.Self, &outcomes)
			f.runtime.FinishStep()
			f.finishStep(t)
		}
		if !reflect.DeepEqual(direct.replies, hosted.replies) {
			t.Fatalf("step %d: the direct path replied %+v, and the activities %+v", step, direct.replies, hosted.replies)
		}
	}
}

func TestHandoverRefusesOperationThatHasNotRun(t *testing.T) {
	f := newCalleeFixture(t, 3, 0)
	deadline := clock.Timestamp(f.node.Source.Elapsed).Add(3 * time.Second)
	var w wire.Writer
	protocol.PutOperation(&w, &protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: "x"}})
	call := protocol.Call{Shard: environmenttest.Shard, Flags: protocol.CallOperation | protocol.CallSampled,
		Quiesce: deadline, Release: deadline, TimeoutAt: deadline, Arguments: w.Data}
	call.Activity = protocol.ActivityID{Transaction: ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 1, Sequence: 1}, Path: "\x00"}
	f.runtime.AdmitOperation(f.node.Self, f.replica.GetLeader(), &call)
	f.replica.PrepareHandover()
	f.finishStep(t)
	if reply := f.replies[call.Activity]; reply.Status != protocol.ReplyRefused {
		t.Errorf("the reply is %+v, expected a refusal", reply)
	}
}

// storeRecords implements consensus.Records.
type storeRecords struct{ *memdisk.Store }

func (storeRecords) ReportGarbage(int) {}
