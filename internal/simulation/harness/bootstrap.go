package harness

import (
	"errors"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// bootstrapInterval separates the steps of the bootstrap command.
const bootstrapInterval = 100 * time.Millisecond

var errNoAnswer = errors.New("the node does not answer")

// StartBootstrap runs the bootstrap command for the members of layout, without a timeout.
func (c *Cluster) StartBootstrap(layout *topology.Topology) {
	c.Schedule(bootstrapInterval, func() {
		if c.AdvanceBootstrap(layout).WaitReason != "" {
			c.StartBootstrap(layout)
		}
	})
}

// AdvanceBootstrap takes one step of the bootstrap command.
func (c *Cluster) AdvanceBootstrap(layout *topology.Topology) bootstrap.Progress {
	createdAt := c.GetNode(layout.ListMembers()[0].ID).clock.GetWall().Milliseconds()
	return bootstrap.Advance(layout, BootstrapNodes{Cluster: c}, instance.NewID(createdAt, c.tokenRandom.Uint64()))
}

// BootstrapNodes implements bootstrap.Nodes. It reaches every running node, without a delay.
type BootstrapNodes struct {
	Cluster *Cluster
	// LostPlans has the nodes that get no plan.
	LostPlans []ident.NodeID
}

// FetchReports implements bootstrap.Nodes.
func (b BootstrapNodes) FetchReports(ids []ident.NodeID) ([]bootstrap.Report, []error) {
	reports, failures := make([]bootstrap.Report, len(ids)), make([]error, len(ids))
	for index, id := range ids {
		if node := b.Cluster.GetNode(id); node.IsRunning() {
			reports[index] = bootstrap.Report{Plan: node.process.bootstrap.ReadPlan(),
				TopologyVersion: node.GetEngine().GetTopology().GetVersion(), KnowsAllPeers: node.knowsAllPeers()}
		} else {
			failures[index] = errNoAnswer
		}
	}
	return reports, failures
}

// SendPlans implements bootstrap.Nodes.
func (b BootstrapNodes) SendPlans(ids []ident.NodeID, plans []bootstrap.Plan) []error {
	failures := make([]error, len(ids))
	for index, id := range ids {
		if node := b.Cluster.GetNode(id); node.IsRunning() && !slices.Contains(b.LostPlans, id) {
			failures[index] = node.process.bootstrap.ApplyPlan(plans[index])
		} else {
			failures[index] = errNoAnswer
		}
	}
	return failures
}
