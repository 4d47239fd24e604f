package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Each site has the nodes 2i+1 and 2i+2, and the members are the first nodes of the first three sites.
func TestSelectWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		siteCount        int
		machines         []string
		silent, expected []ident.NodeID
	}{
		"other sites first":        {siteCount: 9, expected: []ident.NodeID{7, 9, 11, 13, 15}},
		"answering nodes first":    {siteCount: 6, silent: []ident.NodeID{7, 9, 10}, expected: []ident.NodeID{8, 11, 2, 4, 6}},
		"a silent third":           {siteCount: 3, silent: []ident.NodeID{6}, expected: []ident.NodeID{2, 4, 6}},
		"no silent majority":       {siteCount: 3, silent: []ident.NodeID{4, 6}, expected: []ident.NodeID{2}},
		"an odd count":             {siteCount: 4, expected: []ident.NodeID{7, 2, 4}},
		"none on members' machine": {siteCount: 3, machines: []string{"host", "host"}},
	} {
		var sites []topology.SiteSpec
		for index := range test.siteCount {
			site := fmt.Sprint("site-", index)
			sites = append(sites, topology.SiteSpec{Name: site, Nodes: []string{site + "-a", site + "-b"}, Machines: test.machines})
		}
		layout, err := topology.Build(sites, func(int, int) time.Duration { return time.Millisecond })
		if err != nil {
			t.Fatal(err)
		}
		actual := SelectWitnesses(layout, []ident.NodeID{1, 3, 5}, func(id ident.NodeID) bool { return !slices.Contains(test.silent, id) })
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the witnesses are %v, expected %v", name, actual, test.expected)
		}
	}
}
