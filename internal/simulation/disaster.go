package simulation

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

const (
	// durableName names one counter in each shard, which is 1 before the disks are lost.
	durableName = "durable"
	// evidenceDelay lets every fixed witness receive and store its evidence.
	evidenceDelay = 2 * time.Second
	// operatorDelay is how long the operator watches the cluster before a forced recovery.
	operatorDelay = 5 * time.Second
)

// checkNoAlarm fails if a node reports a loss or another instance, which no fault within the promise may cause.
func (s *simulation) checkNoAlarm() {
	for _, node := range s.cluster.GetNodes() {
		if node.WasSuperseded() {
			s.cluster.Failf("false alarm: node %d took its disk for that of an earlier instance", node.GetID())
		}
		if node.IsStopped() || s.faults.hasLostDisks {
			continue
		}
		status := node.GetEngine().GetStatus()
		if status.DivergenceCount > 0 {
			s.cluster.Failf("a leader has lacked a committed entry of node %d", node.GetID())
		}
		for _, group := range status.Groups {
			if loss := status.Progress[group.Group].Loss; loss.Witness != 0 {
				s.cluster.Failf("false alarm: node %d reports the loss %+v in group %d", node.GetID(), loss, group.Group)
			}
		}
	}
}

// runDisaster takes two or three disks of one group, or their machines. No read may then miss a commit until the
// operator has forced a recovery. Afterwards every group must work, also once the lost disks are back.
func (s *simulation) runDisaster() {
	w := s.workload
	voters := slices.Clone(drawElement(w.generator, s.faults.topology.Groups...).Replicas)
	w.Shuffle(len(voters), func(left, right int) { voters[left], voters[right] = voters[right], voters[left] })
	failedNodes, endOutage := voters[:w.drawInt(2, 3)], func() {}
	s.faults.counts[map[int]string{2: "two_lost_disks", 3: "three_lost_disks"}[len(failedNodes)]]++
	disks := make([]*memdisk.Disk, len(failedNodes))
	for index, id := range failedNodes {
		// With nil the machine stays down.
		disks[index] = drawElement(w.generator, s.cluster.GetNode(id).CloneDisk(), s.cluster.GetNode(id).CloneDisk(), memdisk.New(), nil)
	}
	if len(failedNodes) == 2 && w.drawBool(0.7) {
		s.runEvent(func() { endOutage = s.faults.startOutage(s.cluster.GetNode(voters[2])) })
	}
	s.writeDurableCounters(1)
	s.cluster.RunFor(evidenceDelay)

	s.faults.hasLostDisks = true
	s.runEvent(func() { s.replaceDisks(failedNodes, disks) })
	s.runEvent(endOutage)
	s.readDurableCounters(1, false)
	isOver := false
	s.cluster.Spawn(func() {
		// A slow disk delays the report of a loss, so the operator looks again.
		var unavailable []ident.GroupID
		for ; !isOver; s.cluster.Sleep(operatorDelay) {
			unavailable = s.forceRecoveries(unavailable)
		}
	})
	s.writeDurableCounters(2)
	s.startCluster()
	s.readDurableCounters(2, true)
	s.waitUntilAbsent(func() string { return findLeak(s.cluster.GetNodes()) })
	isOver = true
}

// replaceDisks sometimes restarts the other nodes too, which then have only their stored evidence.
func (s *simulation) replaceDisks(failedNodes []ident.NodeID, disks []*memdisk.Disk) {
	isPowerLoss := s.workload.drawBool(0.3)
	// The failed nodes' cluster files may list no other node. Only the transport, which is not simulated, could tell them of one.
	needsClusterFile := len(failedNodes) == topology.ReplicaCount && slices.Max(failedNodes) == topology.ReplicaCount
	for _, node := range s.cluster.GetNodes() {
		index := slices.Index(failedNodes, node.GetID())
		if index >= 0 || isPowerLoss {
			node.Crash(s.workload.drawBool(0.5))
		}
		if index >= 0 && disks[index] != nil {
			node.ReplaceDisk(disks[index])
		}
		if index >= 0 && needsClusterFile {
			node.SetClusterFile(s.faults.buildClusterFile())
		}
		if index < 0 || disks[index] != nil {
			s.faults.startNode(node)
		}
	}
	s.faults.forgetLostDescriptors()
}

// runAtShards runs one task for each shard, and waits for all.
func (s *simulation) runAtShards(description string, run func(shard ident.GroupID)) {
	var tasks []*harness.ClientTask
	for _, shard := range s.faults.topology.GetShards("") {
		tasks = append(tasks, s.cluster.Spawn(func() { run(shard) }))
	}
	for _, task := range tasks {
		s.waitUntil(description, task.IsDone)
	}
}

func (s *simulation) writeDurableCounters(value int64) {
	s.runAtShards("the write of the durable counters", func(shard ident.GroupID) {
		s.workload.repeatRequest(s.workload.newScriptRequest(protocol.RequestRun, func(a *activity.Activity) error {
			return writeCounters(a, []ident.GroupID{shard}, durableName, value)
		}))
	})
}

// readDurableCounters reads each counter once if isAvailable, and otherwise tries to throughout operatorDelay.
func (s *simulation) readDurableCounters(expected int64, isAvailable bool) {
	w, end := s.workload, s.cluster.GetTime()+operatorDelay
	s.runAtShards("the read of the durable counters", func(shard ident.GroupID) {
		// Only the last run of a snapshot is fresh.
		var value int64
		kind := drawElement(w.generator, protocol.RequestRun, protocol.RequestRunSnapshot)
		request := w.newScriptRequest(kind, func(a *activity.Activity) error {
			read, err := readCounter(a, shard, durableName)
			if err == nil {
				value = read
			}
			return err
		})
		for hasRead := false; isAvailable && !hasRead || !isAvailable && s.cluster.GetTime() < end; {
			hasRead = w.tryRequest(request)
			if hasRead && value != expected {
				s.cluster.Failf("shard %d serves the durable counter %d, expected %d", shard, value, expected)
			}
		}
	})
}

// newOperator reaches every member that runs.
func (s *simulation) newOperator() harness.Operator {
	members := s.faults.topology.ListMembers()
	return harness.NewOperator(container.ConvertSlice(members, func(member topology.Node) *harness.Node { return s.cluster.GetNode(member.ID) })...)
}

// forceRecoveries recovers each group that has a loss, or is in wasUnavailable and still cannot serve. It returns
// the other groups that cannot serve.
func (s *simulation) forceRecoveries(wasUnavailable []ident.GroupID) (unavailable []ident.GroupID) {
	operator := s.newOperator()
	for _, group := range s.faults.topology.Groups {
		plan := operator.PlanRecovery(group.Name, "")
		if plan == nil {
			continue
		}
		if plan.Loss != nil || slices.Contains(wasUnavailable, group.ID) {
			err := operator.RecoverGroup(plan, len(plan.ConflictingNodes) > 0)
			s.cluster.Tracef("the recovery of group %d from node %s has the error %v", group.ID, plan.Node, err)
			if err == nil {
				s.faults.counts["forced_recovery"]++
				continue
			}
		}
		unavailable = append(unavailable, group.ID)
	}
	return unavailable
}
