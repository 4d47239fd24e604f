package simulation_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The leader of a new shard crashes before it has stored evidence of its entries, and is then replaced and removed.
func TestRemovedVoterWithoutEvidenceKeepsReplica(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	source := s.addSiteOnItsNode(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "source", ShardCount: 1, CoordinatorCount: 1, ReplicaSites: [...]string{"site-1", "site-2"}})
	s.waitUntil("the first commit", func() bool {
		groups := source.GetEngine().GetStatus().Groups
		return len(groups) == 2 && groups[0].CommitIndex > 0 && groups[1].CommitIndex > 0
	})
	source.Crash(false)
	voters := [...]string{"node-3", "node-1", "node-2"}
	for _, change := range []topology.Change{
		{Kind: topology.ChangeRecordVoters, Group: "added/shard-1", Voters: voters},
		{Kind: topology.ChangeRecordVoters, Group: "added/coordinator-1", Voters: voters},
		{Kind: topology.ChangeRemoveNode, Node: "source"},
	} {
		if err := s.proposeChange(s.GetNode(1).GetEngine().GetTopology(), change); err != nil {
			t.Fatal(err)
		}
		s.RunFor(2 * time.Second)
	}
	source.Start()
	s.RunFor(30 * time.Second)
	if replicaCount := len(source.GetEngine().GetStatus().Groups); replicaCount != 2 {
		t.Errorf("the removed node has %d replicas, expected 2", replicaCount)
	}
}
