package shard

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/txerror"
)

// unboundedRecords adapts a store to consensus.Records, in which a nil Upper has no bound.
type unboundedRecords struct{ *memdisk.Store }

func (r unboundedRecords) NewIterator(keyRange storage.KeyRange) (storage.Iterator, error) {
	if keyRange.Upper == nil {
		keyRange.Upper = []byte{0xff, 0xff}
	}
	return r.Store.NewIterator(keyRange)
}

// modelWrite is one transaction. Its timestamp is chosen when it prepares, and it is installed later.
type modelWrite struct {
	sequence  uint64
	timestamp clock.Timestamp
	operation protocol.Operation
}

// pinFixture is a leader whose commits, log, checkpoints and evictions advance at random.
type pinFixture struct {
	*testReplica
	random *rand.Rand
	disk   *memdisk.Disk
	// writes has every transaction in timestamp order, and those from installedCount on are still prepared.
	writes          []modelWrite
	installedCount  int
	isCheckpointing bool
}

func newPinFixture(t *testing.T, seed uint64) *pinFixture {
	f := &pinFixture{testReplica: newTestReplica(t, nil), random: rand.New(rand.NewPCG(seed, 1)), disk: memdisk.New()}
	f.store.checkpointed = unboundedRecords{f.disk.GetStore()}
	f.node.Settings.CacheBytes = 10 * recordOverheadBytes
	f.BecomeLeader(1)
	return f
}

func (f *pinFixture) prepareRandomWrite() {
	l := f.leader
	key := protocol.Key{Space: protocol.Space(f.random.IntN(2)), Name: fmt.Sprintf("%s%d", []string{"a", "b", "\xff"}[f.random.IntN(3)], f.random.IntN(120))}
	operation := protocol.Operation{Kind: protocol.OperationPut, Key: key, NoWait: true}
	record := l.loadRecord(key)
	switch choice := f.random.IntN(5); {
	case record.Value.Kind == protocol.ValueCounter && choice < 3:
		operation.Kind, operation.Delta, operation.Floor, operation.Ceiling = protocol.OperationAdd, 1+f.random.Int64N(9), math.MinInt64, math.MaxInt64
	case choice == 0:
		operation.Value = protocol.Value{Kind: protocol.ValueCounter, Counter: f.random.Int64N(100)}
	case choice < 4:
		operation.Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: fmt.Appendf(nil, "%0*d", f.random.IntN(2000), len(f.writes))}
	}
	id := testID
	id.Sequence = uint64(len(f.writes) + 1)
	t := l.getTransaction(id, l.env.Clock.GetNow().Add(time.Hour))
	access := &lock.Access{Transaction: &t.Transaction, Path: "\x00", Record: record, Operation: operation}
	if l.table.Try(access); access.Err != nil {
		l.endTransaction(t, txerror.Aborted)
		return
	}
	l.table.Prepare(&t.Transaction, l.env.Clock.Tick())
	l.logTransaction(t)
	f.writes = append(f.writes, modelWrite{id.Sequence, l.env.Clock.Tick(), operation})
}

func (f *pinFixture) installNextWrite() {
	if f.installedCount < len(f.writes) {
		next := f.writes[f.installedCount]
		f.installedCount++
		f.leader.HandleOutcomes(f.node.Self, &protocol.Outcomes{Pair: protocol.Pair{Coordinator: testID.Coordinator, Shard: f.group}, Closed: next.timestamp,
			Term: testID.Term, Commits: []protocol.Commit{{Term: testID.Term, Sequence: next.sequence, Timestamp: next.timestamp}}})
	}
}

// runRandomEvents lets up to maxDelay pass in each event.
func (f *pinFixture) runRandomEvents(count int, maxDelay time.Duration) {
	for range count {
		f.node.AdvanceClock(time.Duration(f.random.Int64N(int64(maxDelay))))
		switch choice := f.random.IntN(200); {
		case choice < 80:
			f.prepareRandomWrite()
		case choice < 170:
			f.installNextWrite()
		case choice < 180:
			f.commitProposals()
		case choice < 198:
			f.leader.Advance()
		case f.isCheckpointing:
			f.disk.CompleteStore()
			f.EndCheckpoint()
			f.isCheckpointing = false
		default:
			_, changes := f.BeginCheckpoint()
			f.disk.GetStore().Commit(storage.Batch{DeferredWrites: changes})
			f.isCheckpointing = true
		}
	}
}

func (f *pinFixture) getExpectedRecords(prefix protocol.Prefix, timestamp clock.Timestamp) (records []protocol.Record) {
	values := map[protocol.Key]protocol.Value{}
	for _, write := range f.writes {
		switch operation := write.operation; {
		case write.timestamp > timestamp || !prefix.Matches(operation.Key):
		case operation.Kind == protocol.OperationAdd:
			values[operation.Key] = protocol.Value{Kind: protocol.ValueCounter, Counter: values[operation.Key].Counter + operation.Delta}
		case operation.Value.Kind == protocol.ValueAbsent:
			delete(values, operation.Key)
		default:
			values[operation.Key] = operation.Value
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(values), func(left, right protocol.Key) int {
		return slices.Compare(appendStoredKey(nil, left), appendStoredKey(nil, right))
	}) {
		records = append(records, protocol.Record{Key: key, Value: values[key]})
	}
	return records
}

// pinView calls betweenSteps after each small step of the pin.
func (f *pinFixture) pinView(id protocol.ViewID, prefix protocol.Prefix, betweenSteps func()) (*View, *txerror.Error) {
	pin, err := f.leader.BeginPin(id, prefix, 0, time.Minute, nil)
	if err != nil {
		return nil, err
	}
	return f.finishPin(pin, betweenSteps)
}

func (f *pinFixture) finishPin(pin *Pin, betweenSteps func()) (*View, *txerror.Error) {
	for !pin.IsFinished() {
		undecided, err := pin.Step(16)
		if err != nil {
			pin.Abort()
			return nil, err
		}
		if pin.Merge(); undecided != nil {
			f.installNextWrite()
		}
		betweenSteps()
	}
	return f.leader.RenewView(pin.view.id)
}

func (f *pinFixture) readView(view *View, prefix protocol.Prefix) (records []protocol.Record) {
	var after protocol.Key
	for {
		var page wire.Writer
		maxBytes := 1 + f.random.IntN(20_000)
		hasMore, err := view.ReadPage(&page, prefix, after, maxBytes)
		if err != nil || len(page.Data) > maxBytes+2100 {
			f.test.Fatalf("page has %d bytes and error %v with maxBytes %d", len(page.Data), err, maxBytes)
		}
		if records = append(records, protocol.GetRecords(&wire.Reader{Data: page.Data})...); !hasMore {
			return records
		}
		after = records[len(records)-1].Key
		f.runRandomEvents(20, 100*time.Millisecond)
	}
}

func TestViewMatchesModelAcrossCommitsCheckpointsAndEvictions(t *testing.T) {
	prefixes := []protocol.Prefix{"", "", protocol.NewPrefix(protocol.SpaceSite, ""), protocol.NewPrefix(protocol.SpaceGlobal, "a1"), protocol.NewPrefix(protocol.SpaceSite, "\xff")}
	for seed := range uint64(10) {
		f := newPinFixture(t, seed)
		for round := range 20 {
			f.runRandomEvents(300, 50*time.Millisecond)
			id, prefix := protocol.ViewID{Token: 1, Timestamp: f.node.Clock.GetNow()}, prefixes[f.random.IntN(len(prefixes))]
			f.runRandomEvents(f.random.IntN(2)*f.random.IntN(40), time.Millisecond)
			if f.random.IntN(4) == 0 {
				// The next scan of a prefix orders a cache that is in use.
				f.leader.cache.order = nil
			}
			view, err := f.pinView(id, prefix, func() { f.runRandomEvents(f.random.IntN(8), time.Millisecond) })
			if err != nil {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
			if actual, expected := f.readView(view, prefix), f.getExpectedRecords(prefix, id.Timestamp); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, round %d: the %d records of prefix %q differ from the expected %d", seed, round, len(actual), prefix, len(expected))
			}
		}
		if f.StepDown(); f.disk.GetStore().GetIteratorCount() != 0 {
			t.Errorf("%d iterators are open after StepDown", f.disk.GetStore().GetIteratorCount())
		}
	}
}

func TestScanReadsReusedBlock(t *testing.T) {
	f := newPinFixture(t, 1)
	commitWrites := func() {
		for range 20 {
			f.prepareRandomWrite()
			f.installNextWrite()
		}
		f.commitProposals()
	}
	commitWrites()
	pin, _ := f.leader.BeginPin(protocol.ViewID{Timestamp: f.node.Clock.Tick()}, "", 0, time.Second, nil)
	if _, err := pin.Step(math.MaxInt); err != nil || len(pin.blocks) == 0 {
		t.Fatalf("setup: the scan has %d blocks to copy and the error %v", len(pin.blocks), err)
	}
	expected := slices.Concat(pin.blocks...)
	f.BeginCheckpoint()
	f.EndCheckpoint()
	commitWrites()
	if !slices.Equal(slices.Concat(pin.blocks...), expected) {
		t.Error("writes after a checkpoint changed the blocks that the scan has yet to copy")
	}
}

func TestPinRefusesTimestampOutsideRetainedVersions(t *testing.T) {
	f := newPinFixture(t, 1)
	f.runRandomEvents(1000, 10*time.Millisecond)
	now := f.node.Clock.GetNow()
	for _, test := range []struct {
		name       string
		timestamp  clock.Timestamp
		eventCount int
	}{{"future", now.Add(time.Second), 0}, {"dropped before the pin", 1, 0}, {"dropped during the pin", now, 200}} {
		_, err := f.pinView(protocol.ViewID{Token: 1, Timestamp: test.timestamp}, "", func() { f.runRandomEvents(test.eventCount, 10*time.Millisecond) })
		if err == nil || err.Code != txerror.Unavailable || !strings.Contains(err.Message, "outside the versions") || len(f.leader.views) != 0 {
			t.Errorf("%s: error is %v with %d open views, expected a refusal and none", test.name, err, len(f.leader.views))
		}
	}
}

func TestViewExpiresUnlessRenewed(t *testing.T) {
	f := newPinFixture(t, 1)
	id := protocol.ViewID{Token: 1, Timestamp: f.node.Clock.GetNow()}
	view, err := f.pinView(id, "", func() {})
	for _, idleTime := range []time.Duration{50 * time.Second, 50 * time.Second, 61 * time.Second} {
		if err != nil {
			t.Fatalf("the view was lost before an idle time of %s: %v", idleTime, err)
		}
		f.node.AdvanceClock(idleTime)
		f.node.Timers.Advance(f.node.Clock.GetNow(), math.MaxInt)
		_, err = f.leader.RenewView(id)
	}
	_, readErr := view.ReadPage(&wire.Writer{}, "", protocol.Key{}, 1)
	if count := f.disk.GetStore().GetIteratorCount(); err == nil || readErr == nil || !errors.Is(readErr, protocol.ErrViewLost) || count != 0 {
		t.Errorf("after the timeout the errors are %v and %v with %d open iterators, expected protocol.ErrViewLost and none", err, readErr, count)
	}
}

func TestLeaderLimitsAndReplacesViews(t *testing.T) {
	f := newPinFixture(t, 1)
	earlier, later := f.node.Clock.Tick(), f.node.Clock.Tick()
	expectCode := func(id protocol.ViewID, expected txerror.Code) {
		t.Helper()
		if _, err := f.pinView(id, "", func() {}); (err == nil) != (expected == 0) || err != nil && err.Code != expected {
			t.Fatalf("pin of %+v has error %v, expected code %s", id, err, expected)
		}
	}
	for token := range uint64(maxViews) {
		expectCode(protocol.ViewID{Token: token, Timestamp: earlier}, 0)
	}
	expectCode(protocol.ViewID{Token: maxViews, Timestamp: earlier}, txerror.Overloaded)
	expectCode(protocol.ViewID{Token: 0, Timestamp: later}, 0)
	expectCode(protocol.ViewID{Token: 0, Timestamp: earlier}, txerror.Aborted)
	if _, err := f.leader.RenewView(protocol.ViewID{Token: 0, Timestamp: earlier}); err == nil {
		t.Error("the replaced view is still readable")
	}
	f.leader.findView(1).byteCount = maxViewBytes + 1
	expectCode(protocol.ViewID{Token: 2, Timestamp: later}, txerror.Overloaded)
}

func TestOpenScansDoNotRefuseTimerScan(t *testing.T) {
	f := newPinFixture(t, 1)
	timestamp := f.node.Clock.Tick()
	for token := range uint64(maxViews) {
		if _, err := f.pinView(protocol.ViewID{Token: token, Timestamp: timestamp}, "", func() {}); err != nil {
			t.Fatal(err)
		}
	}
	f.leader.findView(0).byteCount = maxViewBytes + 1
	prefix := protocol.NewPrefix(protocol.SpaceTimer, protocol.TimerNamePrefix)
	if _, err := f.pinView(protocol.ViewID{Token: maxViews, Timestamp: timestamp}, prefix, func() {}); err != nil {
		t.Errorf("the scan of the timers failed: %v", err)
	}
}

func TestStepsOfPrefixScanFollowItsRange(t *testing.T) {
	const unrelatedCount = 20_000
	f := newPinFixture(t, 1)
	f.node.Settings.CacheBytes = math.MaxInt
	f.runRandomEvents(1000, time.Millisecond)
	for index := range unrelatedCount {
		key := protocol.Key{Name: fmt.Sprint("unrelated/", index)}
		f.store.stageWrite(appendStoredKey(nil, key), []byte{byte(protocol.ValueCounter), 2})
		f.store.applyStaged()
		f.leader.loadRecord(key)
	}
	countSteps := func() (stepCount int) {
		id, prefix := protocol.ViewID{Token: 1, Timestamp: f.node.Clock.Tick()}, protocol.NewPrefix(protocol.SpaceSite, "a1")
		view, err := f.pinView(id, prefix, func() { stepCount++ })
		if err != nil {
			t.Fatal(err)
		}
		defer view.Close()
		if actual, expected := f.readView(view, prefix), f.getExpectedRecords(prefix, id.Timestamp); len(actual) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the %d records differ from the expected %d", len(actual), len(expected))
		}
		return stepCount
	}
	unorderedCount := countSteps()
	for f.leader.Advance() {
		f.commitProposals()
	}
	if orderedCount := countSteps(); orderedCount > 50 {
		t.Errorf("the second scan took %d steps and the first %d, expected at most 50 for the second", orderedCount, unorderedCount)
	}
	f.node.AdvanceClock(keyOrderIdleTimeout + time.Second)
	f.leader.Advance()
	if f.leader.cache.order != nil || f.store.dirty.order != nil {
		t.Errorf("the leader keeps the order of its keys after %s without a scan", keyOrderIdleTimeout)
	}
}

func (unboundedRecords) ReportGarbage(int) {}
