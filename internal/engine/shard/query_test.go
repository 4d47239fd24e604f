package shard

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/index"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

// queryFixture is a pinFixture with an index whose term is the last byte of a value.
type queryFixture struct {
	*pinFixture
	// betweenSteps runs after each step of a read.
	betweenSteps func()
}

var (
	readerID      = getTestID(1 << 30)
	secondChild   = ident.Path("").AppendChild(1)
	lastByteIndex = protocol.IndexDefinition{Name: "last_byte", Prefix: "a",
		Extract: func(_, value []byte, emit func([]byte)) { emit(value[len(value)-1:]) }}
)

func newQueryFixture(t *testing.T, seed uint64) *queryFixture {
	f := &queryFixture{pinFixture: newPinFixture(t, seed), betweenSteps: func() {}}
	f.node.Indexes = index.NewSet([]protocol.IndexDefinition{lastByteIndex}, nil)
	f.runFor(100 * time.Millisecond)
	return f
}

func newPrefixQuery(prefix string) *protocol.Query {
	return &protocol.Query{Range: protocol.NewPrefixRange(protocol.Key{Name: prefix}), Limit: 1000, MaxBytes: 1 << 20}
}

func newPut(name, value string) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: name},
		Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte(value)}}
}

// preparePut leaves a write for installNextWrite.
func (f *queryFixture) preparePut(name, value string) {
	sequence := uint64(len(f.writes) + 1)
	f.grantSlot(sequence, newPut(name, value))
	f.writes = append(f.writes, modelWrite{sequence, f.node.Clock.Tick(), newPut(name, value)})
}

func (f *queryFixture) commitPut(name, value string) {
	f.preparePut(name, value)
	f.installNextWrite()
	f.runFor(time.Millisecond)
}

// evictRecords lets the versions expire, and empties the cache.
func (f *queryFixture) evictRecords() {
	f.node.Settings.CacheBytes = 0
	f.runFor(5 * time.Second)
}

func (f *queryFixture) writeCheckpoint() {
	_, changes := f.BeginCheckpoint()
	f.disk.GetStore().Commit(storage.Batch{DeferredWrites: changes})
	f.disk.CompleteStore()
	f.EndCheckpoint()
}

// waitForRecord installs writes until key is readable.
func (f *queryFixture) waitForRecord(r *ActivityRegistration, key protocol.Key, timestamp clock.Timestamp) protocol.Value {
	for {
		access := lock.Access{Path: firstChild, Record: f.leader.loadRecord(key), Operation: protocol.Operation{Kind: protocol.OperationGet, Key: key}}
		isFinished := r.executeAccess(&access, timestamp)
		if isFinished {
			return access.Value
		}
		f.installNextWrite()
	}
}

func (f *queryFixture) readRange(r *ActivityRegistration, query *protocol.Query, timestamp clock.Timestamp) protocol.Page {
	read := r.BeginRangeRead(query, firstChild, timestamp)
	for !read.IsFinished() {
		blocked, err := read.Step()
		if err != nil {
			f.test.Fatal(err)
		}
		f.betweenSteps()
		read.Load()
		if blocked != nil {
			read.AddValue(*blocked, f.waitForRecord(r, *blocked, timestamp))
		}
	}
	return read.Page
}

func (f *queryFixture) lockPrefix(prefix string) (*ActivityRegistration, []protocol.Record) {
	reader := &f.admitCall(readerID).ActivityRegistration
	return reader, f.readRange(reader, newPrefixQuery(prefix), 0).Records
}

// findCandidates calls afterStep with the phase of the next step.
func (f *queryFixture) findCandidates(term string, timestamp clock.Timestamp, afterStep func(indexPhase)) (names []string) {
	reader := &ActivityRegistration{leader: f.leader}
	read, _ := reader.BeginIndexRead(&protocol.Query{Index: lastByteIndex.Name, Term: term, Limit: 2}, timestamp)
	defer read.Close()
	for !read.IsFinished() {
		blocked, err := read.Step()
		if err != nil {
			f.test.Fatal(err)
		}
		if blocked != nil {
			f.waitForRecord(reader, *blocked, timestamp)
		}
		afterStep(read.phase)
	}
	for key, err := range read.IterateCandidates() {
		if err != nil {
			f.test.Fatal(err)
		}
		names = append(names, key.Name)
	}
	return names
}

func (f *queryFixture) requireCandidate(afterStep func(indexPhase)) {
	f.test.Helper()
	if names := f.findCandidates("x", f.node.Clock.Tick(), afterStep); !slices.Contains(names, "a1") {
		f.test.Errorf("the candidates are %q, expected a1", names)
	}
}

func ignorePhase(indexPhase) {}

func (f *queryFixture) requireBlockedWriter() {
	f.test.Helper()
	if f.admitCall(getTestID(9)).Try(&lock.Access{Operation: newPut("a5", "x")}, 0) {
		f.test.Error("another transaction inserted a record into a locked range")
	}
}

func TestRangeLockAdmitsInsert(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.lockPrefix("a")
	f.requireBlockedWriter()
	if !f.trySlot(10, newPut("b", "x")) {
		t.Error("a write at the end of the range got no slot")
	}
	f.runFor(2 * inspectionInterval)
	if count := f.leader.table.GetLockCount(); count != 1 {
		t.Errorf("%d locks remain after a refused write, expected only the range's", count)
	}
}

func TestSlotIgnoresRangeLock(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.lockPrefix("a")
	if f.trySlot(9, newPut("a5", "x")) {
		t.Error("a write in a locked range got a slot")
	}
}

func TestRangeLockBecomesSlot(t *testing.T) {
	f := newQueryFixture(t, 0)
	reader, _ := f.lockPrefix("a")
	reader.TryDirectReply(f.node.Self, firstChild, false, nil, 0)
	f.requireBlockedWriter()
}

func TestRangeLockAdmitsSibling(t *testing.T) {
	f := newQueryFixture(t, 0)
	reader, _ := f.lockPrefix("a")
	write := lock.Access{Path: secondChild, Operation: newPut("a5", "x")}
	if reader.Try(&write, 0) {
		t.Fatal("an activity inserted a record into the range of a running sibling")
	}
	reader.Learn(nesting.NewFact(nesting.Settled, firstChild))
	if !reader.Try(&write, 0) {
		t.Error("an activity waits for a range lock that its parent has inherited")
	}
}

func TestRangeLockSurvivesErrorAndFailoverButNotAbort(t *testing.T) {
	f := newQueryFixture(t, 0)
	reader, _ := f.lockPrefix("a")
	reader.Learn(nesting.NewFact(nesting.Undone, firstChild))
	f.leader.logTransaction(reader.transaction)
	f.commitProposals()
	f.StepDown()
	f.BecomeLeader(2)
	f.requireBlockedWriter()
	f.leader.HandleFacts(&protocol.Facts{Transaction: readerID, Facts: []nesting.Fact{nesting.NewFact(nesting.Aborted, firstChild)}})
	if count := f.leader.table.GetLockCount(); count != 0 {
		t.Errorf("an aborted activity has left %d locks", count)
	}
}

func TestRangeReadPassesWriter(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.preparePut("a1", "x")
	if _, records := f.lockPrefix("a"); len(records) != 1 {
		t.Errorf("the range has %d records, expected the one of a prepared insert", len(records))
	}
}

func TestRangeReadMissesCheckpoint(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.commitPut("a1", "x")
	f.evictRecords()
	f.betweenSteps = func() {
		f.writeCheckpoint()
		f.betweenSteps = func() {}
	}
	if _, records := f.lockPrefix("a"); len(records) != 1 {
		t.Errorf("the range has %d records, expected the one that a checkpoint has moved", len(records))
	}
}

func TestIndexReadPassesWriter(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.preparePut("a1", "x")
	f.requireCandidate(ignorePhase)
}

func TestIndexReadMissesUnappliedWrite(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.preparePut("a1", "x")
	f.installNextWrite()
	f.requireCandidate(ignorePhase)
}

func TestIndexReadSweepsOnce(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.commitPut("a1", "x")
	f.requireCandidate(func(phase indexPhase) {
		if phase == indexOpen {
			f.commitPut("a1", "y")
		}
	})
}

func TestIndexMissesOverwrittenCell(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.commitPut("a1", "y")
	f.findCandidates("x", f.node.Clock.Tick(), ignorePhase)
	f.commitPut("a1", "x")
	f.requireCandidate(ignorePhase)
}

func TestIndexMissesCachedRecord(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.leader.loadRecord(protocol.Key{Name: "a1"})
	f.findCandidates("x", f.node.Clock.Tick(), ignorePhase)
	f.preparePut("a1", "x")
	f.requireCandidate(ignorePhase)
}

// checkRandomRange reads one page under a lock or from a snapshot. A locked page must still be true after further events.
func (f *queryFixture) checkRandomRange(isLocking bool) {
	prefix := []string{"", "a", "b1", "\xff"}[f.random.IntN(4)]
	query, reader, timestamp := newPrefixQuery(prefix), &ActivityRegistration{leader: f.leader}, f.node.Clock.GetNow()
	query.Limit, query.MaxBytes = 1+f.random.IntN(200), 1+f.random.IntN(100_000)
	if isLocking {
		reader = &f.admitCall(readerID).ActivityRegistration
		defer f.leader.endTransaction(reader.transaction, txerror.Aborted)
	}
	page := f.readRange(reader, query, timestamp)
	if isLocking {
		f.runRandomEvents(100, time.Millisecond)
		timestamp = clock.Never
	}
	var expected protocol.Page
	for _, record := range f.getExpectedRecords(protocol.NewPrefix(protocol.SpaceSite, prefix), timestamp) {
		if !expected.HasMore {
			expected.AddRecord(query, record)
		}
	}
	if !reflect.DeepEqual(page, expected) {
		f.test.Fatalf("with isLocking=%t, the %d records of %+v differ from the model's %d", isLocking, len(page.Records), query, len(expected.Records))
	}
}

func TestQueriesMatchModelAcrossCommitsCheckpointsAndEvictions(t *testing.T) {
	for seed := range uint64(10) {
		f := newQueryFixture(t, seed)
		f.betweenSteps = func() { f.runRandomEvents(f.random.IntN(30), time.Millisecond) }
		for round := range 30 {
			f.runRandomEvents(200, 50*time.Millisecond)
			f.checkRandomRange(round%2 == 0)
			timestamp := f.node.Clock.GetNow()
			candidates := f.findCandidates("7", timestamp, func(indexPhase) { f.betweenSteps() })
			for _, record := range f.getExpectedRecords(protocol.NewPrefix(protocol.SpaceSite, ""), timestamp) {
				if hasTerm, _ := f.node.Indexes.FindIndex(lastByteIndex.Name).HasTerm(record, "7"); hasTerm && !slices.Contains(candidates, record.Key.Name) {
					t.Fatalf("in seed %d the candidates %q lack %q", seed, candidates, record.Key.Name)
				}
			}
		}
		if count := f.disk.GetStore().GetIteratorCount(); count != 0 {
			t.Errorf("%d iterators are open", count)
		}
	}
}

func TestInterruptedRangeReadOmitsRecords(t *testing.T) {
	f := newQueryFixture(t, 0)
	f.commitPut("a1", "x")
	f.writeCheckpoint()
	f.evictRecords()
	f.disk.FailNextIterator(getPrefixRange(""), storage.ErrInterrupted)
	if _, records := f.lockPrefix("a"); len(records) != 1 || !f.leader.IsServing() {
		t.Errorf("the range has %d records and IsServing() = %t, expected 1 and true", len(records), f.leader.IsServing())
	}
}

func TestRefusedRangeReadClaimsItsRange(t *testing.T) {
	f := newQueryFixture(t, 1)
	read := f.admitCall(readerID).BeginRangeRead(newPrefixQuery("a"), firstChild, 0)
	tryInteractivePut := func(sequence uint64, name string) (isFinished bool) {
		f.runFor(time.Millisecond)
		writer := f.admitCall(getTestID(sequence))
		writer.transaction.IsInteractive = true
		f.leader.loadRecord(protocol.Key{Name: name})
		return writer.Try(&lock.Access{Path: firstChild, Operation: newPut(name, "1")}, 0)
	}
	if !tryInteractivePut(1, "a1") {
		t.Fatal("setup: the first write waits")
	}
	for isBlocked := false; !isBlocked && !read.IsFinished(); read.Load() {
		blocked, _ := read.Step()
		isBlocked = blocked != nil
	}
	if tryInteractivePut(2, "a2") || !tryInteractivePut(3, "b") {
		t.Error("a younger interactive write passed the refused read within its range, or waits outside it")
	}
}

func TestIndexStepRunsNoUserCode(t *testing.T) {
	f, callCount := newQueryFixture(t, 1), 0
	counting := lastByteIndex
	counting.Extract = func(name, value []byte, emit func([]byte)) {
		callCount++
		lastByteIndex.Extract(name, value, emit)
	}
	f.node.Indexes = index.NewSet([]protocol.IndexDefinition{counting}, nil)
	f.commitPut("a1", "x")
	f.commitPut("a2", "x")
	timestamp := f.node.Clock.Tick()
	f.commitPut("a2", "y")
	names := f.findCandidates("x", timestamp, func(phase indexPhase) {
		if callCount > 0 {
			t.Fatalf("the steps before phase %d have called the function %d times", phase, callCount)
		}
	})
	if slices.Sort(names); !slices.Equal(names, []string{"a1", "a2"}) {
		t.Errorf("the candidates are %q, expected a1 and a2", names)
	}
}
