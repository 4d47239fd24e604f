package activity_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// slotComparison sends the same messages to a leader that grants slots and to one that hosts every call.
type slotComparison struct {
	*testing.T
	random          *rand.Rand
	slotted, hosted *calleeFixture
	coordinators    []ident.GroupID
	// open has the transactions without an outcome, and callCounts the number of calls of each.
	open         []ident.TransactionID
	callCounts   map[ident.TransactionID]uint32
	lastSequence uint64
}

func (c *slotComparison) runStep(action func(f *calleeFixture)) {
	c.Helper()
	for _, f := range []*calleeFixture{c.slotted, c.hosted} {
		action(f)
		f.runtime.FinishStep()
		f.finishStep(c.T)
		f.node.TakeFrames()
	}
	for id, expected := range c.hosted.replies {
		actual, exists := c.slotted.replies[id]
		if id.Transaction.Coordinator == 0 && !exists {
			continue
		}
		// The two bound a writer's commit timestamp differently, so a snapshot read may wait longer at either.
		if id.Transaction.Coordinator == 0 && actual.BusyTime != expected.BusyTime {
			expected.BusyTime, expected.Writers = actual.BusyTime, nil
		}
		// A read beside slots may name further coordinators.
		expected.Writers.AddAll(actual.Writers)
		if slices.Equal(slices.Collect(actual.Writers.Iterate()), slices.Collect(expected.Writers.Iterate())) {
			expected.Writers = actual.Writers
		}
		if !reflect.DeepEqual(actual, expected) {
			c.Fatalf("the leader with slots replied %+v, expected %+v", actual, expected)
		}
		delete(c.slotted.replies, id)
		delete(c.hosted.replies, id)
	}
}

func (c *slotComparison) getNow() clock.Timestamp {
	return clock.Timestamp(c.slotted.node.Source.Elapsed)
}

// putOperation mostly adds to three counters within wide bounds, so that slots and holders share records.
func (c *slotComparison) putOperation(w *wire.Writer) {
	random := c.random
	operation := protocol.Operation{Kind: protocol.OperationAdd, NoWait: true, Key: protocol.Key{Name: fmt.Sprint(random.IntN(3))},
		Value: protocol.Value{Kind: protocol.ValueCounter, Counter: 20}, Delta: random.Int64N(9) - 4, Ceiling: 40}
	switch choice := random.IntN(16); {
	case choice < 4:
		operation.Floor, operation.Ceiling = random.Int64N(20), 20+random.Int64N(20)
	case choice < 6:
		operation.Kind = protocol.OperationKind(1 + random.IntN(5))
	case choice < 9:
		values := []protocol.Value{{}, {Kind: protocol.ValueBytes, Bytes: fmt.Append(nil, random.Uint32())}}
		operation.Kind, operation.Value = protocol.OperationKind(1+random.IntN(5)), values[random.IntN(2)]
		operation.Key.Name = fmt.Sprint(3 + random.IntN(4))
	}
	operation.IsRequired = random.IntN(8) == 0
	protocol.PutOperation(w, &operation)
}

func (c *slotComparison) sendCall(call protocol.Call) {
	deadline := c.getNow().Add(3 * time.Second)
	call.Shard, call.Quiesce, call.Release, call.TimeoutAt = environmenttest.Shard, deadline, deadline.Add(time.Hour), deadline
	c.runStep(func(f *calleeFixture) {
		call.Flags |= f.extraFlags
		f.runtime.HandleCall(f.node.Self, f.replica.GetLeader(), &call)
	})
}

func (c *slotComparison) sendWrite() {
	if len(c.open) == 0 || c.random.IntN(4) > 0 {
		c.lastSequence += 1 + c.random.Uint64N(32)
		c.open = append(c.open, ident.TransactionID{Coordinator: c.coordinators[c.random.IntN(len(c.coordinators))], Term: 1, Sequence: c.lastSequence})
	}
	id, w := c.open[len(c.open)-1], &wire.Writer{}
	call := protocol.Call{Activity: protocol.ActivityID{Transaction: id, Path: ident.Path([]byte{byte(c.callCounts[id])})},
		Flags: protocol.CallOperation | protocol.CallPrepare, Age: clock.Timestamp(id.Sequence)}
	c.putOperation(w)
	for c.random.IntN(4) == 0 {
		call.Flags = protocol.CallSequence | protocol.CallPrepare
		c.putOperation(w)
	}
	if c.random.IntN(3) == 0 {
		// The call gets an activity, whose locks may be demoted.
		call.Flags |= protocol.CallContextTimeout
	}
	if c.callCounts[id] > 0 {
		call.Facts = []nesting.Fact{{Status: nesting.Settled, Last: c.callCounts[id] - 1}}
	}
	c.callCounts[id]++
	call.Arguments = w.Data
	c.sendCall(call)
}

func (c *slotComparison) sendRead() {
	var w wire.Writer
	protocol.PutOperation(&w, &protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: fmt.Sprint(c.random.IntN(7))}})
	c.lastSequence++
	c.sendCall(protocol.Call{Activity: protocol.ActivityID{Transaction: ident.TransactionID{Sequence: c.lastSequence}, Path: "\x00"},
		Flags: protocol.CallOperation | protocol.CallSnapshot | protocol.CallFresh, Arguments: w.Data,
		Age: c.getNow().Add(-time.Duration(c.random.IntN(6))*time.Millisecond - time.Millisecond/2)})
}

func (c *slotComparison) sendOutcomes(outcomes protocol.Outcomes) {
	c.runStep(func(f *calleeFixture) { f.replica.GetLeader().HandleOutcomes(f.node.Self, &outcomes) })
}

func (c *slotComparison) endTransaction() {
	index := c.random.IntN(len(c.open))
	id := c.open[index]
	c.open = slices.Delete(c.open, index, index+1)
	outcomes := protocol.Outcomes{Pair: protocol.Pair{Coordinator: id.Coordinator}, Term: 1, Closed: c.getNow(),
		Commits: []protocol.Commit{{Term: 1, Sequence: id.Sequence, Timestamp: c.getNow()}}}
	switch c.random.IntN(8) {
	case 0, 1:
		outcomes.Closed, outcomes.Commits, outcomes.Releases = 0, nil, []uint64{id.Sequence}
	case 2:
		outcomes.Commits[0].Failures = []nesting.Fact{nesting.NewFact(nesting.Undone, "\x00")}
	case 3:
		outcomes.Commits[0].Replacement = &protocol.Replacement{Key: protocol.Key{Name: "3"}, Value: []byte("replaced"), IsOnlyWrite: true}
	}
	c.sendOutcomes(outcomes)
}

// changeLeader begins a new term, in half of the cases from a checkpoint.
func (c *slotComparison) changeLeader(term uint64) {
	for _, coordinator := range c.coordinators {
		c.sendOutcomes(protocol.Outcomes{Pair: protocol.Pair{Coordinator: coordinator}, Closed: c.getNow()})
	}
	if len(c.slotted.replies)+len(c.hosted.replies) > 0 {
		c.Fatalf("only the leader with slots replied %+v, and only the other %+v", c.slotted.replies, c.hosted.replies)
	}
	isRestart := c.random.IntN(2) == 0
	c.runStep(func(f *calleeFixture) {
		f.replica.StepDown()
		if isRestart {
			state, changes := f.replica.BeginCheckpoint()
			f.disk.GetStore().Commit(storage.Batch{DeferredWrites: changes})
			f.disk.CompleteStore()
			if err := f.replica.Restore(bytes.Join(state, nil), storeRecords{f.disk.GetStore()}); err != nil {
				c.Fatal(err)
			}
		}
		f.replica.BecomeLeader(term)
	})
	for range 20 {
		c.runStep(func(f *calleeFixture) { f.node.AdvanceClock(50 * time.Millisecond) })
	}
}

// With 70 sites, the first and the third coordinator share a bit of lock.Record.SlotOrigins.
func TestSlotsReplyLikeLockTable(t *testing.T) {
	for _, siteCount := range []int{6, 70} {
		c := &slotComparison{T: t, random: rand.New(rand.NewPCG(uint64(siteCount), 1)), callCounts: map[ident.TransactionID]uint32{},
			slotted: newCalleeFixture(t, siteCount, 0), hosted: newCalleeFixture(t, siteCount, protocol.CallSampled)}
		for _, group := range c.slotted.node.Topology.Groups {
			if group.Role == topology.RoleCoordinator {
				c.coordinators = append(c.coordinators, group.ID)
				c.sendOutcomes(protocol.Outcomes{Pair: protocol.Pair{Coordinator: group.ID}})
			}
		}
		c.coordinators = []ident.GroupID{c.coordinators[0], c.coordinators[2], c.coordinators[64%siteCount]}
		slottedCount := 0
		for step := range uint64(10_001) {
			switch choice := c.random.IntN(16); {
			case step%100 == 0:
				c.changeLeader(2 + step)
			case choice < len(c.open):
				c.endTransaction()
			case choice < 12:
				c.sendWrite()
			default:
				c.sendRead()
			}
			c.slotted.replica.GetLeader().VisitSlots(func(_ ident.GroupID, _ uint32, count int, _ clock.Timestamp) { slottedCount += count })
		}
		if slottedCount < 5000 {
			t.Errorf("the steps ended with %d slotted transactions in total, expected at least 5000", slottedCount)
		}
	}
}
