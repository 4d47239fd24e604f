package simulation

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

func (i *injector) crashNode(target faultTarget) func() {
	if target.IsStopped() {
		return nil
	}
	target.Crash(i.drawBool(0.5))
	return target.Start
}

// crashCluster stops the disks shortly before the processes, so that every node has unsynced writes.
func (i *injector) crashCluster(faultTarget) func() {
	delay := i.drawDuration(time.Millisecond, maxPowerLossDelay)
	for _, node := range i.cluster.GetNodes() {
		node.StallDisk(delay)
		i.cluster.Schedule(delay, func() { node.Crash(true) })
	}
	return func() {
		for _, node := range i.cluster.GetNodes() {
			startDelay := delay + i.drawDuration(time.Millisecond, time.Second)
			i.cluster.Schedule(startDelay, func() {
				if node != i.stoppedNode {
					node.Start()
				}
			})
		}
	}
}

func (i *injector) restoreOldDisk(target faultTarget) func() {
	if backup := i.nodes[target.Node].backup; backup != nil {
		return i.replaceDisk(target, backup.Clone())
	}
	return nil
}

func (i *injector) wipeDisk(target faultTarget) func() { return i.replaceDisk(target, memdisk.New()) }

func (i *injector) replaceDisk(target faultTarget, disk *memdisk.Disk) func() {
	if !i.mayLoseDisk(target.GetID()) {
		return nil
	}
	target.Crash(i.drawBool(0.5))
	// A backup may have latent damage.
	disk.Scrub()
	target.ReplaceDisk(disk)
	i.nodes[target.Node].hasLostDisk = true
	return target.Start
}

func (i *injector) hasLostDisk(node *harness.Node) bool {
	state := i.nodes[node]
	state.hasLostDisk = state.hasLostDisk && !i.hasRecovered(node)
	return state.hasLostDisk
}

// hasRecovered reports that all replicas of node are recovered in the newest topology.
func (i *injector) hasRecovered(node *harness.Node) bool {
	if node.IsStopped() || node.GetDisk().HasDamagedStore() {
		return false
	}
	status := node.GetEngine().GetStatus()
	isRecovering := func(group consensus.GroupStatus) bool {
		return (!group.IsRecovered || group.Damage != "") && group.Role != consensus.RoleRemoved
	}
	isRemoved := status.Topology.GetNode(node.GetID()).IsRemoved
	return i.hasNewestTopology(status.Topology) && (status.IsReady || isRemoved) && !slices.ContainsFunc(status.Groups, isRecovering)
}

func (i *injector) stallDisk(target faultTarget) func() {
	target.StallDisk(maxFaultDuration)
	return func() { target.StallDisk(0) }
}

func (i *injector) failDisk(target faultTarget) func() {
	if !target.IsRunning() {
		return nil
	}
	target.FailDisk(i.drawBool(0.5))
	return i.newRestart(target)
}

// drainNode is a graceful restart.
func (i *injector) drainNode(target faultTarget) func() {
	if !target.IsRunning() {
		return nil
	}
	target.GetEngine().Drain()
	return i.newRestart(target)
}

// yieldShards makes a node hand over each shard that it leads. They return a few seconds later.
func (i *injector) yieldShards(target faultTarget) func() {
	if !target.IsRunning() {
		return nil
	}
	for _, group := range i.topology.ListHostedGroups(target.GetID()) {
		if group.Role == topology.RoleShard {
			target.GetEngine().YieldLeadership(group.ID)
		}
	}
	return func() {}
}

// slowProcessor runs a node for 10 ms after each stall.
func (i *injector) slowProcessor(target faultTarget) func() {
	return i.recordPause(target.CycleProcessor(10*time.Millisecond, i.drawDuration(20*time.Millisecond, 200*time.Millisecond)))
}

func (i *injector) newRestart(target faultTarget) func() {
	return func() {
		target.Crash(false)
		target.Start()
	}
}

// startOutage stops or isolates target until the caller calls the result.
func (i *injector) startOutage(target *harness.Node) (end func()) {
	i.counts["outage"]++
	if i.drawBool(0.5) && !target.IsStopped() {
		return i.stopNode(target)
	}
	i.cluster.Tracef("node %d is isolated", target.GetID())
	return i.blockLinks(slices.Concat(i.getBoundaryLinks([]ident.NodeID{target.GetID()})))
}

// stopNode crashes target, which runs. No restart that an earlier crash of the cluster has scheduled starts it.
func (i *injector) stopNode(target *harness.Node) (end func()) {
	i.stoppedNode = target
	restart := i.crashNode(faultTarget{Node: target})
	return func() {
		i.stoppedNode = nil
		restart()
	}
}

func (i *injector) pauseNode(target faultTarget) func() {
	if !target.IsRunning() {
		return nil
	}
	target.Pause()
	return i.recordPause(target.Resume)
}

func (i *injector) stallExecutor(target faultTarget) func() {
	if !target.IsRunning() {
		return nil
	}
	random := i.cluster.GetRandom()
	return i.recordPause(target.ThrottleExecutor(random.IntN(len(target.GetEngine().GetExecutors())), 4*time.Millisecond<<random.IntN(11)))
}

// recordPause suspends the cleanup bound until the result is called, which calls resume.
func (i *injector) recordPause(resume func()) func() {
	i.pausedCount++
	return func() {
		resume()
		i.pausedCount--
		i.lastResume = i.cluster.GetTime()
	}
}
