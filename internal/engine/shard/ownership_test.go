package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// releaseHalf applies an ownership record of epoch 1 with the half of the hashes that lacks name.
func (r *testReplica) releaseHalf(name string) (kept shardmap.Ownership) {
	kept = shardmap.Ownership{Epoch: 1, Range: shardmap.GetEvenRange(0, 2)}
	if kept.Contains(false, name) {
		kept.Range = shardmap.GetEvenRange(1, 2)
	}
	var w wire.Writer
	protocol.PutValue(&w, protocol.EncodeOwnership(kept))
	r.store.stageWrite(appendStoredKey(nil, protocol.OwnershipKey), w.Data)
	r.store.applyStaged()
	return kept
}

func requireWrongShard(t *testing.T, err *txerror.Error) {
	t.Helper()
	if err == nil || !errors.Is(err, protocol.ErrWrongShard) {
		t.Errorf("error is %v, expected wrong_shard", err)
	}
}

func TestOperationOnMovedRecord(t *testing.T) {
	r := newServingReplica(t)
	resident, before := r.admitCall(testID), lock.Access{Operation: newIncrement(1, 1)}
	if !resident.Try(&before, 0) || before.Err != nil {
		t.Fatalf("setup: the access before the move has error %v", before.Err)
	}
	r.releaseHalf(getCounterKey(0).Name)
	access := lock.Access{Operation: newIncrement(0, 1)}
	resident.Try(&access, 0)
	requireWrongShard(t, access.Err)
	if r.leader.FindCachedRecord(getCounterKey(0)) != nil {
		t.Error("the leader has cached a record that it does not own")
	}
}

func TestDirectCallOnMovedRecord(t *testing.T) {
	r := newServingReplica(t)
	kept := r.releaseHalf(getCounterKey(0).Name)
	owned := 1
	for !kept.Contains(false, getCounterKey(owned).Name) {
		owned++
	}
	sequence := r.newCall(newIncrement(owned, 1))
	sequence.Flags ^= protocol.CallOperation | protocol.CallSequence
	sequence.Arguments = append(sequence.Arguments, r.newCall(newIncrement(0, 1)).Arguments...)
	lockingRead := r.newCall(protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: getCounterKey(0)})
	for name, call := range map[string]*protocol.Call{
		"slot": r.newCall(newIncrement(0, 1)), "sequence": sequence, "lock": lockingRead, "snapshot read": r.newCounterRead(),
	} {
		if r.leader.TryDirectCall(r.node.Self, call) {
			t.Errorf("%s: the leader executed a direct call on a record that it does not own", name)
		}
	}
	r.grantSlot(9, newIncrement(owned, 1))
}

func TestRecordMovesDuringDirectRead(t *testing.T) {
	r := newServingReplica(t)
	r.callDirectly(r.newFreshRead(5 * time.Millisecond))
	r.releaseHalf("x")
	r.runFor(10 * time.Millisecond)
	requireWrongShard(t, r.requireReplies(protocol.ReplyAborted)[0].Err)
}

func TestRecordMovesDuringLoad(t *testing.T) {
	f := newLoadFixture(t)
	wait := f.startAccess(newIncrement(0, 1))
	f.releaseHalf(getCounterKey(0).Name)
	f.finishReads()
	requireWrongShard(t, wait.Err)
}

func TestRecordMovesDuringSnapshotWait(t *testing.T) {
	r := newServingReplica(t)
	r.prepareWrite()
	reader, timestamp := &ActivityRegistration{leader: r.leader}, r.node.Clock.Tick()
	wait := &Wait{}
	wait.Operation, wait.OnFinish = protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "x"}}, func() {}
	if reader.Try(&wait.Access, timestamp) {
		t.Fatal("setup: the read did not wait for the writer")
	}
	reader.Wait(wait, timestamp)
	r.releaseHalf("x")
	r.deliverCommit()
	r.runFor(time.Millisecond)
	requireWrongShard(t, wait.Err)
}

func TestDeferredCallCachesMovedRecord(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.releaseHalf("x")
	resident := &testResident{}
	r.leader.Admit(&resident.ActivityRegistration, resident, r.newCall(newPut("x", "value")))
	r.runFor(100 * time.Millisecond)
	if r.leader.started.GetLength() != 1 {
		t.Fatal("setup: the call has not started")
	}
	if r.leader.FindCachedRecord(protocol.Key{Name: "x"}) != nil {
		t.Error("the leader has cached a record that it does not own")
	}
}

// newHalvedFixture has eight records with the term "x", of which the shard still owns expected.
func newHalvedFixture(t *testing.T) (f *queryFixture, expected []string) {
	f = newQueryFixture(t, 0)
	for index := range 8 {
		f.commitPut(fmt.Sprint("a", index), "x")
		expected = append(expected, fmt.Sprint("a", index))
	}
	f.writeCheckpoint()
	kept := f.releaseHalf("a1")
	return f, slices.DeleteFunc(expected, func(name string) bool { return !kept.Contains(false, name) })
}

func requireNames(t *testing.T, records []protocol.Record, expected []string) {
	t.Helper()
	var names []string
	for _, record := range records {
		names = append(names, record.Key.Name)
	}
	if slices.Sort(names); len(expected) == 0 || !slices.Equal(names, expected) {
		t.Errorf("the names are %q, expected %q", names, expected)
	}
}

func TestRangeReadIncludesMovedRecords(t *testing.T) {
	f, expected := newHalvedFixture(t)
	query := newPrefixQuery("a")
	query.Epoch = 1
	requireNames(t, f.readRange(&f.admitCall(readerID).ActivityRegistration, query, 0).Records, expected)
}

func TestRangeReadExpectsEarlierEpoch(t *testing.T) {
	f := newQueryFixture(t, 0)
	read := f.admitCall(readerID).BeginRangeRead(newPrefixQuery("a"), firstChild, 0)
	if _, err := read.Step(); err != nil || read.IsFinished() {
		t.Fatalf("setup: the first step has finished the read, with error %v", err)
	}
	read.Load()
	f.releaseHalf("a1")
	_, err := read.Step()
	requireWrongShard(t, err)
}

func TestIndexReadIncludesMovedRecords(t *testing.T) {
	f, expected := newHalvedFixture(t)
	query := &protocol.Query{Index: lastByteIndex.Name, Term: "x", Limit: 100, Epoch: 1}
	read, err := (&ActivityRegistration{leader: f.leader}).BeginIndexRead(query, f.node.Clock.Tick())
	for err == nil && !read.IsFinished() {
		_, err = read.Step()
	}
	if err != nil {
		t.Fatal("setup:", err)
	}
	defer read.Close()
	var records []protocol.Record
	for key, err := range read.IterateCandidates() {
		if err != nil {
			t.Fatal("setup:", err)
		}
		records = append(records, protocol.Record{Key: key})
	}
	requireNames(t, records, expected)
}

func TestIndexReadExpectsEarlierEpoch(t *testing.T) {
	f := newQueryFixture(t, 0)
	read, err := (&ActivityRegistration{leader: f.leader}).BeginIndexRead(&protocol.Query{Index: lastByteIndex.Name, Term: "x", Limit: 2}, f.node.Clock.Tick())
	if err != nil {
		t.Fatal("setup:", err)
	}
	defer read.Close()
	f.releaseHalf("a1")
	_, err = read.Step()
	requireWrongShard(t, err)
}

func TestViewIncludesMovedRecords(t *testing.T) {
	f, expected := newHalvedFixture(t)
	id, prefix := protocol.ViewID{Timestamp: f.node.Clock.Tick()}, protocol.NewPrefix(protocol.SpaceSite, "a")
	pin, err := f.leader.BeginPin(id, prefix, 1, time.Minute, nil)
	for err == nil && !pin.IsFinished() {
		_, err = pin.Step(16)
		pin.Merge()
	}
	if err != nil {
		t.Fatal("setup:", err)
	}
	requireNames(t, f.readView(pin.view, prefix), expected)
}

func TestPinExpectsEarlierEpoch(t *testing.T) {
	f, _ := newHalvedFixture(t)
	_, err := f.leader.BeginPin(protocol.ViewID{Timestamp: f.node.Clock.Tick()}, "", 0, time.Minute, nil)
	requireWrongShard(t, err)
}

func TestRecordsMoveDuringPin(t *testing.T) {
	f := newQueryFixture(t, 0)
	_, err := f.pinView(protocol.ViewID{Timestamp: f.node.Clock.Tick()}, "", func() { f.releaseHalf("a1") })
	requireWrongShard(t, err)
}

func TestTargetOverlooksCopiedTimers(t *testing.T) {
	f := newPinFixture(t, 1)
	f.store.stageWrite(appendStoredKey(nil, protocol.NewTimerKey(300, "name")), []byte{byte(protocol.ValueBytes), 0})
	f.store.applyStaged()
	f.leader.TakeTimerBound()()
	f.releaseHalf("x")
	if bound := f.leader.TakeTimerBound()(); bound > 300 {
		t.Errorf("the bound after the change of ownership is %d, expected at most 300", bound)
	}
}

func TestShardWithoutRecordIgnoresTopology(t *testing.T) {
	r := newServingReplica(t)
	if _, err := r.GetOwnership(); err != nil {
		t.Fatal("setup:", err)
	}
	r.publishSplit()
	if actual, err := r.GetOwnership(); err != nil || actual.Epoch != 1 || actual.Range != shardmap.GetEvenRange(0, 2) {
		t.Errorf("the shard has epoch %d and range %+v with error %v, expected the lower half in epoch 1", actual.Epoch, actual.Range, err)
	}
}

// publishSplit gives the node a topology in which the shard has split, and returns the target.
func (r *testReplica) publishSplit() (target ident.GroupID) {
	added, err := r.node.Topology.ApplyChanges(topology.NewSplitGoal(nil, r.leader.getName()))
	if err == nil {
		target = added.FindUnfinishedSplit(r.group)
		r.node.Topology, err = added.ApplyChanges(added.NewMoveChange(shardmap.Move{Source: r.group, Target: target, Range: shardmap.GetEvenRange(1, 2)}))
	}
	if err != nil {
		r.test.Fatal("setup:", err)
	}
	return target
}

// newPublishedTarget returns a target without a log, and a timestamp from before its split.
func newPublishedTarget(t *testing.T) (r *testReplica, beforeSplit clock.Timestamp) {
	r = newServingReplica(t)
	beforeSplit = r.node.Clock.Tick()
	r.group = r.publishSplit()
	r.store.ownership = ownershipCache{}
	return r, beforeSplit
}

func (r *testReplica) requireLostRecords(timestamp clock.Timestamp) {
	r.test.Helper()
	report, _ := r.GetGapReport()
	isExpected := func(g gap.Gap) bool {
		return g.Causes&gap.LostRecords != 0 && g.Contains(testID.Coordinator, timestamp)
	}
	if !slices.ContainsFunc(report.Gaps, isExpected) {
		r.test.Errorf("the gaps are %+v, expected lost records at timestamp %d", report.Gaps, timestamp)
	}
}

func TestTargetLosesCopyWithoutGap(t *testing.T) {
	r, beforeSplit := newPublishedTarget(t)
	r.recoverGroup(r.group, 0)
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 1, IsFromLeader: true})
	r.requireLostRecords(beforeSplit)
}

func TestDamagedTargetOmitsCopyFromGap(t *testing.T) {
	r, beforeSplit := newPublishedTarget(t)
	r.restartFromCheckpoint()
	r.commitProposals()
	if report, _ := r.GetGapReport(); len(report.Gaps) > 0 {
		t.Errorf("a target whose cluster has started with empty disks reports the gaps %+v", report.Gaps)
	}
	r.recoverGroup(r.group, gap.LostRecords)
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 1, IsFromLeader: true})
	r.requireLostRecords(beforeSplit)
}

// deliverCopy completes the copy of a target, and returns the timestamp of a commit in it.
func (r *testReplica) deliverCopy() (committedAt clock.Timestamp) {
	committedAt = r.node.Clock.Tick()
	var pages pageWriter
	ownership := shardmap.Ownership{Epoch: 1, Range: testMove.Range}
	pages.putTransfer(ownershipTransfer{move: testMove, ownership: ownership, cutAt: r.node.Clock.Tick()})
	r.deliverPage(firstAttempt, 0, 0, newRecordPage(1))
	r.deliverPage(firstAttempt, 1, 1, pages.pages[0])
	return committedAt
}

func TestCopyKeepsLostDecisionWithoutGap(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	lastKept := r.node.Clock.Tick()
	committedAt := r.deliverCopy()
	r.recoverWithoutPlan(testID.Coordinator)
	r.sendRecoveredOutcomes(newLossOutcomes(protocol.Loss{MinTerm: recoveredTerm, From: lastKept}))
	r.requireGap(gap.AcceptedLoss, committedAt)
}

// The first comparison of a new target finds every past loss, perhaps only after a short copy.
func TestSplitAfterRecoveryReportsNoGap(t *testing.T) {
	r := newSplitReplica(t, testTarget)
	lastKept := r.node.Clock.Tick()
	r.recoverWithoutPlan(testID.Coordinator)
	r.node.AdvanceClock(time.Minute) // The lease of the first leader ends.
	r.stepSplit()
	r.deliverCopy()
	r.sendRecoveredOutcomes(newLossOutcomes(protocol.Loss{MinTerm: recoveredTerm, From: lastKept}))
	if report, _ := r.GetGapReport(); !report.IsComplete || len(report.Gaps) > 0 {
		t.Errorf("the report is %+v, expected a complete one without gaps", report)
	}
}
