package simulation

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

const (
	// durableName names one counter in each shard, which is 1 before the disks are lost.
	durableName = "durable"
	// evidenceDelay lets every fixed witness receive and store its evidence.
	evidenceDelay    = 2 * time.Second
	replicationDelay = 500 * time.Millisecond
	// operatorDelay is how long the operator watches the cluster before a forced recovery.
	operatorDelay = 5 * time.Second
)

// checkNoAlarm fails if a node reports a loss or another instance, which no fault within the promise may cause.
func (s *simulation) checkNoAlarm() {
	for _, node := range s.cluster.GetNodes() {
		if node.WasSuperseded() {
			s.cluster.Failf("false alarm: node %d took its disk for that of an earlier instance", node.GetID())
		}
		for _, group := range node.ListDivergedGroups() {
			if !s.faults.hasLostQuorum[group] {
				s.cluster.Failf("a leader of group %d has lacked a committed entry of node %d", group, node.GetID())
			}
		}
		if node.IsStopped() {
			continue
		}
		s.checkNoFalseGap(node)
		status := node.GetEngine().GetStatus()
		for _, group := range status.Groups {
			if loss := status.Progress[group.Group].Loss; loss.Witness != 0 && !s.faults.hasLostQuorum[group.Group] {
				s.cluster.Failf("false alarm: node %d reports the loss %+v in group %d", node.GetID(), loss, group.Group)
			}
		}
	}
}

// injectQuorumLoss takes two or three disks of one group, or their machines. No read may then miss a commit until the
// operator has forced a recovery. Afterwards every group must work, also once the lost disks are back.
func (s *simulation) injectQuorumLoss() {
	w := s.workload
	w.disasterLayout = s.faults.topology
	group := drawElement(w.generator, s.faults.topology.Groups...)
	voters := slices.Clone(group.Replicas)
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
	s.startAtomicWriters()
	s.writeDurableCounters(1)
	source := group.ID
	if group.Role != topology.RoleShard {
		source = w.drawSplitSource()
	}
	// The disks are lost before, during or after the split.
	split := s.startSplit(source, evidenceDelay+3*replicationDelay)
	s.cluster.RunFor(evidenceDelay)

	hasSurvivor := s.findSurvivingGroups(failedNodes)
	loss := diskLoss{lostAt: s.cluster.GetTime(), lostQuorums: s.findRolledBackGroups(failedNodes, hasSurvivor)}
	s.runEvent(func() { s.replaceDisks(failedNodes, disks) })
	s.runEvent(endOutage)
	w.atomicWriters.isStopped = true
	s.readDurableCounters(1, false, nil)
	s.runEvent(func() { s.updateClusterFiles(failedNodes) })
	lossyGroups := s.recoverCluster()
	if lossyGroups[topologyrecord.Shard] && !hasSurvivor[topologyrecord.Shard] {
		s.faults.forgetLostChanges()
	}
	isLost := func(group ident.GroupID) bool { return !hasSurvivor[group] && lossyGroups[group] }
	s.readDurableCounters(1, true, func(shard ident.GroupID) bool { return slices.ContainsFunc(s.listDisasterOwners(shard), isLost) })
	s.writeDurableCounters(2)
	s.rejoinLostNodes(nil)
	s.runEvent(s.startNodes)
	s.waitForDisasterTask("the split beside the disaster", split)
	// A second recovery has left out the removed nodes again.
	s.rejoinLostNodes(nil)
	s.waitUntilSettled()
	s.readDurableCounters(2, true, nil)
	loss.lossyGroups = lossyGroups
	s.checkPartialWrites(loss)
	if len(hasSurvivor) == len(s.faults.topology.Groups) {
		s.faults.counts["recovery_without_loss"]++
	}
	mayBeLost := func(r *record) bool {
		owner := keyspace.RelocateKey(w.disasterLayout, r.shard, protocol.Key{Name: r.name})
		// A target that the split has added since has no entry in hasSurvivor.
		return !hasSurvivor[owner] || slices.ContainsFunc(s.listDisasterOwners(owner), isLost)
	}
	s.checkFinalRecords(s.cluster.GetNodes(), slices.DeleteFunc(slices.Clone(w.records.all), mayBeLost))
	s.waitUntilAbsent(func() string { return findLeak(s.cluster.GetNodes()) })
}

// findRolledBackGroups returns the groups without a survivor that have two replicas on failedNodes.
func (s *simulation) findRolledBackGroups(failedNodes []ident.NodeID, hasSurvivor map[ident.GroupID]bool) map[ident.GroupID]bool {
	failedCounts, groups := map[ident.GroupID]int{}, map[ident.GroupID]bool{}
	for _, id := range failedNodes {
		if node := s.cluster.GetNode(id); !node.IsStopped() {
			for _, replica := range node.GetEngine().GetStatus().Groups {
				failedCounts[replica.Group]++
				groups[replica.Group] = failedCounts[replica.Group] >= 2 && !hasSurvivor[replica.Group]
			}
		}
	}
	return groups
}

// listDisasterOwners returns the shards that may have had records of shard since the start of the disaster.
func (s *simulation) listDisasterOwners(shard ident.GroupID) []ident.GroupID {
	targets := slices.DeleteFunc(s.faults.topology.ListSplitTargets(shard), s.workload.disasterLayout.HasGroup)
	return append(targets, shard)
}

// findSurvivingGroups returns the groups of which a node outside failedNodes has every commit so far.
func (s *simulation) findSurvivingGroups(failedNodes []ident.NodeID) map[ident.GroupID]bool {
	getCommitIndexes := func(excluded []ident.NodeID) map[ident.GroupID]uint64 {
		indexes := map[ident.GroupID]uint64{}
		for _, node := range s.cluster.GetNodes() {
			if !node.IsStopped() && !slices.Contains(excluded, node.GetID()) {
				for _, replica := range node.GetEngine().GetStatus().Groups {
					indexes[replica.Group] = max(indexes[replica.Group], replica.CommitIndex)
				}
			}
		}
		return indexes
	}
	required, hasSurvivor := getCommitIndexes(nil), map[ident.GroupID]bool{}
	// The entries reach the followers in the first interval, and their disks in the second.
	s.cluster.RunFor(replicationDelay)
	for group, index := range getCommitIndexes(failedNodes) {
		if index >= required[group] {
			hasSurvivor[group] = true
		}
	}
	s.cluster.RunFor(replicationDelay)
	return hasSurvivor
}

// updateClusterFiles is the operator's remedy for a node that does not know a running one.
func (s *simulation) updateClusterFiles(failedNodes []ident.NodeID) {
	for _, id := range failedNodes {
		if node := s.cluster.GetNode(id); node.IsStopped() || len(node.GetEngine().GetTopology().Nodes) < len(s.faults.topology.Nodes) {
			node.SetClusterFile(s.faults.buildClusterFile())
			if !node.IsStopped() {
				node.Crash(false)
				node.Start()
			}
		}
	}
}

// replaceDisks sometimes restarts the other nodes too, which then have only their stored evidence.
func (s *simulation) replaceDisks(failedNodes []ident.NodeID, disks []*memdisk.Disk) {
	isPowerLoss := s.workload.drawBool(0.3)
	s.faults.recordLostQuorums(failedNodes, isPowerLoss)
	for _, node := range s.cluster.GetNodes() {
		index := slices.Index(failedNodes, node.GetID())
		if index >= 0 || isPowerLoss {
			node.Crash(s.workload.drawBool(0.5))
		}
		if index >= 0 && disks[index] != nil {
			node.ReplaceDisk(disks[index])
		}
		if index < 0 || disks[index] != nil {
			node.Start()
		}
	}
}

// runAtShards runs one task for each shard from before the disaster, and waits for all.
func (s *simulation) runAtShards(description string, run func(shard ident.GroupID)) {
	var tasks []*harness.ClientTask
	for _, shard := range s.workload.disasterLayout.GetShards("") {
		tasks = append(tasks, s.cluster.Spawn(func() { run(shard) }))
	}
	for _, task := range tasks {
		s.waitForDisasterTask(description, task)
	}
}

func (s *simulation) writeDurableCounters(value int64) {
	s.runAtShards("the write of the durable counters", func(shard ident.GroupID) {
		s.workload.repeatRequest(s.workload.newScriptRequest(protocol.RequestRun, func(a *activity.Activity) error {
			return writeCounter(a, shard, findOwnedName(s.workload.disasterLayout, shard, durableName), value)
		}))
	})
}

// readDurableCounters reads each counter once if isAvailable, and otherwise tries to throughout operatorDelay.
// It omits the shards for which isLost, which may be nil, is true.
func (s *simulation) readDurableCounters(expected int64, isAvailable bool, isLost func(ident.GroupID) bool) {
	w, end := s.workload, s.cluster.GetTime()+operatorDelay
	s.runAtShards("the read of the durable counters", func(shard ident.GroupID) {
		if isLost != nil && isLost(shard) {
			return
		}
		// Only the last run of a snapshot is fresh.
		var value int64
		kind := drawElement(w.generator, protocol.RequestRun, protocol.RequestRunSnapshot)
		request := w.newScriptRequest(kind, func(a *activity.Activity) error {
			read, err := readCounter(a, shard, findOwnedName(w.disasterLayout, shard, durableName))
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
