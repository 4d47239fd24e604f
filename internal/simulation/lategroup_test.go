package simulation_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// Both followers of a new site have lost their logs and stores in turn, and have been repaired.
func TestNewSiteStartsBesideRepairedNodes(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	for _, id := range []ident.NodeID{4, 5} {
		node := s.GetNode(id)
		node.Crash(true)
		node.GetDisk().DamageLog(1<<20, 0)
		node.GetDisk().DamageRange(storage.KeyRange{Upper: []byte{0xff}})
		node.Start()
		s.RunFor(5 * time.Second)
		s.waitUntil("the repair", func() bool { return node.GetEngine().GetStatus().IsSettled })
	}
	added := s.addNode(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "added", ShardCount: 1, CoordinatorCount: 1, ReplicaSites: [...]string{"site-4", "site-5"}})
	s.commitTransaction(added.GetID(), func(root *activity.Activity) error { return s.writeCounter(root, siteCount+1, "x", 1) })
}
