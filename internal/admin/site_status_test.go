package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
)

// fakeDelegate reports nodeCount nodes with one commit each, or fails if that is 0.
type fakeDelegate struct {
	fakeNode
	nodeCount int
}

func (d fakeDelegate) GetSiteStatus(context.Context, *connect.Request[adminv1.GetSiteStatusRequest]) (*connect.Response[adminv1.GetSiteStatusResponse], error) {
	if d.nodeCount == 0 {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	response := &adminv1.GetSiteStatusResponse{}
	for range d.nodeCount {
		response.Nodes = append(response.Nodes, &adminv1.NodeStatus{Counters: &adminv1.Counters{Commits: 1}})
	}
	return connect.NewResponse(response), nil
}

// gatheringNode is a delegate that asks its site.
type gatheringNode struct {
	fakeNode
	cluster   *Cluster
	siteIndex int
}

func (n gatheringNode) GetSiteStatus(ctx context.Context, _ *connect.Request[adminv1.GetSiteStatusRequest]) (*connect.Response[adminv1.GetSiteStatusResponse], error) {
	return connect.NewResponse(GatherSiteStatus(ctx, *n.cluster, &n.cluster.GetTopology().Sites[n.siteIndex])), nil
}

// handlerTransport has the handler of each client address. A request for any other gets no answer.
type handlerTransport struct {
	handlers     map[string]http.Handler
	requestCount atomic.Int64
}

func (h *handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	h.requestCount.Add(1)
	handler, recorder := h.handlers[request.URL.Host], httptest.NewRecorder()
	if handler == nil {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// buildFakeSites calls newService for each node. It returns nil for a silent one.
func buildFakeSites(t *testing.T, cluster *Cluster, siteCount, nodeCount int,
	newService func(siteIndex, index int, node fakeNode) adminv1.AdminServiceHandler) *handlerTransport {
	transport := &handlerTransport{handlers: map[string]http.Handler{}}
	*cluster = Cluster{Cluster: &config.Cluster{ID: "test"}, HTTPClient: &http.Client{Transport: transport}}
	for siteIndex := range siteCount {
		site := config.Site{Name: fmt.Sprint("s", siteIndex)}
		for index := range nodeCount {
			name, port := fmt.Sprintf("s%d-n%d", siteIndex, index), siteIndex*nodeCount+index+1
			member := config.Member{Name: name, PeerAddress: fmt.Sprint("127.0.0.1:", port), ClientAddress: fmt.Sprint("127.0.0.2:", port)}
			if service := newService(siteIndex, index, fakeNode{status: &adminv1.NodeStatus{Name: name, ClusterId: cluster.ID}}); service != nil {
				_, transport.handlers[member.ClientAddress] = adminv1.NewAdminServiceHandler(service)
			}
			site.Nodes = append(site.Nodes, member)
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	if err := cluster.Validate(); err != nil {
		t.Fatal(err)
	}
	return transport
}

func TestGatherAsksTheNodesOfALargeSiteOnlyIfItsDelegateFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = maxUndelegatedNodes + 1
		var cluster Cluster
		// The delegates are correct, on an older topology, and unavailable.
		buildFakeSites(t, &cluster, 3, nodeCount, func(siteIndex, _ int, node fakeNode) adminv1.AdminServiceHandler {
			return fakeDelegate{node, []int{nodeCount, nodeCount - 1, 0}[siteIndex]}
		})
		status := GatherClusterStatus(t.Context(), cluster)
		if len(status.Nodes) != 3*nodeCount || len(status.UnreachableNodes) != 0 || status.Counters.Commits != nodeCount {
			t.Errorf("%d nodes, %d unreachable, %d from a delegate; expected %d, 0 and %d",
				len(status.Nodes), len(status.UnreachableNodes), status.Counters.Commits, 3*nodeCount, nodeCount)
		}
	})
}

// electingNode knows no leader of its replicas before electedAt.
type electingNode struct {
	fakeNode
	cluster   *Cluster
	electedAt time.Time
}

func (n electingNode) GetNodeStatus(context.Context, *connect.Request[adminv1.GetNodeStatusRequest]) (*connect.Response[adminv1.GetNodeStatusResponse], error) {
	layout, status := n.cluster.GetTopology(), proto.CloneOf(n.status)
	status.Instance, status.IsReady = "1", true
	for _, group := range layout.ListHostedGroups(layout.FindNode(status.Name).ID) {
		replica := &adminv1.ReplicaStatus{GroupId: uint32(group.ID), IsRecovered: true, Leader: layout.GetNode(group.Replicas[0]).Name}
		if group.ID == 1 && time.Now().Before(n.electedAt) {
			replica.Leader, status.IsReady = "", false
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return connect.NewResponse(&adminv1.GetNodeStatusResponse{Status: status}), nil
}

func TestHandoverDuringTheGatherDegradesNoCluster(t *testing.T) {
	for _, test := range []struct {
		leaderlessTime, maxDuration time.Duration
		isHealthy                   bool
	}{{0, 0, true}, {100 * time.Millisecond, time.Second, true}, {time.Second, time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			var cluster Cluster
			start := time.Now()
			buildFakeSites(t, &cluster, 5, 3, func(_, _ int, node fakeNode) adminv1.AdminServiceHandler {
				return electingNode{node, &cluster, start.Add(test.leaderlessTime)}
			})
			status := GatherClusterStatus(t.Context(), cluster)
			if status.IsHealthy != test.isHealthy || (len(status.LeaderlessGroups) == 0) != test.isHealthy || time.Since(start) > test.maxDuration {
				t.Errorf("%+v: healthy = %t with the leaderless groups %v after %v", test, status.IsHealthy, status.LeaderlessGroups, time.Since(start))
			}
		})
	}
}

// The first site is silent, the second has only its last node, and each other has lost its first machine.
func TestSilentNodesDelayTheStatusOfALargeClusterByUnderTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const siteCount, nodeCount = 40, 36
		var cluster Cluster
		transport := buildFakeSites(t, &cluster, siteCount, nodeCount, func(siteIndex, index int, node fakeNode) adminv1.AdminServiceHandler {
			if siteIndex == 0 || siteIndex == 1 && index < nodeCount-1 || index < 3 {
				return nil
			}
			return gatheringNode{node, &cluster, siteIndex}
		})
		start := time.Now()
		status := GatherClusterStatus(t.Context(), cluster)
		if duration, expected := time.Since(start), len(transport.handlers); duration >= 2*time.Second || len(status.Nodes) != expected {
			t.Errorf("%d nodes have answered in %v, expected %d in under 2s", len(status.Nodes), duration, expected)
		}
		if count, limit := transport.requestCount.Load(), int64(siteCount*(nodeCount+3)+nodeCount); count > limit {
			t.Errorf("requestCount = %d, expected at most %d", count, limit)
		}
	})
}
