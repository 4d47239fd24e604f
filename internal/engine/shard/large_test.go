package shard

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	testBudget, largeCount = 8, 100
	// initialCounter is the value of each of counterRecords.
	initialCounter = 1<<26 - 1
	// firstChild owns the locks of a largeFixture.
	firstChild ident.Path = "\x00"
)

// countingRecords counts the reads of counterRecords.
type countingRecords struct {
	counterRecords
	readCount int
}

func (r *countingRecords) Get(key []byte) ([]byte, error) {
	r.readCount++
	return r.counterRecords.Get(key)
}

// testResident records its callbacks.
type testResident struct {
	Resident
	ActivityRegistration
	isDurable bool
	cause     *txerror.Error
}

func (*testResident) Start()                       {}
func (*testResident) Refuse()                      {}
func (r *testResident) HandleHandover()            { r.MakeRemote() }
func (r *testResident) HandleDurable()             { r.isDurable = true }
func (r *testResident) Evict(cause *txerror.Error) { r.cause = cause }

// largeFixture is a leader with a small budget, at which testID has added 1 to each of largeCount counters.
type largeFixture struct {
	*testReplica
	records  countingRecords
	resident *testResident
	// commit is the decision of testID, from the first call of sendCommit.
	commit protocol.Commit
}

func getCounterKey(index int) protocol.Key { return protocol.Key{Name: fmt.Sprint("v/", index)} }

func newIncrement(index int, delta int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationAdd, Key: getCounterKey(index), Delta: delta, Ceiling: math.MaxInt64}
}

func newLargeFixture(t *testing.T) *largeFixture {
	f := &largeFixture{testReplica: newTestReplica(t, nil)}
	f.store.checkpointed, f.node.Settings.StepBudget = &f.records, testBudget
	f.BecomeLeader(1)
	f.resident = f.admitCall(testID)
	for index := range largeCount {
		f.resident.Try(&lock.Access{Path: firstChild, Operation: newIncrement(index, 1)}, 0)
	}
	return f
}

func (r *testReplica) admitCall(id ident.TransactionID) *testResident {
	resident, now := &testResident{}, r.node.Clock.GetNow()
	r.leader.Admit(&resident.ActivityRegistration, resident, &protocol.Call{Activity: protocol.ActivityID{Transaction: id}, Age: now, Release: now.Add(3 * time.Second)})
	return resident
}

func (f *largeFixture) runSteps(count int) {
	for range count {
		f.commitProposals()
	}
}

func (f *largeFixture) finishVote() *largeFixture {
	f.resident.Prepare()
	f.resident.WaitDurable(f.resident)
	f.runSteps(largeCount)
	f.resident.Leave()
	return f
}

func (f *largeFixture) sendOutcomes(message protocol.Outcomes) {
	message.Pair, message.Closed = protocol.Pair{Coordinator: testID.Coordinator, Shard: f.group}, f.node.Clock.Tick()
	f.leader.HandleOutcomes(f.node.Self, &message)
}

func (f *largeFixture) sendCommit() {
	if f.commit.Timestamp == 0 {
		f.commit = protocol.Commit{Term: testID.Term, Sequence: testID.Sequence, Timestamp: f.node.Clock.Tick()}
	}
	f.sendOutcomes(protocol.Outcomes{Term: testID.Term, Commits: []protocol.Commit{f.commit}})
}

// failOver elects the replica again after a restart from a checkpoint, and returns the number of steps of the restoration.
func (f *largeFixture) failOver() (stepCount int) {
	term := f.leader.term
	f.StepDown()
	store := f.store
	checkpoint := joinState(f.BeginCheckpoint())
	if err := f.Restore(checkpoint, nil); err != nil {
		f.test.Fatal(err)
	}
	f.store = store
	f.BecomeLeader(term + 1)
	for stepCount = 1; f.GetLeader() == nil; stepCount++ {
		f.RestoreLocks()
	}
	return stepCount
}

func (f *largeFixture) countLockedRecords() (count int) {
	for index := range largeCount {
		if record := f.leader.FindCachedRecord(getCounterKey(index)); record != nil && record.IsLocked() {
			count++
		}
	}
	return count
}

func (f *largeFixture) requireIncrements(expected int64) {
	f.test.Helper()
	for index := range largeCount {
		if value, err := f.GetCommitted(getCounterKey(index)); err != nil || value.Counter != initialCounter+expected {
			f.test.Fatalf("counter %d has changed by %d with error %v, expected %d", index, value.Counter-initialCounter, err, expected)
		}
	}
}

func TestEachStepReleasesAtMostItsBudget(t *testing.T) {
	for name, endTransaction := range map[string]func(*largeFixture) (increment int64){
		"commit": func(f *largeFixture) int64 {
			f.finishVote().sendCommit()
			return 1
		},
		"abort": func(f *largeFixture) int64 {
			f.finishVote().sendOutcomes(protocol.Outcomes{Term: testID.Term, Releases: []uint64{testID.Sequence}})
			return 0
		},
		"failure of a child": func(f *largeFixture) int64 {
			f.resident.Learn(nesting.NewFact(nesting.Aborted, firstChild))
			f.resident.Leave()
			return 0
		},
		"expiry": func(f *largeFixture) int64 {
			f.node.AdvanceClock(4 * time.Second)
			f.node.Timers.Advance(f.node.Clock.GetNow(), 1)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLargeFixture(t)
			increment := endTransaction(f)
			for previous := largeCount; previous > 0; {
				f.runSteps(1)
				count := f.countLockedRecords()
				if previous-count > testBudget || previous == count {
					t.Fatalf("a step released %d locks, expected 1 to %d", previous-count, testBudget)
				}
				previous = count
			}
			f.requireIncrements(increment)
			if f.leader.transactions.Get(testID) != nil || f.transactions.getAll().Find(testID) != nil {
				t.Error("the leader or the log still has the transaction")
			}
		})
	}
}

func TestRestorationOfOneTransactionTakesStepsAndReadsNoRecord(t *testing.T) {
	f := newLargeFixture(t).finishVote()
	f.records.readCount = 0
	stepCount := f.failOver()
	if stepCount < largeCount/testBudget || f.records.readCount > 0 || f.countLockedRecords() != largeCount {
		t.Errorf("%d steps restored %d locks with %d reads, expected at least %d steps, %d locks and no read",
			stepCount, f.countLockedRecords(), f.records.readCount, largeCount/testBudget, largeCount)
	}
}

func TestPartialCommitRepeatsDelta(t *testing.T) {
	f := newLargeFixture(t).finishVote()
	for range 5 {
		f.sendCommit()
		f.runSteps(2)
		f.failOver()
	}
	if count := f.countLockedRecords(); count == 0 || count == largeCount {
		t.Errorf("%d of %d records are locked, expected a partial commit", count, largeCount)
	}
	f.sendCommit()
	f.runSteps(largeCount)
	f.requireIncrements(1)
}

// The coordinator forgets an acknowledged commit, and a successor would take the remaining locks for aborted.
func TestPartialCommitIsAcknowledged(t *testing.T) {
	f := newLargeFixture(t).finishVote()
	f.sendCommit()
	for stepCount := 0; f.takeAck() < f.commit.Timestamp; stepCount++ {
		if stepCount == largeCount {
			t.Fatal("the commit was never acknowledged")
		}
		f.node.AdvanceClock(f.node.GetPairTimers(f.node.Self).AckInterval)
		f.runSteps(1)
	}
	f.requireIncrements(1)
}

func TestSnapshotPassesPartialCommit(t *testing.T) {
	f := newLargeFixture(t).finishVote()
	f.sendCommit()
	f.sendOutcomes(protocol.Outcomes{Term: testID.Term + 1})
	f.runSteps(1)
	reader, waits := &ActivityRegistration{leader: f.leader}, make([]Wait, largeCount)
	for index := range waits {
		wait := &waits[index]
		wait.Operation, wait.OnFinish = protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(index)}, func() {}
		isFinished := reader.Try(&wait.Access, f.commit.Timestamp)
		if !isFinished {
			reader.Wait(wait, f.commit.Timestamp)
		}
	}
	f.runSteps(largeCount)
	for index := range waits {
		if actual := waits[index].Value.Counter; actual != initialCounter+1 {
			t.Fatalf("the snapshot has %d for counter %d with error %v, expected %d", actual, index, waits[index].Err, initialCounter+1)
		}
	}
}

// The coordinator answers a question about any transaction that has ended with a release.
func TestReleaseEndsPartialCommit(t *testing.T) {
	f := newLargeFixture(t).finishVote()
	f.sendCommit()
	f.runSteps(1)
	f.sendOutcomes(protocol.Outcomes{Term: testID.Term, Releases: []uint64{testID.Sequence}})
	if f.leader.transactions.Get(testID) == nil {
		t.Fatalf("the release discarded the writes of %d records", f.countLockedRecords())
	}
	f.sendOutcomes(protocol.Outcomes{Term: testID.Term + 1})
	if f.admitCall(testID).cause == nil {
		t.Error("a delayed call of the committed transaction was admitted")
	}
	f.node.AdvanceClock(4 * time.Second)
	f.node.Timers.Advance(f.node.Clock.GetNow(), 1)
	f.runSteps(largeCount)
	f.requireIncrements(1)
}

func TestVotePrecedesSweep(t *testing.T) {
	f := newLargeFixture(t)
	f.resident.Prepare()
	f.resident.WaitDurable(f.resident)
	for stepCount := 0; !f.resident.isDurable; stepCount++ {
		if stepCount == largeCount {
			t.Fatal("the vote never became valid")
		}
		f.runSteps(1)
	}
	reader, timestamp := &ActivityRegistration{leader: f.leader}, f.node.Clock.Tick()
	for index := range largeCount {
		isFinished := reader.Try(&lock.Access{Operation: protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(index)}}, timestamp)
		if isFinished {
			t.Fatalf("a snapshot after the vote did not wait for the writer of counter %d", index)
		}
	}
}

func TestParentReadsUnsweptWrite(t *testing.T) {
	f := newLargeFixture(t)
	f.resident.Learn(nesting.NewFact(nesting.Undone, firstChild), nesting.NewFact(nesting.Settled, firstChild))
	access := &lock.Access{Operation: protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(0)}}
	isFinished := f.resident.Try(access, 0)
	if !isFinished || access.Value.Counter != initialCounter || !f.leader.table.HasSweeps() {
		t.Errorf("the read has isFinished=%t and value %d, expected %d during the sweep", isFinished, access.Value.Counter, initialCounter)
	}
}

func TestUnsweptLocksOfAbortedTransactionBlockNobody(t *testing.T) {
	f, other := newLargeFixture(t).finishVote(), testID
	f.leader.table.Budget.Spend(testBudget)
	f.sendOutcomes(protocol.Outcomes{Term: testID.Term, Releases: []uint64{testID.Sequence}})
	other.Sequence++
	for index, reader := range []*ActivityRegistration{&f.admitCall(other).ActivityRegistration, {leader: f.leader}} {
		access := &lock.Access{Operation: protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(index)}}
		isFinished := reader.Try(access, f.node.Clock.Tick())
		if !isFinished || access.Value.Counter != initialCounter || !f.leader.table.HasSweeps() {
			t.Errorf("read %d has isFinished=%t and value %d, expected %d during the sweep", index, isFinished, access.Value.Counter, initialCounter)
		}
	}
}

func TestWaitingWritesExceedLimit(t *testing.T) {
	const writeCount, maxCount = 30, protocol.MaxShardBytes / protocol.MaxValueBytes
	r, readerID := newTestReplica(t, nil), testID
	r.BecomeLeader(1)
	readerID.Sequence++
	reader, writer, waits := r.admitCall(readerID), r.admitCall(testID), make([]Wait, writeCount)
	value, grantedCount := protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, protocol.MaxValueBytes)}, 0
	for index := range waits {
		wait := &waits[index]
		reader.Try(&lock.Access{Operation: protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(index)}}, 0)
		wait.Operation, wait.OnFinish = protocol.Operation{Kind: protocol.OperationPut, Key: getCounterKey(index), Value: value}, func() {
			if wait.Err == nil {
				grantedCount++
			}
		}
		writer.Try(&wait.Access, 0)
		writer.Wait(wait, 0)
	}
	r.leader.endTransaction(reader.transaction, txerror.Aborted)
	r.commitProposals()
	if grantedCount != maxCount {
		t.Fatalf("%d waiting writes of 1 MiB were granted, expected %d", grantedCount, maxCount)
	}
	writer.Prepare()
	writer.WaitDurable(writer)
	r.commitProposals()
	(&largeFixture{testReplica: r}).failOver()
	r.deliverCommit()
	for range 2 * maxCount {
		for _, entry := range r.commitProposals() {
			if len(entry) > 3*protocol.MaxValueBytes {
				t.Fatalf("an entry has %d bytes", len(entry))
			}
		}
	}
	if count := r.store.dirty.index.GetCount(); count != maxCount {
		t.Errorf("%d records are committed, expected %d", count, maxCount)
	}
}
