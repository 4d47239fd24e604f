package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// fakeCluster answers for all nodes, in memory. Each has one holder of any transaction.
type fakeCluster struct {
	adminv1.UnimplementedAdminServiceHandler
	cluster *config.Cluster
	handler http.Handler
	// stoppedHosts has the client addresses that refuse requests.
	stoppedHosts map[string]bool
}

// countingTransport is the connection of one node to a fakeCluster.
type countingTransport struct {
	target       *fakeCluster
	requestCount atomic.Int64
}

func (c *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	c.requestCount.Add(1)
	if c.target.stoppedHosts[request.URL.Host] {
		return nil, errors.New("connection refused")
	}
	recorder := httptest.NewRecorder()
	c.target.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (f *fakeCluster) newCaller() (Cluster, *countingTransport) {
	transport := &countingTransport{target: f}
	return Cluster{Cluster: f.cluster, HTTPClient: &http.Client{Transport: transport}}, transport
}

func (f *fakeCluster) GetTransaction(ctx context.Context, request *connect.Request[adminv1.GetTransactionRequest],
) (*connect.Response[adminv1.GetTransactionResponse], error) {
	target := request.Msg.Target
	if !IsGathered(target) {
		return connect.NewResponse(&adminv1.GetTransactionResponse{Holders: []*adminv1.Holder{{Shard: target.Node}}}), nil
	}
	caller, _ := f.newCaller()
	delegation, err := caller.WithDelegation(target)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(GatherTransaction(ctx, delegation, ident.TransactionID{})), nil
}

func TestGatherFromThousandsOfNodesAsksOneOfEachSite(t *testing.T) {
	const siteCount, nodesPerSite = 40, 75
	fake := &fakeCluster{cluster: &config.Cluster{ID: "large"}}
	for site := range siteCount {
		added := config.Site{Name: fmt.Sprint("s", site), ShardCount: 1, CoordinatorCount: 1}
		for index := range nodesPerSite {
			name := fmt.Sprintf("s%d-n%d", site, index)
			added.Nodes = append(added.Nodes, config.Member{Name: name, PeerAddress: name + ":1", ClientAddress: name + ":2"})
		}
		fake.cluster.Sites = append(fake.cluster.Sites, added)
	}
	if err := fake.cluster.Validate(); err != nil {
		t.Fatal(err)
	}
	_, fake.handler = adminv1.NewAdminServiceHandler(fake)
	// The first is a delegate.
	fake.stoppedHosts = map[string]bool{"s1-n0:2": true, "s2-n7:2": true}
	caller, transport := fake.newCaller()
	var response *adminv1.GetTransactionResponse
	// No request times out in virtual time.
	synctest.Test(t, func(t *testing.T) { response = GatherTransaction(t.Context(), caller, ident.TransactionID{}) })
	if names := response.Coverage.UnreachableNodes; response.Coverage.UnreachableCount != 2 || !slices.Equal(names, []string{"s1-n0", "s2-n7"}) {
		t.Errorf("the coverage is %v, expected the two stopped nodes", response.Coverage)
	}
	holders := slices.CompactFunc(slices.Clone(response.Holders), func(left, right *adminv1.Holder) bool { return left.Shard == right.Shard })
	if expected := siteCount*nodesPerSite - 2; len(holders) != expected || len(response.Holders) != expected {
		t.Errorf("%d holders, of which %d differ; expected %d", len(response.Holders), len(holders), expected)
	}
	if count := transport.requestCount.Load(); count != siteCount+nodesPerSite {
		t.Errorf("%d requests, expected one for each site, and one for each node of the stopped delegate's site", count)
	}
	if _, err := caller.WithDelegation(&adminv1.Target{DelegatedNodeIds: []uint32{3001}}); err == nil || !strings.Contains(err.Error(), "3001") {
		t.Errorf("the error for an unknown node is %v", err)
	}
}
