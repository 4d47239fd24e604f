package coordinator

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// splitRoot ignores what an acknowledgement names.
type splitRoot struct{ testRoot }

func (*splitRoot) HandleCallees(ident.GroupID, []ident.GroupID) {}
func (*splitRoot) HandleSplitTarget(ident.GroupID)              {}

func TestAckWithUnknownTargetCounts(t *testing.T) {
	replica, node := newTestReplica(t, nil)
	replica.BecomeLeader(1)
	leader, entry := replica.leader, &Entry{}
	leader.Begin(entry, &splitRoot{}, true)
	member := leader.Enrol(entry, environmenttest.Shard)
	node.AdvanceClock(node.Settings.CohortPeriod)
	leader.Advance()
	acknowledgeRound := func(target ident.GroupID) {
		leader.HandleExtendAck(&protocol.ExtendAck{Pair: protocol.Pair{Coordinator: environmenttest.Coordinator, Shard: environmenttest.Shard},
			Term: 1, Round: 1, Release: 5, Callees: []protocol.MemberCallees{{Sequence: entry.ID.Sequence, SplitTargets: []ident.GroupID{target}}}})
	}
	if acknowledgeRound(ident.GroupID(len(node.Topology.Groups) + 1)); member.GetRelease() != 0 {
		t.Error("the release time counts, although the topology lacks a shard that has locks of the member")
	}
	if acknowledgeRound(3); member.GetRelease() != 5 {
		t.Errorf("the release time is %d with a known target, expected 5", member.GetRelease())
	}
}
