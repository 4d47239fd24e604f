package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// findGateway returns the running member with data, other than excluded, that has the newest topology, or nil.
func (s *simulation) findGateway(excluded *harness.Node) (gateway *harness.Node) {
	for _, member := range s.faults.topology.ListMembers() {
		node := s.cluster.GetNode(member.ID)
		if node == excluded || !node.IsRunning() || node.GetDisk().GetState().IsEmpty() {
			continue
		}
		if gateway == nil || node.GetEngine().GetTopology().GetVersion() > gateway.GetEngine().GetTopology().GetVersion() {
			gateway = node
		}
	}
	return gateway
}

// recoverUnderLoad declares absent lost while the clients run, unless the plan may lose commits. The whole history is
// then checked as if no recovery had taken place.
func (s *simulation) recoverUnderLoad(absent *harness.Node) {
	s.cluster.RunFor(s.cluster.DrawDuration(time.Second))
	gateway := s.findGateway(absent)
	request := recovery.Request{Lost: []ident.NodeID{absent.GetID()}, AllowsApply: true}
	if !slices.Equal(gateway.ListSilentNodes(), request.Lost) {
		return
	}
	if plan := s.runRecoverCommand(gateway, request); plan != nil {
		s.faults.counts["recovery_under_load"]++
		s.discardSetAside(plan)
		s.rejoinLostNodes(absent)
	}
}

// recoverCluster accepts any plan, and returns the groups for which one has reported that commits may be lost.
func (s *simulation) recoverCluster() (lossyGroups map[ident.GroupID]bool) {
	gateway := s.findGateway(nil)
	if lost := gateway.ListSilentNodes(); len(lost) == len(s.faults.topology.ListMembers())-1 {
		s.runEvent(func() { s.restartEmpty(s.cluster.GetNode(lost[0])) })
	}
	var request recovery.Request
	s.runEvent(func() { request = gateway.NewAcceptingRequest(gateway.ListSilentNodes()) })
	groupCount := len(gateway.GetEngine().GetTopology().Groups)
	plan := s.runRecoverCommand(gateway, request)
	if plan == nil {
		return nil
	}
	s.plannedGroupCount = groupCount
	s.faults.counts["forced_recovery"]++
	s.discardSetAside(plan)
	lossyGroups = map[ident.GroupID]bool{}
	for group, planned := range plan.GetNodeGroups(gateway.GetID()) {
		lossyGroups[group] = planned.Descriptor.Generation != 0
	}
	return lossyGroups
}

// waitForDisasterTask waits for task, and follows the runbook of the known issue recovery-misses-new-group meanwhile.
func (s *simulation) waitForDisasterTask(description string, task *harness.ClientTask) {
	s.waitUntil(description, func() bool { return task.IsDone() || s.hasMissedGroup() })
	if s.hasMissedGroup() {
		s.faults.counts["recovery_of_missed_group"]++
		s.recoverCluster()
		s.waitUntil(description, task.IsDone)
	}
}

// hasMissedGroup reports a group that the last recovery did not know, of which it has lost a creator, and whose other
// creators' tokens it has replaced.
func (s *simulation) hasMissedGroup() bool {
	layout := s.faults.topology
	if s.plannedGroupCount == 0 || len(layout.Groups) <= s.plannedGroupCount {
		return false
	}
	group := layout.Groups[s.plannedGroupCount]
	// Another recovery would miss the group again until a member has learned of it.
	if gateway := s.findGateway(nil); gateway == nil || !gateway.GetEngine().GetTopology().HasGroup(group.ID) {
		return false
	}
	hasLostDirectory := slices.ContainsFunc(group.Initial.Voters, func(id ident.NodeID) bool {
		node := s.cluster.GetNode(id)
		state := node.GetDisk().GetState()
		return !node.IsRunning() || state.Generation != findLatestGeneration(s.cluster) ||
			!state.Token.HasSameLineage(generation.Token(layout.FindCreator(group.ID, id).Token))
	})
	return hasLostDirectory && !slices.ContainsFunc(group.Initial.Voters, func(id ident.NodeID) bool {
		node := s.cluster.GetNode(id)
		return node.IsRunning() && layout.FindCreator(group.ID, id).Token == topology.Nonce(node.GetDisk().GetState().Token)
	})
}

// runRecoverCommand returns the applied plan, or nil. The first run may be interrupted, and one complete run must suffice.
func (s *simulation) runRecoverCommand(gateway *harness.Node, request recovery.Request) *recovery.Plan {
	previous := gateway.GetDisk().GetState().Generation
	if s.workload.drawBool(0.5) {
		s.runInterruptedRecovery(gateway, request)
		s.cluster.RunFor(s.cluster.DrawDuration(time.Second))
	}
	if request.AcceptsLoss {
		s.runEvent(func() { request = gateway.NewAcceptingRequest(request.Lost) })
	}
	result, err := recovery.Run(gateway.GetEngine().GetTopology(), request, gateway.BroadcastWithFaults)
	s.cluster.Tracef("the recovery without the nodes %v has the plan %+v", request.Lost, result.Plan)
	if err != nil {
		s.cluster.Failf("the recovery at node %d failed: %v", gateway.GetID(), err)
	}
	state := gateway.GetDisk().GetState()
	if state.Generation == previous {
		return nil
	}
	plan, err := recovery.ReadPlan(state)
	if err != nil {
		s.cluster.Failf("node %d has no plan: %v", gateway.GetID(), err)
	}
	return plan
}

// discardSetAside waits for the copy of each replica that plan sets aside, and then runs the discard command.
func (s *simulation) discardSetAside(plan *recovery.Plan) {
	var nodes []*harness.Node
	for _, group := range plan.Groups {
		for _, id := range group.SetAside {
			node := s.cluster.GetNode(id)
			isCopy := func(replica memdisk.SetAsideCopy) bool { return replica.Group == group.ID }
			s.waitUntil("a set-aside replica", func() bool { return slices.ContainsFunc(node.GetDisk().ListSetAside(), isCopy) })
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		s.discardData(node)
	}
}

func (s *simulation) discardData(node *harness.Node) {
	s.runEvent(func() {
		if err := node.Discard(); err != nil {
			s.cluster.Failf("the discard on node %d failed: %v", node.GetID(), err)
		}
	})
}

// runInterruptedRecovery loses the command's requests from a random one on, which follows the first reports.
func (s *simulation) runInterruptedRecovery(gateway *harness.Node, request recovery.Request) {
	layout := gateway.GetEngine().GetTopology()
	remainingCount := s.workload.drawInt(len(layout.Nodes), 3*len(layout.Nodes))
	_, err := recovery.Run(layout, request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
		count := min(len(nodes), remainingCount)
		remainingCount -= count
		failures := slices.Repeat([]recovery.Answer{{Err: context.Canceled}}, len(nodes)-count)
		return append(gateway.BroadcastWithFaults(nodes[:count], step), failures...)
	})
	s.cluster.Tracef("the interrupted recovery has the error %v", err)
}

func findLatestGeneration(cluster *harness.Cluster) (latest generation.ID) {
	for _, node := range cluster.GetNodes() {
		if id := node.GetDisk().GetState().Generation; id.Counter > latest.Counter {
			latest = id
		}
	}
	return latest
}

// rejoinLostNodes starts the nodes that a recovery has left out, among them the removed ones. Each but excluded
// must stop with its replicas, and rejoins after the discard command.
func (s *simulation) rejoinLostNodes(excluded *harness.Node) {
	current := findLatestGeneration(s.cluster)
	var removedNodes []*harness.Node
	for _, node := range s.cluster.GetNodes() {
		if node == excluded || !current.Supersedes(node.GetDisk().GetState().Generation) {
			continue
		}
		stored := s.listStoredGroups(node)
		s.runEvent(node.Start)
		s.waitUntil("the stop of a lost node", func() bool { return node.GetPhase() == generation.PhaseStopped })
		for _, group := range stored {
			if !node.HasStoredGroup(group) {
				s.cluster.Failf("the lost node %d has deleted its replica of group %d", node.GetID(), group)
			}
		}
		if s.faults.topology.GetNode(node.GetID()).IsRemoved {
			removedNodes = append(removedNodes, node)
		} else {
			s.discardData(node)
		}
	}
	// No member dials a removed node, and its cluster file may name only lost ones. Once empty, it would join the earlier
	// generation of such a node that has not stopped yet, and would then need another discard.
	for _, node := range removedNodes {
		s.discardData(node)
	}
}

func (s *simulation) listStoredGroups(node *harness.Node) (groups []ident.GroupID) {
	for _, group := range s.faults.topology.Groups {
		if node.HasStoredGroup(group.ID) {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

func (s *simulation) restartEmpty(node *harness.Node) {
	node.Crash(false)
	node.ReplaceDisk(memdisk.New())
	node.Start()
}
