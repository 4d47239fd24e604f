package shard

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestCalleeKeepsUnnamedMember(t *testing.T) {
	f := newLargeFixture(t)
	round := protocol.Extend{Pair: protocol.Pair{Coordinator: testID.Coordinator, Shard: f.group}, Term: testID.Term, Round: 1,
		Release: f.node.Clock.GetNow().Add(time.Minute), IsFull: true}
	for offset := range uint64(largeCount) {
		round.Joins = append(round.Joins, testID.Sequence+offset)
	}
	f.leader.HandleExtend(f.node.Self, &round)
	c, firstRelease := &f.leader.getOrigin(testID.Coordinator).cohort, round.Release
	for previousCount := 0; c.release != firstRelease; f.runSteps(1) {
		if count := c.others.GetLength() - previousCount; count > testBudget {
			t.Fatalf("one step added %d members, above its budget %d", count, testBudget)
		}
		previousCount = c.others.GetLength()
	}

	// The next full round omits testID, which meanwhile gets a callee.
	round.Round, round.Release, round.Joins = 3, firstRelease.Add(time.Minute), round.Joins[1:]
	f.leader.HandleExtend(f.node.Self, &round)
	f.runSteps(1)
	if c.release != firstRelease {
		t.Fatalf("a round of %d members took effect within two steps with the budget %d", largeCount, testBudget)
	}
	for !f.resident.transaction.long.isUnnamed || (*f.leader.rounds.Get(0)).message.IsFull {
		f.runSteps(1)
	}
	f.resident.AddCallee(f.group)
	f.runSteps(largeCount)
	if c.release != round.Release || c.others.GetLength() != len(round.Joins) {
		t.Errorf("%d members have the release time %d, expected %d with %d", c.others.GetLength(), c.release, len(round.Joins), round.Release)
	}
	if actual := f.resident.GetRelease(); actual != firstRelease {
		t.Errorf("the omitted member has the release time %d, expected %d", actual, firstRelease)
	}
}

// requireMemberSurvivesLateRound enrols a transaction without a lock in round 2, calls interpose, and then delivers round 1.
func requireMemberSurvivesLateRound(t *testing.T, interpose func(*testReplica)) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.commitProposals()
	first := protocol.Extend{Pair: protocol.Pair{Coordinator: testID.Coordinator, Shard: r.group}, Term: testID.Term, Round: 1,
		Release: r.node.Clock.GetNow().Add(time.Minute), IsFull: true}
	second := first
	second.Round, second.Release, second.Joins = 2, first.Release.Add(time.Second), []uint64{testID.Sequence}
	r.leader.HandleExtend(r.node.Self, &second)
	r.commitProposals()
	interpose(r)
	if r.leader.transactions.Get(testID) == nil {
		t.Fatal("setup: round 2 has not enrolled the transaction")
	}
	r.leader.HandleExtend(r.node.Self, &first)
	r.commitProposals()
	if actual := r.leader.getTransaction(testID, first.Release).getRelease(); actual < second.Release {
		t.Errorf("a late call gets the release time %d, below the acknowledged %d", actual, second.Release)
	}
}

func TestLateFullRoundRemovesMember(t *testing.T) {
	requireMemberSurvivesLateRound(t, func(*testReplica) {})
}

func TestLateFullRoundReachesSuccessor(t *testing.T) {
	requireMemberSurvivesLateRound(t, func(r *testReplica) {
		r.StepDown()
		r.BecomeLeader(2)
		for r.RestoreLocks() {
			r.applyProposals()
		}
		r.commitProposals()
	})
}
