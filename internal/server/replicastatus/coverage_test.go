package replicastatus_test

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/server/replicastatus"
)

func TestRecoveryLeavesRecordsWithoutOwner(t *testing.T) {
	initial := environmenttest.NewTopology(t)
	splitting, err := initial.ApplyChanges(topology.NewSplitGoal(nil, initial.GetGroup(environmenttest.Shard).Name))
	if err != nil {
		t.Fatal("setup:", err)
	}
	for name, test := range map[string]struct {
		layout       *topology.Topology
		epoch        uint64
		isCovered    bool
		problemCount int
	}{
		"before the cut":         {layout: splitting, isCovered: true},
		"before the publication": {layout: splitting, epoch: 1},
		"lost topology change":   {layout: initial, epoch: 1, problemCount: 1},
	} {
		directory := &adminv1.DirectoryStatus{}
		replicastatus.AddGaps(directory, test.layout, []gap.Report{{Shard: environmenttest.Shard, OwnershipEpoch: test.epoch}})
		err := admin.CheckCoverage(&adminv1.ClusterStatus{Nodes: []*adminv1.NodeStatus{{Name: "a1", Directory: directory}}}, nil)
		if (err == nil) != test.isCovered || len(directory.Problems) != test.problemCount {
			t.Errorf("%s: the coverage has error %v and problems %q, expected %+v", name, err, directory.Problems, test)
		}
	}
}

func TestSplitThatCannotFinishIsProblem(t *testing.T) {
	initial := environmenttest.NewTopology(t)
	layout, err := initial.ApplyChanges(topology.NewSplitGoal(nil, initial.GetGroup(environmenttest.Shard).Name))
	if err != nil {
		t.Fatal("setup:", err)
	}
	target := layout.FindUnfinishedSplit(environmenttest.Shard)
	for hashRange, problemCount := range map[shardmap.HashRange]int{shardmap.GetEvenRange(1, 2): 0, {}: 1} {
		directory, move := &adminv1.DirectoryStatus{}, shardmap.Move{Source: environmenttest.Shard, Target: target, Range: hashRange}
		replicastatus.AddGaps(directory, layout, []gap.Report{{Shard: target, OwnershipEpoch: 1, ReceivedMove: move}})
		if len(directory.Problems) != problemCount {
			t.Errorf("the move %+v gives the problems %q, expected %d", move, directory.Problems, problemCount)
		}
	}
}
