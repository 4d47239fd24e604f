package admin

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// GetLoad returns the node's cumulative resource use and latencies by stage.
func (c *Client) GetLoad(ctx context.Context) (*adminv1.GetLoadResponse, error) {
	return callMethod(ctx, c, c.service.GetLoad, &adminv1.GetLoadRequest{})
}

// InjectResourceFault slows the node's processors, disk or network interface.
func (c *Client) InjectResourceFault(ctx context.Context, request *adminv1.InjectResourceFaultRequest) error {
	_, err := callMethod(ctx, c, c.service.InjectResourceFault, request)
	return err
}
