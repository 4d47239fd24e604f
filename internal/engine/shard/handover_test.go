package shard

import (
	"reflect"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func (r *testReplica) commitHandover() {
	r.PrepareHandover()
	r.commitProposals()
	if !r.PrepareHandover() {
		r.test.Fatal("setup: the leader is not ready after the commit of its handover")
	}
}

// isServingAtOnce ends the term, and reports whether the leader of termCount terms later serves without an entry of its own.
func (r *testReplica) isServingAtOnce(termCount uint64) bool {
	term := r.leader.term + termCount
	r.StepDown()
	r.BecomeLeader(term)
	r.node.AdvanceClock(time.Millisecond)
	return r.leader.IsServing()
}

func TestSuccessorContinuesLease(t *testing.T) {
	r := newServingReplica(t)
	r.prepareWrite()
	r.PrepareHandover()
	r.deliverCommit()
	r.commitProposals()
	if !r.isServingAtOnce(1) {
		t.Error("the successor does not serve")
	}
}

func TestPredecessorServesAfterHandover(t *testing.T) {
	r := newServingReplica(t)
	r.PrepareHandover()
	if r.leader.IsServing() {
		t.Error("the leader serves after it has proposed a handover")
	}
}

// The leader of the term in between may have served without committing an entry.
func TestTwoSuccessorsShareLease(t *testing.T) {
	r := newServingReplica(t)
	r.commitHandover()
	if r.isServingAtOnce(2) {
		t.Error("the leader of the second term after the handover serves within the lease")
	}
}

func TestCanceledHandoverServesEarly(t *testing.T) {
	r := newServingReplica(t)
	r.commitHandover()
	r.CancelHandover()
	if r.leader.IsServing() {
		t.Error("the leader serves before the cancellation has committed")
	}
}

func TestCanceledHandoverPassesLease(t *testing.T) {
	r := newServingReplica(t)
	r.commitHandover()
	r.CancelHandover()
	r.commitProposals()
	if !r.leader.IsServing() {
		t.Fatal("setup: the leader does not serve after the cancellation has committed")
	}
	if r.isServingAtOnce(1) {
		t.Error("the next leader serves within the lease of one that has cancelled its handover")
	}
}

func TestHandoverEndsInheritedLease(t *testing.T) {
	r := newServingReplica(t)
	r.isServingAtOnce(1)
	r.commitProposals()
	r.commitHandover()
	if r.isServingAtOnce(1) {
		t.Error("the third leader serves within the lease of the first")
	}
}

func TestScanReadsVersionsOfPredecessor(t *testing.T) {
	for seed := range uint64(20) {
		f := newPinFixture(t, seed)
		f.runRandomEvents(100, time.Millisecond)
		id := protocol.ViewID{Token: 1, Timestamp: f.node.Clock.Tick()}
		f.runRandomEvents(100, time.Millisecond)
		f.commitHandover()
		f.isServingAtOnce(1)
		view, err := f.pinView(id, "", func() { f.runRandomEvents(1, time.Millisecond) })
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if actual, expected := f.readView(view, ""), f.getExpectedRecords("", id.Timestamp); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: the view has %v, expected %v", seed, actual, expected)
		}
	}
}

func TestHandoverCopiesOnlyNewestVersions(t *testing.T) {
	r := newServingReplica(t)
	record, previous := r.leader.loadRecord(getCounterKey(0)), protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, protocol.MaxValueBytes/4)}
	for range 32 {
		r.node.AdvanceClock(time.Millisecond)
		r.leader.versions.addVersion(record, previous, false, testID.Coordinator, r.node.Clock.GetNow(), r.node.Clock.GetNow())
	}
	now := r.node.Clock.GetNow()
	r.commitHandover()
	r.isServingAtOnce(1)
	if age := now.Sub(r.leader.versions.oldest); age < 3*time.Millisecond || age > 8*time.Millisecond {
		t.Errorf("the successor has the versions of %s, expected those of 3 to 8 ms", age)
	}
}

func TestLeaderLeavesEarlyOnlyIfSlowAndWithoutLease(t *testing.T) {
	r := newServingReplica(t)
	r.SetSuccessor(2, true)
	r.PrepareHandover()
	batch := r.leader.handover.batch
	if r.MayLeaveEarly(batch) {
		t.Error("the leader leaves while its lease holds")
	}
	r.node.AdvanceClock(r.env.Settings.Lease)
	if r.MayLeaveEarly(batch-1) || !r.MayLeaveEarly(batch) {
		t.Error("MayLeaveEarly must be true exactly once the handover entry is proposed")
	}
	if r.SetSuccessor(2, false); r.MayLeaveEarly(batch) {
		t.Error("a leader that is not slow leaves early")
	}
}
