package topology

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func addCreators(change Change, names ...string) Change {
	change.Creators = newSiteChange(names...).Creators
	return change
}

func applyChanges(t *testing.T, layout *Topology, changes ...Change) *Topology {
	t.Helper()
	next, err := layout.ApplyChanges(changes...)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestAddedShardOwnsNothingUntilItsSplitHasFinished(t *testing.T) {
	initial, _ := buildVersions(t)
	source, goal := initial.FindGroup("b/shard-1").ID, NewSplitGoal(nil, "b/shard-1")
	added := applyChanges(t, initial, addCreators(goal, "b1", "c1", "d1"))
	target := added.FindGroup("b/shard-2")
	if !slices.Equal(target.Initial.Placement, []ident.NodeID{2, 3, 4}) || added.FindCreator(target.ID, 3).Node != "c1" {
		t.Errorf("added shard = %+v", target)
	}
	if owners := added.ListOwners("b"); len(owners) != 1 || added.FindUnfinishedSplit(source) != target.ID || len(initial.Sites[1].Shards) != 1 {
		t.Errorf("owners = %v, unfinished split = %d", owners, added.FindUnfinishedSplit(source))
	}
	if repeat := NewSplitGoal(added.Changes, "b/shard-1"); repeat != goal {
		t.Errorf("the goal during the split is %+v, expected %+v", repeat, goal)
	}
	for _, name := range []string{"b/shard-1", "b/shard-2", "b/coordinator-1", "unknown"} {
		if _, err := added.ApplyChanges(NewSplitGoal(nil, name)); err == nil {
			t.Errorf("a split of %s is accepted", name)
		}
	}
	move := shardmap.Move{Source: source, Target: target.ID, Range: shardmap.GetEvenRange(1, 2)}
	finished := applyChanges(t, added, added.NewMoveChange(move), NewSplitGoal(nil, "b/shard-2"))
	if finished.FindUnfinishedSplit(source) != 0 || NewSplitGoal(finished.Changes, "b/shard-1").ShardCount != 2 {
		t.Error("the split is unfinished after its move")
	}
	last := finished.FindGroup("b/shard-3").ID
	if !finished.IsSplitFrom(last, source) || !finished.IsSplitFrom(last, last) || finished.IsSplitFrom(source, last) || finished.IsSplitFrom(last, 1) {
		t.Error("IsSplitFrom differs from the order of the splits")
	}
}

func TestAddedCoordinatorSurvivesTheEncoding(t *testing.T) {
	initial, _ := buildVersions(t)
	changes := []Change{addCreators(Change{Kind: ChangeAddGroup, Site: "a", CoordinatorCount: 2}, "a1", "b1", "c1"), NewSplitGoal(nil, "a/shard-1")}
	var w wire.Writer
	PutChanges(&w, changes)
	next := applyChanges(t, initial, GetChanges(&wire.Reader{Data: w.Data})...)
	group := next.FindGroup("a/coordinator-2")
	if !slices.Equal(next.Changes, changes) || group.Role != RoleCoordinator || !group.IsAdded || next.GetGroup(group.ID-1).IsAdded {
		t.Errorf("changes = %+v, added coordinator = %+v", next.Changes, group)
	}
}

func TestShardWithNothingToDivideIsNotSplit(t *testing.T) {
	initial, _ := buildVersions(t)
	source, goal := initial.FindGroup("b/shard-1").ID, NewSplitGoal(nil, "b/shard-1")
	owned := initial.shardMap.GetOwnership(source)
	var partitions []uint64
	for partition := range shardmap.PartitionCount {
		if owned.Partitions.Contains(partition) {
			partitions = append(partitions, uint64(partition))
		}
	}
	for _, test := range []struct {
		hashCount, partitionCount uint64
		isAccepted                bool
	}{{1, 0, false}, {1, 1, false}, {2, 0, true}, {1, 2, true}} {
		added := applyChanges(t, initial, goal)
		finished := applyChanges(t, added, added.NewMoveChange(shardmap.Move{Source: source, Target: added.FindUnfinishedSplit(source),
			Range:      shardmap.HashRange{Lower: test.hashCount, Upper: owned.Range.Upper},
			Partitions: shardmap.HashRange{Lower: partitions[test.partitionCount], Upper: shardmap.PartitionCount}}))
		if _, err := finished.ApplyChanges(NewSplitGoal(finished.Changes, "b/shard-1")); (err == nil) != test.isAccepted {
			t.Errorf("the split gives the error %v, expected %+v", err, test)
		}
	}
}
