package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// coldRecords is countingRecords whose background reads finish when the test says so.
type coldRecords struct {
	countingRecords
	reads []*storage.Read
}

func (r *coldRecords) BeginGet(key []byte) *storage.Read {
	r.reads = append(r.reads, storage.NewRead(key, r.counterRecords.Get))
	return r.reads[len(r.reads)-1]
}

type loadFixture struct {
	*testReplica
	records  coldRecords
	resident *testResident
	finished []*Wait
}

func newLoadFixture(t *testing.T) *loadFixture {
	f := &loadFixture{testReplica: newTestReplica(t, nil)}
	// A replica reads its ownership once.
	if _, err := f.GetOwnership(); err != nil {
		t.Fatal(err)
	}
	f.store.checkpointed = &f.records
	f.BecomeLeader(1)
	f.resident = f.admitCall(testID)
	return f
}

func (f *loadFixture) startAccess(operation protocol.Operation) *Wait {
	wait := &Wait{}
	wait.Operation, wait.OnFinish = operation, func() { f.finished = append(f.finished, wait) }
	if f.resident.Try(&wait.Access, 0) {
		f.test.Fatalf("the access to record %q did not wait for the store", operation.Key.Name)
	}
	f.resident.Wait(wait, 0)
	return wait
}

func (f *loadFixture) finishReads() {
	for _, read := range f.records.reads {
		read.Run()
	}
	f.commitProposals()
}

func TestAccessesShareOneBackgroundReadAndKeepTheirOrder(t *testing.T) {
	f := newLoadFixture(t)
	f.node.Settings.CacheBytes = 0
	get := protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(0)}
	before, cancelled, add, after := f.startAccess(get), f.startAccess(newIncrement(0, 100)), f.startAccess(newIncrement(0, 1)), f.startAccess(get)
	absent := f.startAccess(protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "x"}})
	isCancelled := f.resident.Cancel(cancelled)
	f.commitProposals()
	f.finishReads()
	if !isCancelled || !slices.Equal(f.finished, []*Wait{before, add, after, absent}) {
		t.Fatalf("%d accesses finished and isCancelled=%t, expected the 4 that were not cancelled, in order", len(f.finished), isCancelled)
	}
	if after.Value.Counter != before.Value.Counter+1 || absent.Value.Kind != protocol.ValueAbsent {
		t.Errorf("the reads returned %+v, %+v and %+v, expected a difference of 1 and an absent record", before.Value, after.Value, absent.Value)
	}
	if len(f.records.reads) != 2 || f.records.readCount != 0 {
		t.Errorf("the store had %d background and %d blocking reads, expected 2 and 0", len(f.records.reads), f.records.readCount)
	}
}

func TestLateLoadOverwritesCommit(t *testing.T) {
	f := newLoadFixture(t)
	f.resident.Cancel(f.startAccess(newIncrement(0, 1)))
	f.leader.loadRecord(getCounterKey(0))
	access := &lock.Access{Operation: newIncrement(0, 1)}
	if !f.resident.Try(access, 0) {
		t.Fatal("setup: the access waits for a loaded record")
	}
	expected := access.Record.Value.Counter + 1
	f.resident.Prepare()
	f.deliverCommit()
	f.finishReads()
	if actual := f.leader.loadRecord(getCounterKey(0)).Value.Counter; actual != expected {
		t.Errorf("the counter is %d, expected the committed %d", actual, expected)
	}
}

func TestFailedLoadReadsAsAbsent(t *testing.T) {
	f := newLoadFixture(t)
	wait := f.startAccess(protocol.Operation{Kind: protocol.OperationGet, Key: getCounterKey(0)})
	f.records.reads[0].Finish(nil, storage.ErrInterrupted)
	f.commitProposals()
	if len(f.finished) != 1 || wait.Value.Kind != protocol.ValueCounter {
		t.Errorf("%d accesses finished with value %+v, expected the stored counter", len(f.finished), wait.Value)
	}
}

func TestLoadGrantsEndedActivity(t *testing.T) {
	f := newLoadFixture(t)
	wait := f.startAccess(newIncrement(0, 1))
	wait.Path = wait.Path.AppendChild(0)
	f.resident.Learn(nesting.NewFact(nesting.Aborted, wait.Path), nesting.NewFact(nesting.Settled, wait.Path))
	f.finishReads()
	if len(f.finished) != 1 || wait.Err == nil || wait.HasWritten {
		t.Errorf("%d accesses finished with error %v and HasWritten=%t, expected one refusal", len(f.finished), wait.Err, wait.HasWritten)
	}
}

func (f *loadFixture) checkReadCounts(expectedBackgroundCount int) {
	f.test.Helper()
	if len(f.records.reads) != expectedBackgroundCount || f.records.readCount != 0 {
		f.test.Fatalf("the store had %d background and %d blocking reads, expected %d and 0",
			len(f.records.reads), f.records.readCount, expectedBackgroundCount)
	}
}

func TestProcedureRunsItsLaterReadsWithoutSteps(t *testing.T) {
	const recordCount = 100
	f := newLoadFixture(t)
	for index := range maxAwaitedLoads {
		f.startAccess(newIncrement(index, 1))
		f.finishReads()
	}
	for index := maxAwaitedLoads; index < recordCount; index++ {
		access := &lock.Access{Operation: newIncrement(index, 1)}
		if f.resident.Try(access, 0) {
			t.Fatalf("access %d finished while the store was stalled", index)
		}
		f.resident.GetReadForTask(access).Run()
		if !f.resident.Try(access, 0) || access.Err != nil {
			t.Fatalf("access %d waits after its read, or has the error %v", index, access.Err)
		}
	}
	f.checkReadCounts(recordCount)
}

func TestRestoredCommitWaitsForStalledStore(t *testing.T) {
	const recordCount = maxReadAheadCount + 3
	f := newLoadFixture(t)
	for index := range recordCount {
		f.startAccess(newIncrement(index, 1))
	}
	f.finishReads()
	expected := f.finished[0].Record.Value.Counter + 1
	f.resident.Prepare()
	f.resident.WaitDurable(f.resident)
	f.commitProposals()
	f.StepDown()
	f.BecomeLeader(2)
	f.records.reads = nil
	f.deliverCommit()
	f.commitProposals()
	f.checkReadCounts(maxReadAheadCount)
	hasMore := f.leader.Advance()
	if closed := f.closed[testID.Coordinator]; hasMore || closed != 0 {
		t.Fatalf("during the stall hasMore=%t and the logged closed timestamp is %d, expected false and 0", hasMore, closed)
	}
	for range 2 {
		f.finishReads()
		f.commitProposals()
	}
	for index := range recordCount {
		if actual := f.leader.loadRecord(getCounterKey(index)).Value.Counter; actual != expected {
			t.Errorf("counter %d is %d, expected %d", index, actual, expected)
		}
	}
	f.checkReadCounts(recordCount)
	if f.closed[testID.Coordinator] == 0 {
		t.Error("the finished commit logged no closed timestamp")
	}
}

func TestSnapshotReadReloadsEvictedRecordInBackground(t *testing.T) {
	f := newLoadFixture(t)
	l, key := f.leader, getCounterKey(0)
	record := l.loadRecord(key)
	expected := record.Value.Counter
	l.cache.removeRecord(record.Reference)
	f.records.readCount = 0
	wait, cancelled, timestamp := &Wait{}, &Wait{}, f.node.Clock.GetNow()
	for _, w := range []*Wait{wait, cancelled} {
		w.Record, w.Operation.Key, w.OnFinish = record, key, func() { f.finished = append(f.finished, w) }
		w.continueRead(l, timestamp)
	}
	direct := &directRead{record: record, key: key, timestamp: timestamp, quiesce: timestamp.Add(time.Hour), caller: f.node.Self}
	l.direct.reads.all.PushBack(&direct.link, direct)
	direct.continueRead(l, timestamp)
	f.resident.Cancel(cancelled)
	f.commitProposals()
	f.checkReadCounts(1)
	if len(f.finished) != 0 || !direct.link.IsLinked() {
		t.Fatal("a read finished during the stall")
	}
	f.finishReads()
	if !slices.Equal(f.finished, []*Wait{wait}) || wait.Value.Counter != expected || direct.link.IsLinked() {
		t.Errorf("%d reads finished with counter %d, and the direct read is pending: %t; expected 1, %d and false",
			len(f.finished), wait.Value.Counter, direct.link.IsLinked(), expected)
	}
}
