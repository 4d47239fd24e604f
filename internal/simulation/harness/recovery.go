package harness

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/server/replicastatus"
)

// Operator runs the steps of the recover command on the nodes that it reaches.
type Operator struct{ nodes []*Node }

// NewOperator returns an Operator that reaches those of nodes that run and have joined the cluster. It is valid until
// simulated time passes.
func NewOperator(nodes ...*Node) Operator {
	var o Operator
	for _, node := range nodes {
		if node.IsRunning() && node.GetEngine().GetStatus().Instance.IsValid() {
			o.nodes = append(o.nodes, node)
		}
	}
	return o
}

func (n *Node) describeReplicas() *adminv1.NodeStatus {
	status := n.GetEngine().GetStatus()
	node := status.Topology.GetNode(n.id)
	result := &adminv1.NodeStatus{Name: node.Name, Site: status.Topology.Sites[node.Site].Name}
	replicastatus.AddReplicas(result, &status)
	return result
}

// PlanRecovery is admin.PlanRecovery for one group. It returns nil if the group needs no recovery, or no node answers.
func (o Operator) PlanRecovery(group, sourceNode string) *adminv1.GroupRecovery {
	if len(o.nodes) == 0 {
		return nil
	}
	return append(admin.PlanRecovery([]string{group}, container.ConvertSlice(o.nodes, (*Node).describeReplicas), sourceNode), nil)[0]
}

// RecoverGroup starts a result of PlanRecovery, whose node the Operator must reach, unless that node refuses.
// It accepts a single copy if it reaches only one site.
func (o Operator) RecoverGroup(plan *adminv1.GroupRecovery, isSourceNamed bool) error {
	request := &adminv1.RecoverGroupRequest{Group: plan.Group, Node: plan.Node, Generation: plan.Generation, IsSourceNamed: isSourceNamed}
	statuses := container.ConvertSlice(o.nodes, (*Node).describeReplicas)
	index := slices.IndexFunc(statuses, func(status *adminv1.NodeStatus) bool { return status.Name == plan.Node })
	if err := admin.CheckRecovery(request, statuses[index], statuses); err != nil {
		return err
	}
	source := o.nodes[index].GetEngine()
	return source.ForceRecovery(source.GetTopology().FindGroup(plan.Group).ID, engine.RecoveryOptions{
		ReplacedGenerations: admin.ListConflictingGenerations(plan.Group, statuses), AllowsSingleCopy: !admin.HasSeveralSites(statuses),
		HasSecondNode: len(statuses) > 1})
}

// HasPendingRecovery reports whether a recover command would still be waiting for a node's disk.
func (o Operator) HasPendingRecovery(group string) bool {
	return slices.ContainsFunc(o.nodes, func(node *Node) bool { return node.describeReplicas().ForcedRecoveries[group].GetIsPending() })
}
