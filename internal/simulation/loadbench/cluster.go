package loadbench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/procedurebinding"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const (
	nearestRoundTrip, farthestRoundTrip = 10 * time.Millisecond, 80 * time.Millisecond
	// stepTimeout bounds each step outside the load, in simulated time.
	stepTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// machine is the nodes that share processors and faults.
type machine struct {
	name  string
	site  int
	nodes []*harness.Node
}

func (m *machine) stallProcessors(duration time.Duration) {
	for _, node := range m.nodes {
		node.StallProcessor(duration)
	}
}

func (m *machine) getBusyTime() (busyTime time.Duration) {
	for _, node := range m.nodes {
		loopTime, executorTimes := node.GetBusyTimes()
		busyTime += loopTime
		for _, executorTime := range executorTimes {
			busyTime += executorTime
		}
	}
	return busyTime
}

// cluster is a harness.Cluster whose nodes run on machines.
type cluster struct {
	*harness.Cluster
	layout   *topology.Topology
	machines []*machine
	// machineIndexes is indexed by node ID.
	machineIndexes []int
	meter          *meter
}

// buildTopology gives each machine consecutive nodes, as the init command does.
func buildTopology(c *Config) (*topology.Topology, error) {
	sites := make([]topology.SiteSpec, c.SiteCount)
	for index := range sites {
		site := &sites[index]
		site.Name = fmt.Sprintf("site-%02d", index+1)
		site.ShardCount = cmp.Or(c.ShardsPerSite, c.MachinesPerSite)
		site.CoordinatorCount = cmp.Or(c.CoordinatorsPerSite, topology.GetDefaultCoordinatorCount(c.MachinesPerSite))
		for nodeIndex := range c.MachinesPerSite * c.NodesPerMachine {
			site.Nodes = append(site.Nodes, fmt.Sprintf("%s-node-%d", site.Name, nodeIndex+1))
			site.Machines = append(site.Machines, fmt.Sprint(nodeIndex/c.NodesPerMachine))
		}
	}
	return topology.Build(sites, func(from, to int) time.Duration {
		return topology.GetRingRoundTrip(from, to, c.SiteCount, nearestRoundTrip, farthestRoundTrip)
	})
}

// newCluster returns a cluster whose nodes are stopped.
func newCluster(c *Config) (*cluster, error) {
	layout, err := buildTopology(c)
	if err != nil {
		return nil, err
	}
	registry := fencetx.NewRegistry()
	freight.Register(registry)
	settings := c.Settings
	settings.HedgesAppends = c.CoreCount > 1
	if c.CoreCount > 0 && c.NodesPerMachine > c.CoreCount {
		// A real node does the same.
		settings.ProposalInterval *= 2
	}
	executorCount := config.GetDefaultExecutorCount(c.CoreCount, math.MaxInt64)
	result := &cluster{layout: layout, machineIndexes: make([]int, len(layout.Nodes)+1)}
	result.meter = newMeter(result.machineIndexes, c.SiteCount*c.MachinesPerSite)
	result.Cluster = harness.New(harness.Config{
		Seed: c.Seed, Topology: layout, Settings: settings, GetRoundTrip: layout.GetRoundTrip,
		Procedures: procedurebinding.BindProcedures(registry, result.getLayout), Indexes: procedurebinding.CopyPolicy(registry).Indexes,
		ReplicatedPrefixes: procedurebinding.CopyPolicy(registry).ReplicatedPrefixes,
		DiskLatency:        c.DiskLatency, TaskLatency: c.WakeLatency, OnSend: result.meter.countWrite,
		ProcessorCount: c.CoreCount / c.NodesPerMachine, DrawExecutorCount: func(*rand.Rand) int { return executorCount },
	})
	for site := range layout.Sites {
		for index := range c.MachinesPerSite {
			result.addMachine(c, site, index)
		}
	}
	return result, nil
}

func (c *cluster) addMachine(options *Config, site, index int) {
	added := &machine{name: fmt.Sprintf("%s-machine-%d", c.layout.Sites[site].Name, index+1), site: site}
	var processor harness.Processor
	if options.CoreCount > 0 {
		processor = options.Processor
		processor.IsSingleCore, processor.Cores = options.CoreCount == 1, harness.NewCores(options.CoreCount)
	}
	for number := range options.NodesPerMachine {
		node := c.GetNode(c.layout.Sites[site].Nodes[index*options.NodesPerMachine+number])
		node.SetProcessor(processor)
		c.machineIndexes[node.GetID()] = len(c.machines)
		added.nodes = append(added.nodes, node)
	}
	c.machines = append(c.machines, added)
}

func (c *cluster) getLayout() *topology.Topology { return c.layout }

func (c *cluster) listSiteNames() (names []string) {
	for _, site := range c.layout.Sites {
		names = append(names, site.Name)
	}
	return names
}

// listEntryNodes returns the preferred leaders of the site's coordinators.
func (c *cluster) listEntryNodes(site int) (nodes []ident.NodeID) {
	for _, group := range c.layout.Sites[site].Coordinators {
		nodes = append(nodes, c.layout.GetGroup(group).Replicas[0])
	}
	return nodes
}

// startNodes returns when every group is served by its preferred leader.
func (c *cluster) startNodes() error {
	for _, node := range c.GetNodes() {
		node.Start()
	}
	for _, node := range c.GetNodes() {
		isSettled := func() bool { return !node.IsStopped() && node.GetEngine().GetStatus().IsSettled }
		if err := c.waitUntil(c.layout.GetNode(node.GetID()).Name+" to settle", isSettled); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) waitUntil(description string, isDone func() bool) error {
	if c.PollUntil(stepTimeout, pollInterval, isDone) {
		return nil
	}
	return cmp.Or(c.GetFailure(), fmt.Errorf("waited %v of simulated time for %s", stepTimeout, description))
}

// runTasks runs body for each index below count, in at most concurrency tasks. It returns the first error.
func (c *cluster) runTasks(description string, count, concurrency int, body func(index int) error) (err error) {
	nextIndex, runningCount := 0, concurrency
	for range concurrency {
		c.Spawn(func() {
			for nextIndex < count && err == nil {
				nextIndex++
				bodyErr := body(nextIndex - 1)
				err = cmp.Or(err, bodyErr)
			}
			runningCount--
		})
	}
	waitErr := c.waitUntil(description, func() bool { return runningCount == 0 })
	return cmp.Or(err, waitErr)
}
