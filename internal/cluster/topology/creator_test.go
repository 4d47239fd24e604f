package topology

import (
	"math"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func newSiteChange(creatorNames ...string) Change {
	change := Change{Kind: ChangeAddSite, Node: "e1", Site: "e", ShardCount: 1, CoordinatorCount: 1, ReplicaSites: [...]string{"c", "d"}}
	for index, name := range creatorNames {
		change.Creators[index] = Creator{Node: name, Token: math.MaxUint64 - Nonce(index), Incarnation: Nonce(index + 1)}
	}
	return change
}

func TestAddedGroupsStartOnCreators(t *testing.T) {
	initial, _ := buildVersions(t)
	change := newSiteChange("c1", "d1", "a1")
	next, err := initial.ApplyChanges(change)
	if err != nil {
		t.Fatal(err)
	}
	group := next.FindGroup("e/coordinator-1")
	if !slices.Equal(group.Replicas, []ident.NodeID{3, 4, 1}) || !slices.Equal(group.Initial.Placement, []ident.NodeID{5, 3, 4}) {
		t.Errorf("added group = %+v", group)
	}
	if next.FindCreator(group.ID, 1) != change.Creators[2] || next.FindCreator(1, 1) != (Creator{}) {
		t.Error("node 1 must be a creator of the added groups only")
	}
	for _, names := range [][]string{{"c1"}, {"c1", "c1"}, {"c1", "d1", "unknown"}} {
		if _, err := initial.ApplyChanges(newSiteChange(names...)); err == nil {
			t.Errorf("the creators %q are accepted", names)
		}
	}
}

func TestCreatorsSurviveEncodings(t *testing.T) {
	type file struct{ Changes []Change }
	changes := []Change{newSiteChange(), newSiteChange("c1", "d1"), newSiteChange("c1", "d1", "a1")}
	var w wire.Writer
	PutChanges(&w, changes)
	if decoded := GetChanges(&wire.Reader{Data: w.Data}); !slices.Equal(decoded, changes) {
		t.Errorf("the binary encoding gives %#v", decoded)
	}
	var decoded file
	text, err := toml.Marshal(file{changes})
	if err == nil {
		err = toml.Unmarshal(text, &decoded)
	}
	if err != nil || !slices.Equal(decoded.Changes, changes) {
		t.Errorf("TOML gives %#v and the error %v", decoded.Changes, err)
	}
}
