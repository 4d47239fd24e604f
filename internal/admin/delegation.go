package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxUndelegatedRequests is the number of nodes up to which gatherBySite asks each one itself.
const maxUndelegatedRequests = 128

// IsGathered reports whether a request with target needs the answers of other nodes.
func IsGathered(target *adminv1.Target) bool {
	return target == nil || len(target.DelegatedNodeIds) > 0
}

// WithDelegation returns c for the gather of a request with target, which may be nil.
func (c Cluster) WithDelegation(target *adminv1.Target) (Cluster, error) {
	for _, id := range target.GetDelegatedNodeIds() {
		if int(id) > len(c.GetTopology().Nodes) || id == 0 {
			return c, fmt.Errorf("delegated_node_ids has %d, which is no node of this node's topology", id)
		}
		c.delegatedNodes = append(c.delegatedNodes, ident.NodeID(id))
	}
	slices.Sort(c.delegatedNodes)
	c.delegatedNodes = slices.Compact(c.delegatedNodes)
	return c, nil
}

// gatherBySite is gatherResponses, except that one node of each large site asks the others. A node would otherwise make
// thousands of TLS handshakes. merge must also accept a response that it has built itself.
func gatherBySite[Response coveredResponse](ctx context.Context, cluster Cluster, nodes []ident.NodeID,
	send func(context.Context, *Client, *adminv1.Target) (Response, error), merge func(Response)) *adminv1.Coverage {
	if cluster.delegatedNodes != nil {
		return gatherResponses(ctx, cluster, cluster.delegatedNodes, send, merge)
	}
	if len(nodes) <= maxUndelegatedRequests {
		return gatherResponses(ctx, cluster, nodes, send, merge)
	}
	layout := cluster.GetTopology()
	nodesBySite, responses := make([][]ident.NodeID, len(layout.Sites)), make([]*Response, len(layout.Sites))
	for _, id := range nodes {
		site := layout.GetNode(id).Site
		nodesBySite[site] = append(nodesBySite[site], id)
	}
	var requests sync.WaitGroup
	for site, siteNodes := range nodesBySite {
		if len(siteNodes) <= maxUndelegatedNodes {
			continue
		}
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, delegationTimeout)
			defer cancel()
			delegate := cluster.GetMember(siteNodes[0])
			target := &adminv1.Target{ClusterId: cluster.ID, Node: delegate.Name,
				DelegatedNodeIds: container.ConvertSlice(siteNodes, func(id ident.NodeID) uint32 { return uint32(id) })}
			if response, err := send(ctx, NewClientWith(cluster.HTTPClient, delegate.GetClientURL()), target); err == nil {
				responses[site], nodesBySite[site] = &response, nil
			}
		})
	}
	requests.Wait()
	coverage := gatherResponses(ctx, cluster, slices.Concat(nodesBySite...), send, merge)
	for _, response := range removeNil(responses) {
		merge(*response)
		addCoverage(coverage, (*response).GetCoverage())
	}
	return coverage
}

func addCoverage(sum, part *adminv1.Coverage) {
	names := slices.Sorted(slices.Values(slices.Concat(sum.UnreachableNodes, part.GetUnreachableNodes())))
	sum.UnreachableNodes = names[:min(len(names), maxUnreachableNames)]
	sum.UnreachableCount += part.GetUnreachableCount()
	sum.IsTruncated = sum.IsTruncated || part.GetIsTruncated()
}
