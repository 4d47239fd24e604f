package dispatch

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestFailedHomeSiteSpreadsTransactionsOverItsNeighbours(t *testing.T) {
	const siteCount = 20
	getName := func(index int) string { return fmt.Sprintf("s%02d", (index+siteCount)%siteCount) }
	view := &clusterView{description: &rpc.DescribeClusterResponse{}, homeSite: "s10"}
	for index := range siteCount {
		view.description.Sites = append(view.description.Sites, &rpc.Site{Name: getName(index),
			Nodes: []*rpc.Node{{Url: "http://" + getName(index)}}, ReplicaSites: []string{getName(index), getName(index - 1), getName(index + 1)}})
	}
	p := &Pool{config: Config{HomeSite: "s10"}}
	if err := p.discoverEndpoints(view); err != nil {
		t.Fatal(err)
	}
	p.view.Store(view)
	// With a stream for each endpoint, the pool opens no connection.
	for _, e := range view.endpoints {
		e.stream.Store(&stream{endpoint: e})
	}
	requireHosts := func(request protocol.Request, expected ...string) {
		t.Helper()
		hosts := map[string]bool{}
		for range 1000 {
			s, _ := p.selectStream(t.Context(), &request, 0)
			hosts[s.endpoint.url.Host] = true
		}
		if actual := slices.Sorted(maps.Keys(hosts)); !slices.Equal(actual, expected) {
			t.Errorf("requests of kind %d went to %v, expected %v", request.Kind, actual, expected)
		}
	}
	requireHosts(protocol.Request{Kind: protocol.RequestRun}, "s10")
	view.endpoints[0].suspensionEnd.Store(math.MaxInt64)
	requireHosts(protocol.Request{Kind: protocol.RequestRun}, "s06", "s07", "s08", "s09", "s11", "s12", "s13")
	requireHosts(protocol.Request{Kind: protocol.RequestBegin}, "s09")
	retry := protocol.Request{Kind: protocol.RequestRun, Age: 12345}
	first, _ := p.selectStream(t.Context(), &retry, 0)
	requireHosts(retry, first.endpoint.url.Host)
}

func TestLargeSiteOffersOnlyTheLeadersOfItsCoordinators(t *testing.T) {
	site := &rpc.Site{}
	for index := range 75 {
		site.Nodes = append(site.Nodes, &rpc.Node{Url: fmt.Sprint(index), LeadsCoordinator: index == 0 || index == 3 || index == 6})
	}
	if urls := slices.Sorted(slices.Values(selectSiteURLs(site))); !slices.Equal(urls, []string{"0", "3", "6"}) {
		t.Errorf("the nodes are %v, expected the three leaders", urls)
	}
	site.Nodes[0].LeadsCoordinator, site.Nodes[6].LeadsCoordinator = false, false
	if urls := selectSiteURLs(site); len(urls) != minNodesPerSite || urls[0] != "3" {
		t.Errorf("the nodes are %v, expected the leader and then two others", urls)
	}
}
