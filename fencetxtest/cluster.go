// Package fencetxtest runs a small fencetx cluster inside a test process. Its nodes are real: they
// replicate over loopback sockets with mutual TLS and sync to a temporary directory.
//
// Nodes are numbered from 0, site by site. Call the methods of a Cluster from the test's goroutine:
// they end the test on an error. The test's cleanup stops the cluster.
//
// Inside synctest.Test, a cluster runs in virtual time on an in-memory network, which only fencetx clients of that
// bubble reach. Such a test must not be parallel.
package fencetxtest

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
	"github.com/galloway-freight/fencetx/node"
)

// getOperationTimeout bounds each method, generously enough for the race detector on a busy machine.
func getOperationTimeout() time.Duration { return testmode.SelectValue(time.Minute, 3*time.Minute) }

// Options describe a cluster. The zero value selects three sites with one node each.
type Options struct {
	// SiteCount is at least 3. The sites are named site-01 and up.
	SiteCount, NodesPerSite int
	// Elimination is "hybrid" (the default), "eager" or "lazy".
	Elimination string
	// Deadline replaces the default of 3 s.
	Deadline time.Duration
	// RoundTrip is emulated between every two sites.
	RoundTrip time.Duration
	// StableLeaders lets a node be unresponsive for 10 s, instead of 300 ms, before it loses its leaderships. An
	// election aborts open transactions and snapshots, so set it in a test that expects none on a busy machine.
	// It implies FixedPlacement.
	StableLeaders bool
	// FixedPlacement keeps work on a slow node, and frames on a cut link, but leaves failovers fast. Without it,
	// WaitReady can take two minutes on a busy machine.
	FixedPlacement bool
	// LogLevel is the minimum level of what the nodes log to stderr.
	LogLevel slog.Level
}

// TB is the part of testing.TB that a Cluster uses. A program that is not a test may implement it.
type TB interface {
	Helper()
	Cleanup(cleanup func())
	TempDir() string
	Errorf(format string, arguments ...any)
	// Fatalf must not return.
	Fatalf(format string, arguments ...any)
}

// Cluster is a set of nodes in this process.
type Cluster struct {
	t           TB
	application fencetx.Application
	layout      *devcluster.Layout
	// nodes holds nil for a stopped node.
	nodes []*node.Node
	// mayBeEmpty reports that a node has had an empty data directory since all nodes last ran.
	mayBeEmpty bool
}

// Start starts a cluster whose nodes host application, and waits until transactions can commit.
func Start(t TB, application fencetx.Application, options Options) *Cluster {
	t.Helper()
	virtualtime.EnableDetection()
	if virtualtime.IsActive() {
		virtualtime.EmptyPools()
		t.Cleanup(virtualtime.EmptyPools)
	}
	tuning := config.Tuning{FixedPlacement: options.FixedPlacement}
	if options.StableLeaders {
		tuning = devcluster.StableLeaderTuning
	}
	layout, err := devcluster.NewLayout(devcluster.Options{
		DataDirectory: t.TempDir(),
		SiteCount:     cmp.Or(options.SiteCount, topology.ReplicaCount),
		NodesPerSite:  options.NodesPerSite,
		Elimination:   options.Elimination,
		Deadline:      config.Duration{Duration: options.Deadline},
		RoundTrips:    config.RoundTripRange{Nearest: options.RoundTrip, Farthest: options.RoundTrip},
		EnableFaults:  true,
		LogLevel:      options.LogLevel,
		Tuning:        tuning,
	})
	c := &Cluster{t: t, application: application, layout: layout, mayBeEmpty: true}
	c.checkError(err)
	c.nodes = make([]*node.Node, len(layout.Nodes))
	t.Cleanup(c.stopCluster)
	for index := range c.nodes {
		c.RestartNode(index)
	}
	c.WaitReady()
	return c
}

func (c *Cluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("fencetxtest: %v", err)
	}
}

// runOperation runs operation with a timeout, and ends the test if it fails.
func (c *Cluster) runOperation(operation func(ctx context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), getOperationTimeout())
	defer cancel()
	c.checkError(operation(ctx))
}

func (c *Cluster) stopCluster() {
	var stops sync.WaitGroup
	for index := range c.nodes {
		stops.Go(func() {
			if err := c.stopNode(index); err != nil {
				c.t.Errorf("fencetxtest: %v", err)
			}
		})
	}
	stops.Wait()
	c.checkError(c.layout.Close())
}

func (c *Cluster) stopNode(index int) error {
	node := c.nodes[index]
	if node == nil {
		return nil
	}
	c.nodes[index] = nil
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return node.Shutdown(ctx)
}

// GetSites returns the site names.
func (c *Cluster) GetSites() []string { return c.layout.GetSites() }

// GetNodeCount returns the number of nodes, running or stopped.
func (c *Cluster) GetNodeCount() int { return len(c.nodes) }

// GetURL returns the client URL of a node. It stays the same across restarts.
func (c *Cluster) GetURL(index int) string { return c.layout.Nodes[index].URL }

// GetGRPCURL returns the URL of a node's gRPC port. It stays the same across restarts.
func (c *Cluster) GetGRPCURL(index int) string { return c.layout.Nodes[index].GRPCURL }

func (c *Cluster) getNode(index int) *node.Node {
	c.t.Helper()
	if c.nodes[index] == nil {
		c.t.Fatalf("fencetxtest: node %d is stopped", index)
	}
	return c.nodes[index]
}

// GetClient returns the in-process client of a running node. It is valid until that node stops.
func (c *Cluster) GetClient(index int) *fencetx.Client {
	c.t.Helper()
	return c.getNode(index).GetClient()
}

// Dial returns a network client that is given the URLs of the nodes at indexes, or of all nodes if
// there is no index. The test's cleanup closes it.
func (c *Cluster) Dial(indexes ...int) *fencetx.Client {
	c.t.Helper()
	var urls []string
	for _, index := range indexes {
		urls = append(urls, c.GetURL(index))
	}
	if len(urls) == 0 {
		urls = c.layout.GetURLs()
	}
	var client *fencetx.Client
	c.runOperation(func(ctx context.Context) (err error) {
		client, err = fencetx.Dial(ctx, fencetx.ClientConfig{URLs: urls})
		return err
	})
	c.t.Cleanup(func() { c.checkError(client.Close()) })
	return client
}

// StopNode stops a node without handing over its leaderships, so its peers see a crash.
func (c *Cluster) StopNode(index int) {
	c.t.Helper()
	c.checkError(c.stopNode(index))
}

// DrainNode stops a running node gracefully, as SIGTERM does.
func (c *Cluster) DrainNode(index int) {
	c.t.Helper()
	c.runOperation(c.getNode(index).Shutdown)
	c.nodes[index] = nil
}

// WipeNode stops a node and deletes its data. If no node has data left, a new cluster is created once all run again.
func (c *Cluster) WipeNode(index int) {
	c.t.Helper()
	c.StopNode(index)
	c.checkError(os.RemoveAll(c.layout.Nodes[index].DataDirectory))
	c.mayBeEmpty = true
}

// RestartNode stops a node if it is running, and starts it without its injected faults. It does not
// wait for readiness.
func (c *Cluster) RestartNode(index int) {
	c.t.Helper()
	c.StopNode(index)
	started, err := node.Start(context.Background(), c.layout.Nodes[index].ConfigPath, c.application)
	c.checkError(err)
	c.nodes[index] = started
	if c.mayBeEmpty && len(c.getRunningIndexes()) == len(c.nodes) {
		c.runOperation(c.layout.BootstrapIfEmpty)
		c.mayBeEmpty = false
	}
}

func (c *Cluster) getRunningIndexes() (indexes []int) {
	for index, node := range c.nodes {
		if node != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// WaitReady blocks until every running node is ready and, if all are running, until each leads its own site's groups.
func (c *Cluster) WaitReady() {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) error { return c.layout.WaitNodesReady(ctx, c.getRunningIndexes()) })
}

func (c *Cluster) injectLinkFault(index int, request *adminv1.InjectLinkFaultRequest) {
	c.t.Helper()
	c.runOperation(func(ctx context.Context) error { return admin.NewClient(c.GetURL(index)).InjectLinkFault(ctx, request) })
}

// IsolateNode drops every frame between a node and its peers. Clients still reach it.
func (c *Cluster) IsolateNode(index int) {
	c.t.Helper()
	c.injectLinkFault(index, &adminv1.InjectLinkFaultRequest{DropInbound: true, DropOutbound: true})
}

// CutLink drops the frames that one node sends to another. Without Options.FixedPlacement, they travel through a
// third node after about 600 ms.
func (c *Cluster) CutLink(fromIndex, toIndex int) {
	c.t.Helper()
	c.injectLinkFault(fromIndex, &adminv1.InjectLinkFaultRequest{Peers: []string{c.layout.Nodes[toIndex].Name}, DropOutbound: true})
}

// HealLinks ends every IsolateNode and CutLink.
func (c *Cluster) HealLinks() {
	c.t.Helper()
	for _, index := range c.getRunningIndexes() {
		c.injectLinkFault(index, &adminv1.InjectLinkFaultRequest{})
	}
}

// StepClock adds wallStep to a node's wall clock and monotonicStep to its monotonic clock.
func (c *Cluster) StepClock(index int, wallStep, monotonicStep time.Duration) {
	c.t.Helper()
	request := &adminv1.InjectClockFaultRequest{Step: durationpb.New(wallStep), MonotonicStep: durationpb.New(monotonicStep)}
	c.runOperation(func(ctx context.Context) error {
		return admin.NewClient(c.GetURL(index)).InjectClockFault(ctx, request)
	})
}

// StallDisk lets no write of a node complete for duration. It returns at once; 0 ends a stall.
func (c *Cluster) StallDisk(index int, duration time.Duration) {
	c.t.Helper()
	request := &adminv1.InjectDiskFaultRequest{Stall: durationpb.New(duration)}
	c.runOperation(func(ctx context.Context) error { return admin.NewClient(c.GetURL(index)).InjectDiskFault(ctx, request) })
}
