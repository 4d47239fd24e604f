package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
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
		var leaderless []ident.GroupID
		pending := map[ident.GroupID]pendingRecovery{}
		for ; !isOver; s.cluster.Sleep(operatorDelay) {
			leaderless = s.forceRecoveries(leaderless, pending)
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

// pendingRecovery is a forced recovery that source may still be writing to its disk.
type pendingRecovery struct {
	source *engine.Engine
	// generation is that of the group's descriptor before the recovery.
	generation uint64
}

func getGeneration(source *engine.Engine, group ident.GroupID) uint64 {
	return source.GetStatus().Topology.GetGroup(group).Descriptor.Generation
}

// forceRecoveries recovers each group that has a loss, or is in wasLeaderless and still has no leader. It returns
// the other groups without a leader.
func (s *simulation) forceRecoveries(wasLeaderless []ident.GroupID, pending map[ident.GroupID]pendingRecovery) (leaderless []ident.GroupID) {
	for _, group := range s.faults.topology.Groups {
		source, hasLeader, hasLoss := s.findBestReplica(group.ID)
		switch {
		case hasLoss || !hasLeader && slices.Contains(wasLeaderless, group.ID):
			if previous, exists := pending[group.ID]; exists && getGeneration(previous.source, group.ID) == previous.generation {
				// The server, which is not simulated, refuses a recovery while another node has one pending.
				source = previous.source
			}
			pending[group.ID] = pendingRecovery{source: source, generation: getGeneration(source, group.ID)}
			s.faults.counts["forced_recovery"]++
			if err := source.ForceRecovery(group.ID); err != nil {
				s.cluster.Failf("the forced recovery of group %d failed: %v", group.ID, err)
			}
		case !hasLeader:
			leaderless = append(leaderless, group.ID)
		}
	}
	return leaderless
}

// findBestReplica returns the running member with the most recent log of group, or any if none has a log.
func (s *simulation) findBestReplica(group ident.GroupID) (source *engine.Engine, hasLeader, hasLoss bool) {
	var best consensus.GroupStatus
	for _, member := range s.faults.topology.ListMembers() {
		node := s.cluster.GetNode(member.ID)
		// An emptied node cannot join while its cluster file lists only stopped nodes.
		if node.IsStopped() || !node.GetEngine().GetStatus().Instance.IsValid() {
			continue
		}
		source = cmp.Or(source, node.GetEngine())
		status := node.GetEngine().GetStatus()
		for _, replica := range status.Groups {
			if replica.Group != group {
				continue
			}
			hasLeader = hasLeader || replica.Leader != 0
			hasLoss = hasLoss || replica.Leader == member.ID && status.Progress[group].Loss.Witness != 0
			logOrder := cmp.Or(cmp.Compare(replica.LastTerm, best.LastTerm), cmp.Compare(replica.LastIndex, best.LastIndex))
			rank := admin.RankCheckpoint(replica.IsCheckpointDamaged, replica.LastIndex)
			if cmp.Or(cmp.Compare(rank, admin.RankCheckpoint(best.IsCheckpointDamaged, best.LastIndex)), logOrder) > 0 {
				source, best = node.GetEngine(), replica
			}
		}
	}
	return source, hasLeader, hasLoss
}
