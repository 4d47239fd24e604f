package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxUndelegatedNodes is the size above which one of a site's nodes asks the others. A node would
	// otherwise make a TLS handshake with every node of the cluster.
	maxUndelegatedNodes = 8
	delegationTimeout   = 2*nodeTimeout + time.Second
	// A delegate waits for localNodeTimeout, because it asks only its own site.
	localNodeTimeout = time.Second
	// The search for a delegate asks one more node after each searchInterval, and all others after firstDelegateCount nodes.
	// With these values, silent nodes delay a status by less than 2 s.
	searchInterval, firstDelegateCount = 200 * time.Millisecond, 3
	searchTimeout                      = 1700 * time.Millisecond
)

// siteGatherer asks nodes for their statuses, at most maxConcurrentRequests at a time.
type siteGatherer struct {
	cluster   Cluster
	semaphore chan struct{}
}

func newSiteGatherer(cluster Cluster) siteGatherer {
	return siteGatherer{cluster: cluster, semaphore: make(chan struct{}, maxConcurrentRequests)}
}

// GatherSiteStatus asks every node of site for its status, in parallel.
func GatherSiteStatus(ctx context.Context, cluster Cluster, site *topology.Site) *adminv1.GetSiteStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, localNodeTimeout)
	defer cancel()
	return newSiteGatherer(cluster).askNodes(ctx, site)
}

// askSite asks the nodes itself if the site's delegate fails or has another number of nodes.
func (g siteGatherer) askSite(ctx context.Context, site *topology.Site) *adminv1.GetSiteStatusResponse {
	if len(site.Nodes) <= maxUndelegatedNodes {
		return g.askNodes(ctx, site)
	}
	answers := g.searchDelegate(ctx, site)
	if len(answers.Nodes) == 0 {
		return answers
	}
	delegationContext, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	delegate := g.cluster.GetMember(g.cluster.GetTopology().FindNode(answers.Nodes[0].Name).ID)
	client := NewClientWith(g.cluster.HTTPClient, delegate.GetClientURL())
	request := &adminv1.GetSiteStatusRequest{Target: &adminv1.Target{ClusterId: g.cluster.ID, Node: delegate.Name}}
	response, err := callMethod(delegationContext, client, client.service.GetSiteStatus, request)
	if err == nil && len(response.Nodes)+len(response.UnreachableNodes) == len(site.Nodes) {
		return response
	}
	return g.askNodes(ctx, site)
}

// searchDelegate returns once a node of site has answered, or none can. The first ones that it asks are far apart in
// the site's list, and so on different machines.
func (g siteGatherer) searchDelegate(ctx context.Context, site *topology.Site) *adminv1.GetSiteStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	stride := len(site.Nodes) / firstDelegateCount
	return g.collectStatuses(site, func(index int) (*adminv1.NodeStatus, error) {
		rank := firstDelegateCount
		if index%stride == 0 {
			rank = min(index/stride, rank)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Duration(rank) * searchInterval):
		}
		status, err := g.fetchStatus(ctx, site.Nodes[index])
		if err == nil {
			cancel()
		}
		return status, err
	})
}

func (g siteGatherer) askNodes(ctx context.Context, site *topology.Site) *adminv1.GetSiteStatusResponse {
	return g.collectStatuses(site, func(index int) (*adminv1.NodeStatus, error) { return g.fetchStatus(ctx, site.Nodes[index]) })
}

func (g siteGatherer) fetchStatus(ctx context.Context, id ident.NodeID) (*adminv1.NodeStatus, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case g.semaphore <- struct{}{}:
	}
	defer func() { <-g.semaphore }()
	return FetchMemberStatus(ctx, g.cluster, id)
}

// collectStatuses calls fetch in parallel, with each index of site.Nodes.
func (g siteGatherer) collectStatuses(site *topology.Site, fetch func(index int) (*adminv1.NodeStatus, error)) *adminv1.GetSiteStatusResponse {
	statuses, failures := make([]*adminv1.NodeStatus, len(site.Nodes)), make([]*adminv1.UnreachableNode, len(site.Nodes))
	var requests sync.WaitGroup
	for index, id := range site.Nodes {
		requests.Go(func() {
			var err error
			if statuses[index], err = fetch(index); err != nil {
				member := g.cluster.GetMember(id)
				failures[index] = &adminv1.UnreachableNode{Name: member.Name, Site: site.Name, Url: member.GetClientURL(), Error: err.Error()}
			}
		})
	}
	requests.Wait()
	return &adminv1.GetSiteStatusResponse{Nodes: removeNil(statuses), UnreachableNodes: removeNil(failures)}
}

func removeNil[T any](list []*T) []*T {
	return slices.DeleteFunc(list, func(element *T) bool { return element == nil })
}
