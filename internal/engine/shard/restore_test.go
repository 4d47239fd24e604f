package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// restoreDuringRound elects the leader of a largeFixture again, with testID as one of many cohort members. It
// receives round, as a full one, after the first step of its restoration.
func restoreDuringRound(t *testing.T, round protocol.Extend) *largeFixture {
	const memberCount, release = 10, clock.Timestamp(time.Minute)
	f := newLargeFixture(t)
	for sequence := range uint64(memberCount) {
		f.leader.addMember(ident.TransactionID{Coordinator: testID.Coordinator, Term: testID.Term, Sequence: memberCount - sequence}, release)
	}
	f.resident.Leave()
	f.commitProposals()
	f.StepDown()
	f.BecomeLeader(2)
	round.Pair, round.Term, round.Release, round.IsFull = protocol.Pair{Coordinator: testID.Coordinator, Shard: f.group}, testID.Term, release, true
	if !f.leader.isRestoringHeaders() || !f.HandleExtend(f.node.Self, &round) {
		t.Fatal("setup: the round did not arrive before the last header")
	}
	for f.leader.isRestoringHeaders() {
		f.RestoreLocks()
	}
	for f.leader.rounds.GetLength() > 0 {
		f.leader.roundBudget.Renew()
		f.leader.advanceRounds()
	}
	if count := len(slices.Collect(f.leader.getOrigin(testID.Coordinator).iterateTransactions())); count < f.leader.restoration.lockless.GetLength() {
		t.Fatalf("the round left %d transactions, and more than that await their locks", count)
	}
	for f.RestoreLocks() {
		f.applyProposals()
	}
	f.runSteps(largeCount)
	return f
}

func TestRoundEndsUnrestoredTransaction(t *testing.T) {
	if count := restoreDuringRound(t, protocol.Extend{}).countLockedRecords(); count != largeCount {
		t.Errorf("a transaction that left its cohort has %d locks before its release time, expected %d", count, largeCount)
	}
}

func TestRoundMissesUnrestoredMember(t *testing.T) {
	f := restoreDuringRound(t, protocol.Extend{Joins: []uint64{testID.Sequence}})
	if count := f.leader.getOrigin(testID.Coordinator).cohort.others.GetLength(); count != 1 {
		t.Errorf("the cohort has %d members after a full round that named 1", count)
	}
}

func TestRestorationDropsFailuresOfRound(t *testing.T) {
	failures := protocol.MemberFailures{Sequence: testID.Sequence, Failures: []nesting.Fact{{Status: nesting.Aborted}}}
	f := restoreDuringRound(t, protocol.Extend{Joins: []uint64{testID.Sequence}, Failures: []protocol.MemberFailures{failures}})
	if count := f.countLockedRecords(); count != 0 {
		t.Errorf("a failed child has %d locks, expected none", count)
	}
}
