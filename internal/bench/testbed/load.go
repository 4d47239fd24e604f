package testbed

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// GetLoads returns the cumulative load of each node, or nil for one that did not answer.
func (t *Testbed) GetLoads(ctx context.Context) []*adminv1.GetLoadResponse {
	loads, _ := queryNodes(ctx, t, (*admin.Client).GetLoad)
	return loads
}

// InjectResourceFault slows the processors, disk or network interface of one node.
func (t *Testbed) InjectResourceFault(ctx context.Context, index int, request *adminv1.InjectResourceFaultRequest) error {
	return t.Nodes[index].admin.InjectResourceFault(ctx, request)
}
