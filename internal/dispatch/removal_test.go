package dispatch

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestConfiguredURLOfARemovedNodeIsNotUsed(t *testing.T) {
	p := &Pool{config: Config{URLs: []string{"https://first:7400/", "https://balancer:7400"}}}
	p.view.Store(&clusterView{})
	for version, step := range []struct {
		name, host string
		isExpected bool
	}{{"original", "first", true}, {"replacement", "other", false}, {"replacement", "other", false}, {"successor", "first", true}} {
		description := &rpc.DescribeClusterResponse{Version: uint32(version)}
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
