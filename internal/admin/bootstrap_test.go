package admin

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
)

// emptyNode has a directory with the given token, which accepts only a plan for that token.
type emptyNode struct {
	fakeNode
	cluster *Cluster
	token   uint64
	plan    *adminv1.BootstrapPlan
}

func (n *emptyNode) GetBootstrapReport(ctx context.Context, request *connect.Request[adminv1.GetBootstrapReportRequest],
) (*connect.Response[adminv1.GetBootstrapReportResponse], error) {
	if len(request.Msg.Target.DelegatedNodeIds) > 0 {
		response, err := FetchDelegatedReports(ctx, *n.cluster, request.Msg)
		return connect.NewResponse(response), err
	}
	return connect.NewResponse(&adminv1.GetBootstrapReportResponse{Plan: &adminv1.BootstrapPlan{Token: n.token}, KnowsAllPeers: true}), nil
}

func (n *emptyNode) ApplyBootstrapPlan(ctx context.Context, request *connect.Request[adminv1.ApplyBootstrapPlanRequest],
) (*connect.Response[adminv1.ApplyBootstrapPlanResponse], error) {
	if len(request.Msg.Target.DelegatedNodeIds) > 0 {
		response, err := SendDelegatedPlans(ctx, *n.cluster, request.Msg)
		return connect.NewResponse(response), err
	}
	if request.Msg.Plan.GetToken() != n.token {
		return nil, connect.NewError(connect.CodeFailedPrecondition, nil)
	}
	n.plan = request.Msg.Plan
	return connect.NewResponse(&adminv1.ApplyBootstrapPlanResponse{}), nil
}

// addressRecorder has the addresses to which one node has sent requests.
type addressRecorder struct {
	next      http.RoundTripper
	mutex     sync.Mutex
	addresses map[string]bool
}

func (r *addressRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	r.mutex.Lock()
	r.addresses[request.URL.Host] = true
	r.mutex.Unlock()
	return r.next.RoundTrip(request)
}

func TestBootstrapConnectsToOneNodeOfEachLargeSite(t *testing.T) {
	const siteCount, nodeCount = 10, 36
	for name, test := range map[string]struct {
		// The node with silentIndex at the second site does not answer. renamedIndex has another name in the delegates' files.
		silentIndex, renamedIndex int
		waitReason                string
	}{
		"all answer":        {-1, -1, ""},
		"silent node":       {20, -1, "node s1-n20: "},
		"silent first node": {0, -1, "node s1-n0: "},
		"different files":   {-1, 20, "node s1-n20: "},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var cluster, caller Cluster
				var nodes []*emptyNode
				transport := buildFakeSites(t, &cluster, siteCount, nodeCount, func(siteIndex, index int, node fakeNode) adminv1.AdminServiceHandler {
					if siteIndex == 1 && index == test.silentIndex {
						return nil
					}
					nodes = append(nodes, &emptyNode{fakeNode: node, cluster: &cluster, token: uint64(len(nodes) + 1)})
					return nodes[len(nodes)-1]
				})
				buildFakeSites(t, &caller, siteCount, nodeCount, func(int, int, fakeNode) adminv1.AdminServiceHandler { return nil })
				if test.renamedIndex >= 0 {
					cluster.Sites[1].Nodes[test.renamedIndex].Name = "other"
					if err := cluster.Validate(); err != nil {
						t.Fatal(err)
					}
				}
				recorder := &addressRecorder{next: transport, addresses: map[string]bool{}}
				caller.HTTPClient = &http.Client{Transport: recorder}
				progress := AdvanceBootstrap(t.Context(), caller, instance.NewID(1, 1))
				isComplete := test.waitReason == ""
				if !strings.HasPrefix(progress.WaitReason, test.waitReason) || isComplete != (progress.WaitReason == "") ||
					strings.Contains(progress.WaitReason, "nodes are not ready") {
					t.Errorf("WaitReason = %q, expected %q for one node", progress.WaitReason, test.waitReason)
				}
				for _, node := range nodes {
					if hasPlan := node.plan != nil; hasPlan != isComplete {
						t.Fatalf("node %s has the plan %v after %+v", node.status.Name, node.plan, progress)
					}
				}
				if count := len(recorder.addresses); count > siteCount+1 {
					t.Errorf("the called node has connected to %d nodes, expected at most %d", count, siteCount+1)
				}
			})
		})
	}
}
