package topology

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

var testChanges = []Change{
	{Kind: ChangeAddNode, Node: "a2", Site: "a", PeerAddress: "host:1", ClientAddress: "host:2"},
	{Kind: ChangeMoveReplica, Group: "b/shard-1", Node: "a2"},
	{Kind: ChangeAddSite, Node: "e1", Site: "e", ShardCount: 2, CoordinatorCount: 1, ReplicaSites: [...]string{"c", "d"}},
	{Kind: ChangeAddNode, Node: "a3", Site: "a"},
	{Kind: ChangeRemoveNode, Node: "a3"},
	{Kind: ChangeRecordVoters, Group: "c/shard-1", Voters: [...]string{"c1", "e1", "b1"}},
}

func buildVersions(t *testing.T) (initial, changed *Topology) {
	t.Helper()
	var sites []SiteSpec
	for _, name := range []string{"a", "b", "c", "d"} {
		sites = append(sites, SiteSpec{Name: name, Nodes: []string{name + "1"}})
	}
	initial, err := Build(sites, func(from, to int) time.Duration { return GetRingRoundTrip(from, to, len(sites), 10, 20) })
	if err == nil {
		changed, err = initial.ApplyChanges(testChanges...)
	}
	if err != nil {
		t.Fatal(err)
	}
	return initial, changed
}

func TestChangesKeepIDsKeysAndEarlierVersions(t *testing.T) {
	initial, changed := buildVersions(t)
	if group := changed.FindGroup("b/shard-1"); !slices.Equal(group.Replicas, []ident.NodeID{2, 3, 5}) || group.Descriptor.Origin != 2 {
		t.Errorf("moved group = %+v", group)
	}
	if group := changed.FindGroup("e/shard-2"); group.ID != 10 || !slices.Equal(group.Replicas, []ident.NodeID{6, 3, 4}) {
		t.Errorf("added group = %+v", group)
	}
	if nodes := changed.Sites[0].Nodes; !slices.Equal(nodes, []ident.NodeID{1, 5}) || len(changed.ListMembers()) != 6 {
		t.Errorf("nodes of site a = %v, members = %v", nodes, changed.ListMembers())
	}
	if roundTrip := changed.GetRoundTrip(4, 0); roundTrip != 20 {
		t.Errorf("round trip from site e to site a = %d, expected that of site c", roundTrip)
	}
	for number := range 1000 {
		if name := fmt.Sprint(number); changed.LocateKey("", name) != initial.LocateKey("", name) {
			t.Fatalf("global key %q has moved", name)
		}
	}
	fresh, _ := buildVersions(t)
	if changed.GetInitial() != initial || initial.FindSite("e") != nil || !reflect.DeepEqual(initial.Groups, fresh.Groups) ||
		!slices.Equal(initial.FindGroup("b/shard-1").Replicas, []ident.NodeID{2, 3, 1}) || len(initial.Sites[0].Nodes) != 1 {
		t.Errorf("version 0 has changed: %+v", initial)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	_, changed := buildVersions(t)
	newSite := func(name string, shardCount uint32, replicaSites ...string) Change {
		return Change{Kind: ChangeAddSite, Node: "f1", Site: name, ShardCount: shardCount, CoordinatorCount: 1, ReplicaSites: [2]string(replicaSites)}
	}
	for expected, change := range map[string]Change{
		`unknown kind "split"`:           {Kind: "split"},
		`site "x" is unknown`:            {Kind: ChangeAddNode, Node: "x1", Site: "x"},
		`"a3" is empty or taken`:         {Kind: ChangeAddNode, Node: "a3", Site: "a"},
		`"a3" is not a member`:           {Kind: ChangeMoveReplica, Group: "a/shard-1", Node: "a3"},
		`group "x" is unknown`:           {Kind: ChangeMoveReplica, Group: "x", Node: "a2"},
		"has no initial voter on site c": {Kind: ChangeMoveReplica, Group: "a/shard-1", Node: "c1"},
		"already has a replica":          {Kind: ChangeMoveReplica, Group: "b/shard-1", Node: "a2"},
		"a2 has a replica":               {Kind: ChangeRemoveNode, Node: "a2"},
		"not on distinct sites":          {Kind: ChangeRecordVoters, Group: "a/shard-1", Voters: [...]string{"a1", "a2", "b1"}},
		`site name "e"`:                  newSite("e", 1, "a", "b"),
		"has 0 shards":                   newSite("f", 0, "a", "b"),
		"has 1025 shards":                newSite("f", 1025, "a", "b"),
		`"a" is unknown or repeated`:     newSite("f", 1, "a", "a"),
		`replica site "f" is unknown or`: newSite("f", 1, "a", "f"),
	} {
		if _, err := changed.ApplyChanges(change); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ApplyChanges(%+v) error = %v, expected it to contain %q", change, err, expected)
		}
	}
}

func TestMergeChangesTakesTheLaterVersionOfOneHistory(t *testing.T) {
	initial, changed := buildVersions(t)
	var w wire.Writer
	PutChanges(&w, testChanges)
	if merged, err := initial.MergeChanges(GetChanges(&wire.Reader{Data: w.Data})); err != nil || !slices.Equal(merged.Changes, testChanges) {
		t.Errorf("merge of the decoded changes = %+v, %v", merged, err)
	}
	if merged, err := changed.MergeChanges(testChanges[:2]); merged != changed || err != nil {
		t.Errorf("merge of an earlier version = %+v, %v", merged, err)
	}
	if _, err := changed.MergeChanges(testChanges[1:]); err == nil {
		t.Error("a different history was merged")
	}
}
