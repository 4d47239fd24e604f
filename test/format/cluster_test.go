package format

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
	"github.com/galloway-freight/fencetx/node"
)

// incrementProcedure adds 1 to a counter and returns the sum.
var incrementProcedure = fencetx.NewProcedure[fencetx.Key, int64]("format.Increment")

func incrementCounter(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) (int64, error) {
	if err := tx.Add(ctx, key, 1, 0, math.MaxInt64); err != nil {
		return 0, err
	}
	return tx.GetCounter(ctx, key)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// cluster runs its nodes in the test's process.
type cluster struct {
	t      *testing.T
	ctx    context.Context
	layout *devcluster.Layout
	nodes  []*node.Node
	client *fencetx.Client
	admin  *admin.Client
}

// startCluster starts three sites of two nodes. Only each site's first node has replicas at the start.
func startCluster(t *testing.T, directory string, checkpointInterval time.Duration) *cluster {
	t.Helper()
	c := newCluster(t, devcluster.Options{
		DataDirectory: directory, SiteCount: 3, NodesPerSite: 2, ShardsPerSite: 1, CoordinatorsPerSite: 1,
		Tuning: config.Tuning{CheckpointInterval: config.Duration{Duration: checkpointInterval}},
	})
	indexes := c.startNodes(len(c.layout.Nodes))
	requireNoError(t, c.layout.Bootstrap(c.ctx))
	requireNoError(t, c.layout.WaitNodesReady(c.ctx, indexes))
	return c
}

func newCluster(t *testing.T, options devcluster.Options) *cluster {
	t.Helper()
	options.LogLevel, options.Tuning.FixedPlacement = slog.LevelError, true
	if !virtualtime.IsActive() {
		// An election after a stall of a busy machine would end the snapshot that reads all records.
		options.Tuning.ElectionTimeout, options.Tuning.Lease = devcluster.StableLeaderTuning.ElectionTimeout, devcluster.StableLeaderTuning.Lease
	}
	layout, err := devcluster.NewLayout(options)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	c := &cluster{t: t, ctx: ctx, layout: layout, admin: admin.NewClient(layout.Nodes[0].URL)}
	t.Cleanup(cancel)
	t.Cleanup(c.stopNodes)
	return c
}

// startNodes starts the first count nodes, and does not wait for them.
func (c *cluster) startNodes(count int) (indexes []int) {
	for index, member := range c.layout.Nodes[:count] {
		registry := &fencetx.Registry{}
		freight.Register(registry)
		incrementProcedure.Register(registry, incrementCounter)
		chargeProcedure.Register(registry, chargeFee)
		started, err := node.Start(c.ctx, member.ConfigPath, fencetx.Application{Registry: registry})
		requireNoError(c.t, err)
		c.nodes, indexes = append(c.nodes, started), append(indexes, index)
	}
	c.client = c.nodes[0].GetClient()
	return indexes
}

// stopNodes skips the drain, so open transactions keep their logged locks.
func (c *cluster) stopNodes() {
	ctx, cancel := context.WithCancel(c.ctx)
	cancel()
	for _, node := range c.nodes {
		requireNoError(c.t, node.Shutdown(ctx))
	}
	c.nodes = nil
	requireNoError(c.t, c.layout.Close())
}
