package shard

import (
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const testTarget ident.GroupID = 7

var (
	testMove = shardmap.Move{Source: environmenttest.Shard, Target: testTarget, Range: shardmap.GetEvenRange(1, 2)}
	// movingKey is in testMove.
	movingKey    = findMovingKey("moving")
	firstAttempt = protocol.SplitAttempt{Term: 1, Number: 1}
	laterAttempt = protocol.SplitAttempt{Term: 2, Number: 1}
)

func findMovingKey(prefix string) protocol.Key {
	for number := 0; ; number++ {
		if name := prefix + strconv.Itoa(number); testMove.Range.Contains(shardmap.HashName(name)) {
			return protocol.Key{Name: name}
		}
	}
}

// iterableRecords is an empty checkpoint that a scan can read.
type iterableRecords struct{ emptyRecords }

func (iterableRecords) NewIterator(storage.KeyRange) (storage.Iterator, error) {
	return emptyIterator{}, nil
}

type emptyIterator struct{ storage.Iterator }

func (emptyIterator) Next() (key, value []byte, exists bool) { return nil, nil, false }
func (emptyIterator) Close() error                           { return nil }

// newSplitReplica returns the serving leader of the source or of the target of an unfinished split.
func newSplitReplica(t *testing.T, group ident.GroupID) *testReplica {
	layout, err := environmenttest.NewTopology(t).ApplyChanges(topology.NewSplitGoal(nil, "a/shard-1"))
	if err != nil {
		t.Fatal(err)
	}
	node := environmenttest.NewClusterNode(layout, 1, 1)
	node.RunInBackground = func(work, finish func()) {
		work()
		finish()
	}
	r := &testReplica{Replica: NewReplica(&node.Environment, group), test: t, node: node}
	if err := r.Restore(nil, iterableRecords{}); err != nil {
		t.Fatal(err)
	}
	r.BecomeLeader(1)
	r.stepSplit()
	return r
}

func (r *testReplica) stepSplit() {
	for r.RestoreLocks() {
	}
	for range 8 {
		r.node.AdvanceClock(time.Millisecond)
		r.commitProposals()
	}
}

// takeMessages returns the messages of kind since the last call, and discards the others.
func takeMessages[T protocol.Message](r *testReplica, kind protocol.MessageKind) (messages []T) {
	for reader := (&wire.Reader{Data: r.node.TakeLoopback()}); reader.HasMore(); {
		if _, actual, fields := link.GetMessage(reader); actual == kind {
			message := protocol.NewMessage(kind)
			message.Decode(&wire.Reader{Data: fields})
			messages = append(messages, message.(T))
		}
	}
	return messages
}

func (r *testReplica) deliverPage(attempt protocol.SplitAttempt, index, ackedCount uint64, data []byte) protocol.SplitAck {
	r.test.Helper()
	r.leader.HandleSplitPage(r.node.Self, &protocol.SplitPage{Target: testTarget, Attempt: attempt, Index: index, AckedCount: ackedCount, Data: data})
	r.stepSplit()
	acks := takeMessages[*protocol.SplitAck](r, protocol.MessageSplitAck)
	if len(acks) != 1 {
		r.test.Fatalf("setup: the page has %d acknowledgements", len(acks))
	}
	return *acks[0]
}

func newRecordPage(counter int64) []byte {
	var w wire.Writer
	putRecordWrite(&w, movingKey, protocol.Value{Kind: protocol.ValueCounter, Counter: counter})
	return w.Data
}

// newLockPage has an Add of 1 by testID.
func newLockPage() []byte {
	var table lock.Table
	t := &lock.Transaction{ID: testID}
	record := &lock.Record{Key: movingKey, Value: protocol.Value{Kind: protocol.ValueCounter}}
	table.Try(&lock.Access{Transaction: t, Record: record, Operation: protocol.Operation{Kind: protocol.OperationAdd, Key: movingKey, Delta: 1, Ceiling: 100}})
	var pages pageWriter
	pages.putLocks(movedLocks{id: testID, release: clock.Timestamp(time.Minute), changes: t.GetChanges()})
	return pages.open.Data
}

func newLastPage() []byte {
	var pages pageWriter
	pages.putTransfer(ownershipTransfer{move: testMove, ownership: shardmap.Ownership{Epoch: 1, Range: testMove.Range}})
	return pages.pages[0]
}

func (r *testReplica) requireMovingCounter(expected int64) {
	r.test.Helper()
	r.stepSplit()
	if actual, err := r.GetCommitted(movingKey); err != nil || actual.Counter != expected {
		r.test.Fatalf("the moving counter is %d with the error %v, expected %d", actual.Counter, err, expected)
	}
}

func TestLatePageOverwritesNewerValue(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	r.deliverPage(firstAttempt, 0, 0, newRecordPage(1))
	r.deliverPage(firstAttempt, 1, 1, newRecordPage(2))
	r.deliverPage(firstAttempt, 0, 0, newRecordPage(1))
	r.requireMovingCounter(2)
}

func TestPageOfEarlierAttemptIsApplied(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	r.deliverPage(laterAttempt, 0, 0, newRecordPage(2))
	r.deliverPage(firstAttempt, 1, 1, newRecordPage(1))
	r.requireMovingCounter(2)
}

func TestPageReachesOwner(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	r.deliverPage(firstAttempt, 0, 0, newRecordPage(2))
	r.deliverPage(firstAttempt, 1, 1, newLastPage())
	if ack := r.deliverPage(laterAttempt, 0, 0, newRecordPage(1)); ack.Received != testMove {
		t.Errorf("the acknowledgement is %+v, expected the received move", ack)
	}
	r.StepDown()
	r.BecomeLeader(2)
	r.requireMovingCounter(2)
}

func TestTargetHidesLostPages(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	r.deliverPage(firstAttempt, 0, 0, newRecordPage(1))
	for _, attempt := range []protocol.SplitAttempt{firstAttempt, laterAttempt} {
		if ack := r.deliverPage(attempt, 2, 2, newLastPage()); !ack.IsLost || ack.IsComplete {
			t.Errorf("a target that lacks an acknowledged page answers %+v", ack)
		}
	}
}

func TestRepeatedAttemptDoublesDelta(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	r.deliverPage(firstAttempt, 0, 0, newLockPage())
	// The target erases before it takes a page.
	r.deliverPage(laterAttempt, 0, 0, nil)
	for index, data := range [][]byte{newRecordPage(5), newLockPage(), newLastPage()} {
		r.deliverPage(laterAttempt, uint64(index), uint64(index), data)
	}
	r.StepDown()
	r.BecomeLeader(2)
	r.stepSplit()
	r.deliverCommit()
	r.requireMovingCounter(6)
}

func TestTargetConfirmsReleaseBeforeLastPage(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	r.leader.HandleReleaseQuery(r.node.Self, &protocol.ReleaseQuery{Transaction: testID, Shard: testTarget})
	r.stepSplit()
	if acks := takeMessages[*protocol.ReleaseAck](r, protocol.MessageReleaseAck); len(acks) > 0 {
		t.Error("the target has confirmed the release of a lock that a later page may bring")
	}
}

// acknowledgePages plays a target that has every page so far.
func (r *testReplica) acknowledgePages() {
	if c := r.leader.split.copy; c != nil {
		r.leader.HandleSplitAck(&protocol.SplitAck{Attempt: c.sender.attempt, PageCount: c.sender.ackedCount + uint64(c.sender.unacked.GetLength())})
	}
}

// holdWrite logs an unprepared write of an interactive transaction.
func (r *testReplica) holdWrite(id ident.TransactionID, key protocol.Key) *transaction {
	l := r.leader
	t := l.getTransaction(id, clock.Timestamp(time.Minute))
	t.IsInteractive = true
	operation := protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: protocol.Value{Kind: protocol.ValueCounter, Counter: 1}}
	l.table.Try(&lock.Access{Transaction: &t.Transaction, Record: l.loadRecord(key), Operation: operation})
	l.logTransaction(t)
	return t
}

// beginTestDrain returns once the next step could cut.
func (r *testReplica) beginTestDrain() {
	r.test.Helper()
	for step := 0; r.leader.split.drain == nil; step++ {
		if step == 100 {
			r.test.Fatal("setup: no drain has begun")
		}
		r.acknowledgePages()
		r.commitProposals()
	}
}

func TestFailoverLosesEntriesAfterCut(t *testing.T) {
	r := newSplitReplica(t, environmenttest.Shard)
	// The removal of these locks fills the entry of the cut.
	for index := range 3000 {
		r.holdWrite(getTestID(1), findMovingKey(strconv.Itoa(index)+strings.Repeat("n", 500)))
	}
	last := r.holdWrite(getTestID(2), movingKey).ID
	r.beginTestDrain()
	r.leader.Advance()
	r.leader.batcher.Flush()
	entries := r.node.Proposals
	for r.node.Proposals = nil; r.splitLog.cut.Target == 0; entries = entries[1:] {
		if err := r.Apply(1, entries[0]); err != nil {
			t.Fatal(err)
		}
	}
	if len(entries) == 0 {
		t.Fatal("setup: no entry follows the cut")
	}
	r.StepDown()
	r.BecomeLeader(2)
	r.stepSplit()
	if restored := r.leader.transactions.Get(last); len(restored.getSplitTargets()) != 1 || restored.HasLocks() {
		t.Errorf("the new leader's transaction has the targets %v and %d locks, expected one target and no lock", restored.getSplitTargets(), restored.GetRecordCount())
	}
}

// A leader from before the cut may serve until the end of its lease.
func TestLastPagePrecedesEndOfLease(t *testing.T) {
	r := newSplitReplica(t, environmenttest.Shard)
	r.beginTestDrain()
	r.stepSplit()
	r.StepDown()
	takeMessages[*protocol.SplitPage](r, protocol.MessageSplitPage)
	r.BecomeLeader(2)
	if r.stepSplit(); len(takeMessages[*protocol.SplitPage](r, protocol.MessageSplitPage)) > 0 {
		t.Error("the last page has left within the inherited lease")
	}
	r.node.AdvanceClock(r.node.Settings.Lease)
	if r.stepSplit(); len(takeMessages[*protocol.SplitPage](r, protocol.MessageSplitPage)) == 0 {
		t.Error("the last page has not left after the inherited lease")
	}
}

// logFixturePath has the entries of a source up to its cut, and then those of its target, as cluster version 9 wrote them.
const logFixturePath = "testdata/split-version-9.json"

func TestSplitLogOfVersion9(t *testing.T) {
	var fixture struct{ Source, Target [][]byte }
	text, err := os.ReadFile(logFixturePath)
	if err == nil {
		err = json.Unmarshal(text, &fixture)
	}
	if err != nil {
		t.Fatal(err)
	}
	replayLog := func(group ident.GroupID, entries [][]byte) *testReplica {
		r := newSplitReplica(t, group)
		r.StepDown()
		for _, entry := range entries {
			if err := r.Apply(1, entry); err != nil {
				t.Fatal(err)
			}
		}
		r.BecomeLeader(2)
		r.stepSplit()
		return r
	}
	source, target := replayLog(environmenttest.Shard, fixture.Source), replayLog(testTarget, fixture.Target)
	if held := source.leader.transactions.Get(testID); source.leader.ownsKey(movingKey) || held.HasLocks() || len(held.getSplitTargets()) != 1 {
		t.Error("the source has kept the record or its lock, or names no target")
	}
	resumed := newSplitReplica(t, testTarget)
	for index, data := range source.splitLog.cutPages {
		resumed.deliverPage(firstAttempt, uint64(index), 0, data)
	}
	for _, r := range []*testReplica{target, resumed} {
		if !r.leader.ownsKey(movingKey) || !r.leader.transactions.Get(testID).hasMovedLocks() {
			t.Error("the target lacks the record or its lock")
		}
		r.deliverCommit()
		r.requireMovingCounter(1)
	}
}

func TestCutOmitsUnappliedLock(t *testing.T) {
	r := newSplitReplica(t, environmenttest.Shard)
	r.beginTestDrain()
	reader := r.leader.getTransaction(testID, clock.Timestamp(time.Minute))
	key := lock.NewRangeKey(protocol.NewPrefixRange(protocol.Key{Name: "moving"}))
	r.leader.table.Try(&lock.Access{Transaction: &reader.Transaction, Record: r.leader.loadRecord(key), Operation: protocol.Operation{Kind: protocol.OperationGet, Key: key}})
	r.leader.logTransaction(reader)
	r.stepSplit()
	if decoded, err := decodePage(r.splitLog.cutPages[0]); err != nil || len(decoded.locks) != 1 {
		t.Errorf("the cut has the locks %+v and the error %v, expected the range lock", decoded.locks, err)
	}
}

func TestPromiseOfEarlierDrainCounts(t *testing.T) {
	r := newSplitReplica(t, environmenttest.Shard)
	r.leader.prepareTransaction(r.holdWrite(testID, movingKey))
	r.beginTestDrain()
	earlier := r.leader.split.drain.id
	r.leader.endDrain()
	r.beginTestDrain()
	r.leader.HandleRevoteAck(&protocol.RevoteAck{RevoteQuery: protocol.RevoteQuery{Pair: protocol.Pair{Coordinator: testID.Coordinator},
		Term: testID.Term, Drain: earlier, Sequences: []uint64{testID.Sequence}}})
	if r.stepSplit(); r.splitLog.cut.Target != 0 {
		t.Error("the source has cut on a promise that precedes its last vote")
	}
}

func TestRecoveredSourceServesLostCut(t *testing.T) {
	r := newSplitReplica(t, environmenttest.Shard)
	r.StepDown()
	r.node.Topology.GetGroup(environmenttest.Shard).Descriptor.MinTerm = 1025
	r.BecomeLeader(1025)
	r.node.AdvanceClock(r.node.Settings.Lease)
	r.stepSplit()
	if !r.leader.IsServing() {
		t.Fatal("setup: the leader has no lease")
	}
	if r.leader.canStartCalls() {
		t.Error("the recovered source starts calls before its target has answered")
	}
	r.leader.HandleSplitAck(&protocol.SplitAck{Attempt: r.leader.split.copy.sender.attempt, IsComplete: true, Received: testMove})
	if r.stepSplit(); r.leader.ownsKey(movingKey) || !r.leader.canStartCalls() {
		t.Error("the source owns a record of its target, or starts no call")
	}
}

func TestCheckpointKeepsCut(t *testing.T) {
	r := newSplitReplica(t, environmenttest.Shard)
	r.holdWrite(testID, movingKey)
	r.beginTestDrain()
	r.stepSplit()
	parts, _ := r.BeginCheckpoint()
	var state []byte
	for _, part := range parts {
		state = append(state, part...)
	}
	restored := newTestReplica(t, state).splitLog
	if restored.cut.Target != testTarget || restored.splitState != r.splitLog.splitState || string(restored.cutPages[0]) != string(r.splitLog.cutPages[0]) {
		t.Errorf("the checkpoint has %+v, expected %+v", restored, r.splitLog)
	}
}

func TestSplitDividesLoadAndKeepsHottestKey(t *testing.T) {
	owned := shardmap.HashRange{Lower: 1000, Upper: 9000}
	repeatHashes := func(countsByHash map[uint32]int) (hashes []uint32) {
		for hash, count := range countsByHash {
			for range count {
				hashes = append(hashes, hash)
			}
		}
		return hashes
	}
	for name, test := range map[string]struct {
		counts   map[uint32]int
		expected shardmap.HashRange
	}{
		"too few samples": {map[uint32]int{8000: 3, 8500: 2}, shardmap.HashRange{Lower: 5000, Upper: 9000}},
		"one key":         {map[uint32]int{8000: 100}, shardmap.HashRange{Lower: 1000, Upper: 5000}},
		"hot lower key":   {map[uint32]int{1100: 50, 1200: 20, 1300: 30}, shardmap.HashRange{Lower: 1150, Upper: 9000}},
		"hot upper key":   {map[uint32]int{1100: 30, 1200: 20, 1201: 50}, shardmap.HashRange{Lower: 1000, Upper: 1201}},
	} {
		if actual := selectMovedRange(owned, repeatHashes(test.counts)); actual != test.expected {
			t.Errorf("%s: the moved range is %+v, expected %+v", name, actual, test.expected)
		}
	}
}
