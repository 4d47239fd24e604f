package dispatch

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestConfiguredURLOfARemovedNodeIsNotUsed(t *testing.T) {
	for _, disablesDiscovery := range []bool{false, true} {
		checkRemovedURL(t, &Pool{config: Config{URLs: []string{"https://first:7400/", "https://balancer:7400"}, DisableDiscovery: disablesDiscovery}})
	}
}

// checkRemovedURL starts after a removal, so the client has never seen that node as a member.
func checkRemovedURL(t *testing.T, p *Pool) {
	p.view.Store(&clusterView{})
	for version, step := range []struct {
		name, host string
		isExpected bool
	}{{"replacement", "other", false}, {"successor", "first", true}, {"last", "other", false}, {"last", "other", false}} {
		description := &rpc.DescribeClusterResponse{Version: uint32(version)}
		if !step.isExpected {
			description.RemovedUrls = []string{"https://first:7400"}
		}
		for index, node := range []*rpc.Node{{Name: step.name, Url: "https://" + step.host + ":7400"},
			{Name: "b", Url: "https://b"}, {Name: "c", Url: "https://c"}} {
			description.Sites = append(description.Sites, &rpc.Site{Name: "abc"[index : index+1], ShardCount: 1, CoordinatorCount: 1, Nodes: []*rpc.Node{node}})
		}
		if err := p.updateView(description); err != nil {
			t.Fatal(err)
		}
		var hosts []string
		for _, e := range p.view.Load().endpoints {
			hosts = append(hosts, e.url.Hostname())
		}
		if slices.Contains(hosts, "first") != step.isExpected || !slices.Contains(hosts, "balancer") {
			t.Errorf("version %d has the hosts %v; expected balancer, and first only if it is a member", version, hosts)
		}
	}
}
