package consensus

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// restartWithPlan continues group 1 on the running node source, and on second, which sets its replica aside.
func (c *testCluster) restartWithPlan(source, second ident.NodeID) {
	status, d := c.getStatus(source), *c.getNode(source).host.GetDescriptor(1)
	d.Epoch += 1 << 20
	d.Generation, d.MinTerm, d.Voters = d.Epoch, status.Term+1024, []ident.NodeID{source, second}
	for _, node := range c.nodes {
		if node.host != nil {
			c.crashNode(node.id)
		}
	}
	for _, id := range d.Voters {
		planned := PlannedGroup{Descriptor: d, KeepsReplica: id == source}
		if id == source && status.Damage != "" {
			planned.SalvagedLog = &topology.LogPosition{Term: status.LastTerm, Index: status.LastIndex}
		}
		c.getNode(id).plan = map[ident.GroupID]PlannedGroup{1: planned}
		c.startNode(id)
	}
}
