package shard

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

func getTestID(sequence uint64) ident.TransactionID {
	return ident.TransactionID{Coordinator: testID.Coordinator, Term: testID.Term, Sequence: sequence}
}

func (r *testReplica) trySlot(sequence uint64, operation protocol.Operation) (isGranted bool) {
	call := r.newCall(operation)
	call.Activity.Transaction.Sequence = sequence
	return r.leader.trySlotCall(r.node.Self, call)
}

// grantSlot also lets the call reply.
func (r *testReplica) grantSlot(sequence uint64, operation protocol.Operation) {
	r.test.Helper()
	if !r.trySlot(sequence, operation) {
		r.test.Fatalf("setup: %+v got no slot", operation)
	}
	r.runFor(time.Millisecond)
	r.requireReplies(protocol.ReplySucceeded)
}

func (r *testReplica) newCounterRead() *protocol.Call {
	call := r.newFreshRead(0)
	call.Arguments = r.newCall(protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(0)}).Arguments
	return call
}

func (r *testReplica) deliverOutcomes(outcomes protocol.Outcomes) {
	outcomes.Coordinator, outcomes.Term = testID.Coordinator, testID.Term
	r.leader.HandleOutcomes(r.node.Self, &outcomes)
}

func (r *testReplica) requireCommittedDelta(expected int64) {
	r.test.Helper()
	r.runFor(time.Millisecond)
	if actual, err := r.GetCommitted(getCounterKey(0)); err != nil || actual.Counter != initialCounter+expected {
		r.test.Errorf("the counter has changed by %d with error %v, expected %d", actual.Counter-initialCounter, err, expected)
	}
}

// newBoundedAdd returns an Add whose result must be within distance of initialCounter.
func newBoundedAdd(delta, distance int64) protocol.Operation {
	operation := newIncrement(0, delta)
	operation.Floor, operation.Ceiling = initialCounter-distance, initialCounter+distance
	return operation
}

func TestSlotIgnoresBoundOfSlot(t *testing.T) {
	for _, sign := range []int64{-1, 1} {
		r := newServingReplica(t)
		r.grantSlot(1, newBoundedAdd(sign, 2))
		r.grantSlot(2, newBoundedAdd(sign, 9))
		if r.trySlot(3, newBoundedAdd(sign, 9)) {
			t.Errorf("a third Add of %d passed the bound of the first", sign)
		}
	}
}

func TestSlotIgnoresBoundOfHolder(t *testing.T) {
	for _, sign := range []int64{-1, 1} {
		r := newServingReplica(t)
		r.admitCall(testID).Try(&lock.Access{Operation: newBoundedAdd(sign, 2)}, 0)
		r.grantSlot(2, newBoundedAdd(sign, 9))
		if r.trySlot(3, newBoundedAdd(sign, 9)) {
			t.Errorf("a third Add of %d passed the bound of the first", sign)
		}
	}
}

func TestDemotionDropsBound(t *testing.T) {
	r := newServingReplica(t)
	call := r.admitCall(testID)
	call.Try(&lock.Access{Path: firstChild, Operation: newBoundedAdd(-1, 1)}, 0)
	if !call.TryDirectReply(r.node.Self, firstChild, true, nil, 0) {
		t.Fatal("setup: the lock was not demoted")
	}
	if r.trySlot(2, newBoundedAdd(-1, 9)) {
		t.Error("a second Add passed the bound of the first")
	}
}

func TestDemotionRepeatsLoggedLock(t *testing.T) {
	r := newServingReplica(t)
	call := r.admitCall(testID)
	call.Try(&lock.Access{Path: firstChild, Operation: newIncrement(0, 1)}, 0)
	call.Prepare()
	r.leader.logTransaction(call.transaction)
	call.TryDirectReply(r.node.Self, firstChild, true, nil, 0)
	r.commitAfterFailover()
}

func TestLockTableIgnoresSlot(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newBoundedAdd(-1, 1))
	if r.admitCall(getTestID(2)).Try(&lock.Access{Operation: newBoundedAdd(-1, 1)}, 0) {
		t.Error("an Add has a result that depends on the outcome of a slot")
	}
}

func TestDirectLockIgnoresSlot(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(2, newBoundedAdd(-1, 1))
	if r.leader.TryDirectCall(r.node.Self, r.newCall(newBoundedAdd(-1, 1))) {
		t.Error("an Add has a result that depends on the outcome of a slot")
	}
}

func TestSnapshotSkipsSlot(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	r.callDirectly(r.newCounterRead())
	r.runFor(time.Millisecond)
	r.requireReplies()
	r.deliverOutcomes(protocol.Outcomes{Releases: []uint64{1}})
	r.requireReplies(protocol.ReplySucceeded)
}

func TestScanSkipsSlot(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	pin, _ := r.leader.BeginPin(protocol.ViewID{Timestamp: r.node.Clock.Tick()}, "", 0, time.Second, nil)
	if undecided, _ := pin.sweepCache(math.MaxInt); undecided == nil {
		t.Error("the scan passed a slot that may commit below its timestamp")
	}
}

func TestFreshReadOmitsSlot(t *testing.T) {
	r := newServingReplica(t)
	r.callDirectly(r.newCounterRead())
	r.trySlot(1, newIncrement(0, 1))
	r.runFor(time.Millisecond)
	reply := r.requireReplies(protocol.ReplySucceeded, protocol.ReplySucceeded)[1]
	if writers := slices.Collect(reply.Writers.Iterate()); !slices.Equal(writers, []ident.GroupID{testID.Coordinator}) {
		t.Errorf("the reply names the coordinators %v, expected %d", writers, testID.Coordinator)
	}
}

func TestLaterVoteHidesPromotedSlot(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	read := r.newCounterRead()
	r.grantSlot(2, newIncrement(0, 1))
	r.leader.findTransaction(getTestID(2))
	r.leader.findTransaction(getTestID(1))
	r.callDirectly(read)
	r.runFor(time.Millisecond)
	r.requireReplies()
}

// commitAfterFailover requires that a successor installs the increment of testID once.
func (r *testReplica) commitAfterFailover() {
	r.test.Helper()
	r.runFor(time.Millisecond)
	r.StepDown()
	r.BecomeLeader(2)
	r.deliverCommit()
	r.requireCommittedDelta(1)
}

func TestSlotLogDropsOpenSlot(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(2, newIncrement(1, 1))
	r.grantSlot(1, newIncrement(0, 1))
	length := r.slotLog.GetLength()
	r.deliverOutcomes(protocol.Outcomes{Releases: []uint64{2}})
	r.leader.trimSlotLog()
	r.runFor(time.Millisecond)
	if r.slotLog.GetLength() >= length {
		t.Errorf("the slot log has %d bytes after the end of its first slot, expected less than %d", r.slotLog.GetLength(), length)
	}
	r.commitAfterFailover()
}

func TestCheckpointOmitsSlot(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	restarted := newTestReplica(t, joinState(r.BeginCheckpoint()))
	restarted.store.checkpointed = counterRecords{}
	restarted.BecomeLeader(2)
	restarted.commitAfterFailover()
}

func TestPromotedSlotIsRestoredTwice(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	r.leader.findTransaction(testID)
	r.commitAfterFailover()
}

func TestFollowerKeepsSlotOfEarlierLeader(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	follower := newTestReplica(t, joinState(r.BeginCheckpoint()))
	r.StepDown()
	r.BecomeLeader(2)
	r.deliverCommit()
	for _, entry := range r.commitProposals() {
		if err := follower.Apply(2, entry); err != nil {
			t.Fatal(err)
		}
	}
	follower.BecomeLeader(3)
	follower.deliverCommit()
	follower.requireCommittedDelta(1)
}

// The open entry fills at each byte of the commit in turn, and the leader fails after that entry.
func TestEntrySeparatesWriteFromEndOfSlot(t *testing.T) {
	const receiptBytes = 10
	for freeBytes := range receiptBytes + 16 {
		r := newServingReplica(t)
		r.grantSlot(1, newIncrement(0, 1))
		w := r.leader.batcher.BeginRecord(recordWrite)
		w.PutString("\x00x")
		w.PutBytes(make([]byte, 1<<20-freeBytes-len(w.Data)))
		r.deliverCommit()
		r.leader.proposeLease(r.leader.proposedLease)
		r.leader.batcher.Flush()
		if err := r.Apply(1, r.node.Proposals[0]); err != nil || len(r.node.Proposals) != 2 {
			t.Fatalf("setup: the leader proposed %d entries, expected 2, and the first has the error %v", len(r.node.Proposals), err)
		}
		r.node.Proposals = nil
		r.StepDown()
		r.BecomeLeader(2)
		r.commitAfterFailover()
	}
}

// The commits alone have more than 3 MiB of writes, and the open entry is nearly full.
func TestSlotCommitsOverflowEntry(t *testing.T) {
	const transactionCount, addCount = 900, 4
	r := newServingReplica(t)
	newAdd := func(index int) protocol.Operation {
		operation := newIncrement(index, 1)
		operation.Key.Name += strings.Repeat("-", 1000)
		return operation
	}
	var outcomes protocol.Outcomes
	for index := range transactionCount * addCount {
		if !r.trySlot(uint64(1+index/addCount), newAdd(index)) {
			t.Fatalf("setup: Add %d got no slot", index)
		}
	}
	r.runFor(time.Millisecond)
	for sequence := range uint64(transactionCount) {
		outcomes.Commits = append(outcomes.Commits, protocol.Commit{Term: testID.Term, Sequence: 1 + sequence, Timestamp: r.node.Clock.Tick()})
	}
	large := lock.Record{Key: protocol.Key{Name: "x"}, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, 900<<10)}}
	r.leader.logWrite(r.leader.batcher.BeginRecords(), &large)
	r.deliverOutcomes(outcomes)
	for _, entry := range r.commitProposals() {
		if len(entry) > replication.MaxRecordBytes {
			t.Errorf("an entry has %d bytes, expected at most %d", len(entry), replication.MaxRecordBytes)
		}
	}
	for index := range transactionCount * addCount {
		if actual, err := r.GetCommitted(newAdd(index).Key); err != nil || actual.Counter != initialCounter+1 {
			t.Fatalf("counter %d has changed by %d with error %v, expected 1", index, actual.Counter-initialCounter, err)
		}
	}
}

func TestSlotCommitIgnoresFailure(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	r.deliverOutcomes(protocol.Outcomes{Commits: []protocol.Commit{{Term: testID.Term, Sequence: 1,
		Failures: []nesting.Fact{nesting.NewFact(nesting.Undone, firstChild)}}}})
	r.requireCommittedDelta(0)
}

func TestSlotReplyOutlivesLocks(t *testing.T) {
	r := newServingReplica(t)
	r.trySlot(2, newIncrement(0, 1))
	r.trySlot(1, newIncrement(0, 1))
	r.trySlot(1, newIncrement(1, 1))
	r.deliverOutcomes(protocol.Outcomes{Releases: []uint64{1}})
	r.runFor(time.Millisecond)
	r.requireReplies(protocol.ReplyAborted, protocol.ReplyAborted, protocol.ReplySucceeded)
}

func TestSlotOutlivesReleaseTime(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(0)})
	for range (3*time.Second + inspectionInterval) / time.Millisecond {
		r.runFor(time.Millisecond)
		r.node.Timers.Advance(r.node.Clock.GetNow(), math.MaxInt)
	}
	if r.leader.loadRecord(getCounterKey(0)).IsLocked() {
		t.Error("the read lock remains after its release time")
	}
}

// The second coordinator has closed a recent timestamp, and then stays silent.
func TestReadOfHotRecordWaitsOnlyBrieflyForCoordinatorWithoutWriter(t *testing.T) {
	r := newServingReplica(t)
	for sequence := range uint64(minHotSlotCount) {
		r.grantSlot(sequence+1, newIncrement(0, 1))
	}
	r.leader.HandleOutcomes(r.node.Self, &protocol.Outcomes{Pair: protocol.Pair{Coordinator: testID.Coordinator + 2}, Closed: r.node.Clock.Tick()})
	r.callDirectly(r.newCounterRead())
	r.deliverCommit()
	r.runFor(closedDelay / 2)
	r.requireReplies()
	r.runFor(closedDelay / 2)
	if actual := protocol.DecodeOperationResult(r.requireReplies(protocol.ReplySucceeded)[0].Result); actual.Counter != initialCounter {
		t.Errorf("the read returns %d, expected %d", actual.Counter, initialCounter)
	}
}

// The calls fill several runs and then the queue, and one message commits more than a run of ends can hold.
func TestBurstAboveLimitsOfSlotsSurvivesFailover(t *testing.T) {
	r, outcomes := newServingReplica(t), protocol.Outcomes{}
	for sequence := range uint64(maxQueuedSlots + 100) {
		call := r.newCall(newIncrement(0, 1))
		call.Activity.Transaction.Sequence = sequence + 1
		r.callDirectly(call)
		outcomes.Commits = append(outcomes.Commits, protocol.Commit{Term: testID.Term, Sequence: sequence + 1})
	}
	r.deliverOutcomes(protocol.Outcomes{Commits: outcomes.Commits[:3*maxUnloggedEnds]})
	r.requireCommittedDelta(3 * maxUnloggedEnds)
	r.StepDown()
	r.BecomeLeader(2)
	for r.RestoreLocks() {
	}
	r.deliverOutcomes(outcomes)
	for r.leader.Advance() {
	}
	r.requireCommittedDelta(int64(len(outcomes.Commits)))
}

func TestLongSlotKeepsFewEndedSlots(t *testing.T) {
	r := newServingReplica(t)
	r.grantSlot(1, newIncrement(0, 1))
	for sequence := range uint64(4 * minSparseSlots) {
		r.grantSlot(sequence+2, newIncrement(1, 1))
		r.deliverOutcomes(protocol.Outcomes{Releases: []uint64{sequence + 2}})
	}
	if actual := r.leader.getOrigin(testID.Coordinator).slots.slots.GetLength(); actual > 0 {
		t.Errorf("the queue has %d slots, expected none", actual)
	}
	r.commitAfterFailover()
}

func TestSlotQueueFindsNoRecordAcrossTwoReferences(t *testing.T) {
	var q slotQueue
	for _, reference := range []uint32{7 << 24, 0, 7 << 24, 7, 7} {
		q.pushSlot(slot{}, reference)
	}
	if actual := []int{q.findRecord(7, 0), q.findRecord(7, 4), q.findRecord(7, 5)}; !slices.Equal(actual, []int{3, 4, -1}) {
		t.Errorf("the searches return %v, expected 3, 4 and -1", actual)
	}
}

// The numbers of the slots wrap, and a stale bucket then names another transaction's slot.
func TestSlotQueueFindsExactlyItsOpenTransactions(t *testing.T) {
	const openCount = 50
	var q slotQueue
	getSequence := func(number uint64) uint64 { return number*1024 + number/70_000 + number%3 }
	for number := range uint64(300_000) {
		q.pushSlot(slot{sequence: getSequence(number)}, 1)
		if number < openCount {
			continue
		}
		oldest := getSequence(number - openCount)
		indexes := q.findSlots(0, oldest, &slotIndexes{})
		if !slices.Equal(indexes, []uint16{0}) || q.hasTransaction(0, 1024) && oldest != 1024 {
			t.Fatalf("transaction %d has the slots %v, expected the first, or an ended one has a slot", oldest, indexes)
		}
		q.endSlots(indexes)
	}
}
