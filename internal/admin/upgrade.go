package admin

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// FinalizeUpgrade raises the cluster version to the highest one of the nodes' binaries.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*adminv1.FinalizeUpgradeResponse, error) {
	return callMethod(ctx, c, c.service.FinalizeUpgrade, &adminv1.FinalizeUpgradeRequest{})
}

// StoreVersion makes the node record a step of FinalizeUpgrade.
func (c *Client) StoreVersion(ctx context.Context, request *adminv1.StoreVersionRequest) error {
	_, err := callMethod(ctx, c, c.service.StoreVersion, request)
	return err
}
