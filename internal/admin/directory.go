package admin

import (
	"context"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// Discard deletes the node's set-aside replicas, and empties its directory if a later generation has superseded that.
func (c *Client) Discard(ctx context.Context, request *adminv1.DiscardRequest) (*adminv1.DiscardResponse, error) {
	return callMethod(ctx, c, c.directory.Discard, request)
}

// ExportReplicas passes to visit the contents of the replicas that Discard would delete.
func (c *Client) ExportReplicas(ctx context.Context, visit func(*adminv1.ExportedItem) error) (receipts []uint64, _ error) {
	return receiveItems(ctx, c, c.directory.ExportReplicas, &adminv1.ExportReplicasRequest{}, visit)
}

// DiscardGaps deletes the gaps of the cluster's shards.
func (c *Client) DiscardGaps(ctx context.Context, request *adminv1.DiscardGapsRequest) (*adminv1.DiscardGapsResponse, error) {
	return callMethod(ctx, c, c.directory.DiscardGaps, request)
}

// ExportGaps passes to visit what DiscardGaps would delete. A nil target selects all shards.
func (c *Client) ExportGaps(ctx context.Context, target *adminv1.ShardTarget, visit func(*adminv1.ExportedItem) error) (receipts []uint64, _ error) {
	return receiveItems(ctx, c, c.directory.ExportGaps, &adminv1.ExportGapsRequest{ShardTarget: target}, visit)
}

// ConfirmExport allows the discard of what the export with receipts has. The caller must have stored that durably.
func (c *Client) ConfirmExport(ctx context.Context, receipts []uint64) error {
	_, err := callMethod(ctx, c, c.directory.ConfirmExport, &adminv1.ConfirmExportRequest{Receipts: receipts})
	return err
}

// exportResponse is a pointer to one message of an export.
type exportResponse[Response any] interface {
	*Response
	GetItems() []*adminv1.ExportedItem
	GetReceipts() []uint64
}

func receiveItems[Request, Response any, Pointer exportResponse[Response]](ctx context.Context, c *Client,
	method func(context.Context, *connect.Request[Request]) (*connect.ServerStreamForClient[Response], error),
	request *Request, visit func(*adminv1.ExportedItem) error) (receipts []uint64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, c.convertError(err)
	}
	for stream.Receive() {
		receipts = append(receipts, Pointer(stream.Msg()).GetReceipts()...)
		for _, item := range Pointer(stream.Msg()).GetItems() {
			if err := visit(item); err != nil {
				return nil, err
			}
		}
	}
	if err := errors.Join(stream.Err(), stream.Close()); err != nil {
		return nil, c.convertError(err)
	}
	return receipts, nil
}

// AddDirectoryProblems makes status unhealthy for each problem of directory, and lists it once.
func AddDirectoryProblems(status *adminv1.ClusterStatus, directory *adminv1.DirectoryStatus) {
	for _, problem := range directory.GetProblems() {
		if !slices.Contains(status.DataProblems, problem) {
			status.DataProblems, status.IsHealthy = append(status.DataProblems, problem), false
		}
	}
}

// fetchRemovedNodes returns the statuses of the removed nodes, with nil for a silent one. It asks them only after a
// forced recovery, which may have left commits on them.
func fetchRemovedNodes(ctx context.Context, cluster Cluster, members []*adminv1.NodeStatus) []*adminv1.NodeStatus {
	isRecovered := func(node *adminv1.NodeStatus) bool { return node.Directory.GetGenerationCounter() > 0 }
	if !slices.ContainsFunc(members, isRecovered) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout/2)
	defer cancel()
	nodes := cluster.GetTopology().Nodes
	statuses := make([]*adminv1.NodeStatus, len(nodes))
	var requests sync.WaitGroup
	for index, node := range nodes {
		if node.IsRemoved {
			// Most removed nodes no longer run.
			requests.Go(func() { statuses[index], _ = FetchMemberStatus(ctx, cluster, node.ID) })
		}
	}
	requests.Wait()
	return statuses
}
