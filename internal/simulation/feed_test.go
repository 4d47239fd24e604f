package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestFeedDoesNotWaitForASiteThatHasNotStarted(t *testing.T) {
	s := startScenario(t, protocol.NewSettings())
	var query changefeed.Query
	commitAndRead := func(site int) {
		t.Helper()
		s.commitTransaction(ident.NodeID(site), func(root *activity.Activity) error {
			var w wire.Writer
			changefeed.PutEvent(&w, "topic", "", nil)
			return root.EmitEvent(root.GetContext(), w.Data)
		})
		response := s.waitForResponse(s.GetNode(5).Submit(&protocol.Request{Kind: protocol.RequestReadFeed, Arguments: query.Encode()}))
		page := changefeed.ReadPage(&wire.Reader{Data: response.Result})
		query.Cursor = page.FormatCursor(&query.Filter, page.Next)
		var actual []ident.GroupID
		for coordinator := range page.IterateChanges() {
			actual = append(actual, coordinator)
		}
		if expected := s.topology.Sites[site-1].Coordinators; !slices.Equal(actual, expected) {
			t.Fatalf("the page has changes of the coordinators %v and the error %v, expected %v", actual, response.Err, expected)
		}
	}
	s.commitChange(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "added", ShardCount: 1, CoordinatorCount: 1,
		ReplicaSites: [...]string{"site-1", "site-2"}})
	commitAndRead(4)
	s.AddNode(s.topology).Start()
	s.RunFor(5 * time.Second)
	commitAndRead(siteCount + 1)
}
