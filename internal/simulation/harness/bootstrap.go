package harness

import (
	"errors"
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
	return bootstrap.Advance(layout, BootstrapNodes{c}, instance.NewID(createdAt, c.tokenRandom.Uint64()))
}

// BootstrapNodes implements bootstrap.Nodes. It reaches every running node, without a delay.
type BootstrapNodes struct{ Cluster *Cluster }

// FetchReport implements bootstrap.Nodes.
func (b BootstrapNodes) FetchReport(id ident.NodeID) (bootstrap.Report, error) {
	node := b.Cluster.GetNode(id)
	if !node.IsRunning() {
		return bootstrap.Report{}, errNoAnswer
	}
	return bootstrap.Report{Plan: node.process.bootstrap.ReadPlan(),
		TopologyVersion: node.GetEngine().GetTopology().GetVersion(), KnowsAllPeers: node.knowsAllPeers()}, nil
}

// SendPlan implements bootstrap.Nodes.
func (b BootstrapNodes) SendPlan(id ident.NodeID, plan bootstrap.Plan) error {
	node := b.Cluster.GetNode(id)
	if !node.IsRunning() {
		return errNoAnswer
	}
	return node.process.bootstrap.ApplyPlan(plan)
}

// RunRequests implements bootstrap.Nodes.
func (BootstrapNodes) RunRequests(count int, request func(index int)) {
	for index := range count {
		request(index)
	}
}
