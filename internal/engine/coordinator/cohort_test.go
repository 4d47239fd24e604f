package coordinator

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestJoinPrecedesItsLeave(t *testing.T) {
	const budget, memberCount = 8, 100
	replica, node := newTestReplica(t, nil)
	node.Settings.StepBudget = budget
	replica.BecomeLeader(1)
	leader := replica.leader
	var members []*Membership
	for range memberCount {
		entry := &Entry{}
		leader.Begin(entry, &testRoot{}, true)
		members = append(members, leader.Enrol(entry, environmenttest.Shard))
	}
	finishRound := func() (round protocol.Extend, stepCount int) {
		for hasMore := true; hasMore; stepCount++ {
			hasMore = leader.Advance()
		}
		for r := (&wire.Reader{Data: node.TakeLoopback()}); r.HasMore(); {
			_, kind, fields := link.GetMessage(r)
			if kind == protocol.MessageExtend {
				round.Decode(&wire.Reader{Data: fields})
			}
		}
		return round, stepCount
	}

	node.AdvanceClock(node.Settings.CohortPeriod)
	leader.Advance()
	members[0].Leave()
	leader.Enrol(members[0].entry, environmenttest.Shard)
	first, stepCount := finishRound()
	if stepCount < memberCount/budget {
		t.Errorf("a round of %d members took %d steps with the budget %d", len(first.Joins), stepCount, budget)
	}
	node.AdvanceClock(node.Settings.CohortPeriod)
	second, _ := finishRound()
	if expected := first.Joins[:1]; !slices.Equal(second.Leaves, expected) || !slices.Equal(second.Joins, expected) {
		t.Errorf("the next round has the leaves %v and the joins %v, expected %v for both", second.Leaves, second.Joins, expected)
	}

	leader.HandleExtendAck(&protocol.ExtendAck{Pair: second.Pair, Term: second.Term, Round: second.Round, HasGap: true})
	node.AdvanceClock(node.Settings.CohortPeriod)
	leader.Advance()
	members[memberCount/2].Leave()
	full, _ := finishRound()
	slices.Sort(full.Joins)
	if expected := slices.Delete(first.Joins, memberCount/2, memberCount/2+1); !full.IsFull || !slices.Equal(slices.Compact(full.Joins), expected) {
		t.Errorf("the round after a gap is %+v, expected a full one with %v", full, expected)
	}
}
