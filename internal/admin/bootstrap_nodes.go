package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// bootstrapRequestTimeout covers the handshakes of maxConcurrentRequests new connections, and a sync. A delegate gets more.
const bootstrapRequestTimeout, bootstrapDelegationTimeout = 5 * time.Second, 7 * time.Second

// AdvanceBootstrap is bootstrap.Advance over the client ports of cluster.
func AdvanceBootstrap(ctx context.Context, cluster Cluster, candidate instance.ID) bootstrap.Progress {
	return bootstrap.Advance(cluster.GetTopology(), bootstrapNodes{ctx: ctx, cluster: cluster}, candidate)
}

// FetchDelegatedReports answers a request whose target has DelegatedNodeIds. It fails only if the request is invalid.
func FetchDelegatedReports(ctx context.Context, cluster Cluster, request *adminv1.GetBootstrapReportRequest) (*adminv1.GetBootstrapReportResponse, error) {
	if _, err := cluster.WithDelegation(request.Target); err != nil {
		return nil, err
	}
	results := bootstrapNodes{ctx, cluster}.askDirectly(listDelegatedRequests(request.Target))
	return &adminv1.GetBootstrapReportResponse{DelegatedResults: results}, nil
}

// SendDelegatedPlans is FetchDelegatedReports for plans.
func SendDelegatedPlans(ctx context.Context, cluster Cluster, request *adminv1.ApplyBootstrapPlanRequest) (*adminv1.ApplyBootstrapPlanResponse, error) {
	if _, err := cluster.WithDelegation(request.Target); err != nil {
		return nil, err
	}
	requests := listDelegatedRequests(request.Target)
	if len(request.DelegatedPlans) != len(requests) {
		return nil, fmt.Errorf("delegated_plans has %d elements, and delegated_node_ids has %d", len(request.DelegatedPlans), len(requests))
	}
	for index, plan := range request.DelegatedPlans {
		requests[index].plan = plan
	}
	return &adminv1.ApplyBootstrapPlanResponse{DelegatedResults: bootstrapNodes{ctx, cluster}.askDirectly(requests)}, nil
}

// bootstrapRequest applies plan at node, or fetches its report if plan is nil. The requests of one list are of one kind.
type bootstrapRequest struct {
	node ident.NodeID
	plan *adminv1.BootstrapPlan
}

type bootstrapResult = adminv1.DelegatedBootstrapResult

func listDelegatedRequests(target *adminv1.Target) []bootstrapRequest {
	return container.ConvertSlice(target.DelegatedNodeIds, func(id uint32) bootstrapRequest { return bootstrapRequest{node: ident.NodeID(id)} })
}

// bootstrapNodes implements bootstrap.Nodes for one request. One node of each large site asks the others, because the
// called node would otherwise have a connection to every node of the cluster.
type bootstrapNodes struct {
	ctx     context.Context
	cluster Cluster
}

func (b bootstrapNodes) FetchReports(nodes []ident.NodeID) ([]bootstrap.Report, []error) {
	results := b.askBySite(container.ConvertSlice(nodes, func(node ident.NodeID) bootstrapRequest { return bootstrapRequest{node: node} }))
	return container.ConvertSlice(results, func(result *bootstrapResult) bootstrap.Report {
		return bootstrap.Report{Plan: DecodeBootstrapPlan(result.Report.GetPlan()), TopologyVersion: int(result.Report.GetTopologyVersion()),
			KnowsAllPeers: result.Report.GetKnowsAllPeers()}
	}), container.ConvertSlice(results, decodeBootstrapError)
}

func (b bootstrapNodes) SendPlans(nodes []ident.NodeID, plans []bootstrap.Plan) []error {
	requests := make([]bootstrapRequest, len(nodes))
	for index, node := range nodes {
		requests[index] = bootstrapRequest{node: node, plan: EncodeBootstrapPlan(plans[index])}
	}
	return container.ConvertSlice(b.askBySite(requests), decodeBootstrapError)
}

func decodeBootstrapError(result *bootstrapResult) error {
	if result.Error == "" {
		return nil
	}
	return errors.New(result.Error)
}

func (b bootstrapNodes) newClient(node ident.NodeID) (*Client, *adminv1.Target) {
	member := b.cluster.GetMember(node)
	return NewClientWith(b.cluster.HTTPClient, member.GetClientURL()), &adminv1.Target{ClusterId: b.cluster.ID, Node: member.Name}
}

func (b bootstrapNodes) askBySite(requests []bootstrapRequest) []*bootstrapResult {
	layout, indexesBySite := b.cluster.GetTopology(), map[int][]int{}
	for index, request := range requests {
		site := layout.GetNode(request.node).Site
		indexesBySite[site] = append(indexesBySite[site], index)
	}
	results := make([]*bootstrapResult, len(requests))
	var sites sync.WaitGroup
	for site, indexes := range indexesBySite {
		sites.Go(func() {
			for offset, result := range b.askSite(&layout.Sites[site], container.ConvertSlice(indexes, func(index int) bootstrapRequest { return requests[index] })) {
				results[indexes[offset]] = result
			}
		})
	}
	sites.Wait()
	return results
}

// askSite fails each request if the delegate does. The command repeats its step, which then selects another one.
func (b bootstrapNodes) askSite(site *topology.Site, requests []bootstrapRequest) []*bootstrapResult {
	if len(requests) <= maxUndelegatedNodes {
		return b.askDirectly(requests)
	}
	results, err := b.askDelegate(site, requests)
	if err == nil && len(results) != len(requests) {
		err = fmt.Errorf("the delegate of its site has %d results for %d nodes", len(results), len(requests))
	}
	if err != nil {
		return slices.Repeat([]*bootstrapResult{{Error: err.Error()}}, len(requests))
	}
	for index, request := range requests {
		if name := results[index].Node; name != b.cluster.GetMember(request.node).Name {
			results[index] = &bootstrapResult{Error: fmt.Sprintf("the cluster.toml of another node of its site has node %q in its place", name)}
		}
	}
	return results
}

func (b bootstrapNodes) askDelegate(site *topology.Site, requests []bootstrapRequest) ([]*bootstrapResult, error) {
	answers := newSiteGatherer(b.cluster).searchDelegate(b.ctx, site)
	if len(answers.Nodes) == 0 {
		return nil, fmt.Errorf("no node of site %s answers: %s", site.Name, answers.UnreachableNodes[0].Error)
	}
	ctx, cancel := context.WithTimeout(b.ctx, bootstrapDelegationTimeout)
	defer cancel()
	client, target := b.newClient(b.cluster.GetTopology().FindNode(answers.Nodes[0].Name).ID)
	target.DelegatedNodeIds = container.ConvertSlice(requests, func(request bootstrapRequest) uint32 { return uint32(request.node) })
	if requests[0].plan == nil {
		response, err := callMethod(ctx, client, client.service.GetBootstrapReport, &adminv1.GetBootstrapReportRequest{Target: target})
		return response.GetDelegatedResults(), err
	}
	plans := container.ConvertSlice(requests, func(request bootstrapRequest) *adminv1.BootstrapPlan { return request.plan })
	response, err := callMethod(ctx, client, client.service.ApplyBootstrapPlan, &adminv1.ApplyBootstrapPlanRequest{Target: target, DelegatedPlans: plans})
	return response.GetDelegatedResults(), err
}

func (b bootstrapNodes) askDirectly(requests []bootstrapRequest) []*bootstrapResult {
	results := make([]*bootstrapResult, len(requests))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, request := range requests {
		group.Go(func() error {
			results[index] = b.askNode(request)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return results
}

func (b bootstrapNodes) askNode(request bootstrapRequest) *bootstrapResult {
	ctx, cancel := context.WithTimeout(b.ctx, bootstrapRequestTimeout)
	defer cancel()
	client, target := b.newClient(request.node)
	result := &bootstrapResult{Node: target.Node}
	var err error
	if request.plan == nil {
		result.Report, err = callMethod(ctx, client, client.service.GetBootstrapReport, &adminv1.GetBootstrapReportRequest{Target: target})
	} else {
		_, err = callMethod(ctx, client, client.service.ApplyBootstrapPlan, &adminv1.ApplyBootstrapPlanRequest{Target: target, Plan: request.plan})
	}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}
