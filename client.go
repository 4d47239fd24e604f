package fencetx

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// Client runs transactions on a cluster. It is safe for concurrent use and pipelines all requests on
// one connection, so a process needs only one. Dial and node.Node.GetClient return a Client.
type Client struct {
	dispatcher nodeapi.Dispatcher
	// getLayout returns the newest topology that the Client knows.
	getLayout func() *topology.Topology
	// getInstance returns the instance that has answered the Client's requests, or nil if its nodes do not report it.
	getInstance func() *rpc.Instance
	renewer     renewer
	// closeConnections is nil for a node's in-process Client.
	closeConnections func()
	// copiesArguments reports that dispatcher keeps no part of a request after Dispatch. A node's engine may.
	copiesArguments   bool
	latestTimestamp   latestTimestamp
	retryBudget       retryBudget
	operatorTransfers scan.Transfers
}

// GetSites returns the names of the cluster's sites. A connected Client learns of a new site as soon as its node does.
func (c *Client) GetSites() []string {
	sites := c.getLayout().Sites
	names := make([]string, len(sites))
	for index, site := range sites {
		names[index] = site.Name
	}
	return names
}

// Locate returns the shard that owns key. It fails like Tx.Locate.
func (c *Client) Locate(key Key) (ShardID, error) {
	layout := c.getLayout()
	shard, err := keyspace.LocateShard(layout, key.Site, key.Affinity, key.Name)
	return ShardID(shard), c.confirmKeyError(context.Background(), layout, key.Site, err)
}

// DeleteIdempotencyKey replaces the record of key, if there is one, with a tombstone. A later Procedure.Run with the
// key fails with ErrIDExpired.
func (c *Client) DeleteIdempotencyKey(ctx context.Context, key string) error {
	request := protocol.Request{Kind: protocol.RequestRun, Procedure: idempotency.DeleteProcedure, Arguments: []byte(key)}
	_, err := c.runRequest(ctx, request, &runSettings{isIdempotent: true})
	return err
}

// PruneIdempotencyKeys is FreeFinished for IdempotencyKeyRule. It frees the keys that are a UUIDv7 from before cutoff,
// and the others that committed before it. A later Procedure.Run with such a key fails with ErrIDExpired.
func (c *Client) PruneIdempotencyKeys(ctx context.Context, cutoff time.Time) (freedCount int64, err error) {
	if cutoff.IsZero() {
		return 0, nil
	}
	summary, err := c.FreeFinished(ctx, RetentionRequest{Rule: IdempotencyKeyRule, Before: cutoff})
	return summary.DeletedCount + summary.TombstoneCount, err
}

// Close ends the Client's connections and renewals. Running requests fail, and open transactions
// abort at their deadline. It does nothing for the Client of a Node, which ends with the Node.
func (c *Client) Close() error {
	if c.closeConnections != nil {
		c.renewer.stopRenewals()
		c.closeConnections()
	}
	return nil
}
