package topology

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestHashRangesAgreeWithLocateKey(t *testing.T) {
	var sites []SiteSpec
	for index, shardCount := range []int{1, 7, MaxGroupsPerSite} {
		sites = append(sites, SiteSpec{Name: fmt.Sprint(index), Nodes: []string{fmt.Sprint(index)}, ShardCount: shardCount})
	}
	layout, err := Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	for number := range 30_000 {
		name := fmt.Sprint(number)
		owned := layout.FindDescriptor(layout.LocateKey(sites[number%len(sites)].Name, name)).HashRange
		if hash := shardmap.HashName(name); !owned.Contains(hash) {
			t.Fatalf("hash %d of %q is outside the range %+v of its shard", hash, name, owned)
		}
	}
}

func TestDirectoryKeepsTheNewestDescriptorWhoseNodesItKnows(t *testing.T) {
	initial, _ := buildVersions(t)
	group := initial.FindGroup("b/shard-1")
	logged := group.Descriptor.WithMemberState(5, MemberLearner)
	logged.Epoch = 1
	var w wire.Writer
	PutDescriptor(&w, &logged)
	decoded := map[ident.GroupID]*Descriptor{group.ID: new(GetDescriptor(&wire.Reader{Data: w.Data}))}
	getDescriptor := func(id ident.GroupID) *Descriptor { return decoded[id] }
	if initial.MergeDescriptors(getDescriptor) != initial {
		t.Error("a topology without node 5 took a descriptor that names it")
	}
	added, err := initial.ApplyChanges(testChanges[0])
	if err != nil {
		t.Fatal(err)
	}
	// The second change gives the group another descriptor of epoch 0.
	merged, err := added.MergeDescriptors(getDescriptor).MergeChanges(testChanges)
	if err != nil || !reflect.DeepEqual(*merged.FindDescriptor(group.ID), logged) || added.FindDescriptor(group.ID).Epoch != 0 {
		t.Errorf("merged topology = %+v, %v; expected the descriptor %+v in it alone", merged, err, logged)
	}
}
