package simulation

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

const (
	maxFaultDuration = 8 * time.Second
	// maxPowerLossDelay bounds the time from the start of a cluster crash to the end of the processes.
	maxPowerLossDelay = 250 * time.Millisecond
	// maxFrameDelay bounds the extra delay and the reorder delay of a link, each.
	maxFrameDelay = 4 * time.Second
)

// faultTarget is the node that a fault hits. A link fault prefers its links to peer.
type faultTarget struct {
	*harness.Node
	peer ident.NodeID
}

// faultKind is one way to disturb a node. inject returns the function that ends the fault, or nil
// if the fault is not possible at this moment.
type faultKind struct {
	name string
	// maxWeight is the highest relative frequency that a seed can draw.
	maxWeight    int
	isClockFault bool
	inject       func(i *injector, target faultTarget) (undo func())
}

var faultKinds = []faultKind{
	{"crash", 20, false, (*injector).crashNode},
	{"cluster_crash", 2, false, (*injector).crashCluster},
	{"old_disk", 6, false, (*injector).restoreOldDisk},
	{"empty_disk", 6, false, (*injector).wipeDisk},
	{"store_damage", 10, false, (*injector).damageStore},
	{"log_damage", 4, false, (*injector).damageLog},
	{"disk_stall", 10, false, (*injector).stallDisk},
	{"disk_error", 5, false, (*injector).failDisk},
	{"drain", 8, false, (*injector).drainNode},
	{"handover", 40, false, (*injector).yieldShards},
	{"slow_processor", 8, false, (*injector).slowProcessor},
	{"pause", 10, false, (*injector).pauseNode},
	{"executor_stall", 15, false, (*injector).stallExecutor},
	{"partition", 20, false, (*injector).partitionBothWays},
	{"one_way_partition", 10, false, (*injector).partitionOneWay},
	{"link_cut", 30, false, (*injector).cutLinks},
	{"partial_isolation", 20, false, (*injector).isolatePartially},
	{"link_reset", 20, false, (*injector).resetLinks},
	{"frame_loss", 10, false, (*injector).loseFrames},
	{"frame_delay", 10, false, (*injector).delayFrames},
	{"frame_duplication", 10, false, (*injector).duplicateFrames},
	{"frame_reordering", 10, false, (*injector).reorderFrames},
	{"wall_step", 10, true, (*injector).stepWallClock},
	{"monotonic_step", 10, true, (*injector).stepMonotonicClock},
	{"clock_rate", 15, true, (*injector).changeClockRate},
	{"deposed_leader", 20, true, (*injector).deposeLeader},
}

type faultConfig struct {
	// Weights is indexed like faultKinds. It is nil for a seed without faults.
	Weights                   []int
	MeanInterval, MinDuration time.Duration
	// TriggerProbability is the chance that an operation or a commit starts a fault at a node that it involves.
	TriggerProbability float64
	// ProbeProbability is the same for a probe.
	ProbeProbability float64
	HasClockFaults   bool
}

func drawFaultConfig(g generator) faultConfig {
	if g.drawBool(0.1) {
		return faultConfig{}
	}
	c := faultConfig{
		Weights:            make([]int, len(faultKinds)),
		MeanInterval:       g.drawDuration(400*time.Millisecond, 6*time.Second),
		MinDuration:        drawElement(g, 20*time.Millisecond, 20*time.Millisecond, 500*time.Millisecond, 3*time.Second),
		ProbeProbability:   g.Float64() / 3,
		TriggerProbability: g.drawProbability(0.01),
		HasClockFaults:     g.drawBool(0.5),
	}
	for slices.Max(c.Weights) == 0 {
		for index, kind := range faultKinds {
			if g.drawBool(0.5) && (c.HasClockFaults || !kind.isClockFault) {
				c.Weights[index] = g.drawInt(1, kind.maxWeight)
			}
		}
	}
	return c
}

// injector starts and ends random faults.
type injector struct {
	generator
	config  faultConfig
	cluster *harness.Cluster
	// topology has every change and descriptor that a node has adopted, and memberships the members of all of those.
	topology    *topology.Topology
	memberships map[groupMember]bool
	counts      map[string]uint64
	isActive    bool
	// descriptorCount counts the descriptors that have replaced one in topology.
	descriptorCount uint64
	// hasLostQuorum has the groups whose loss of disks exceeds the promise.
	hasLostQuorum map[ident.GroupID]bool
	// versionsAtLoss has the version of each group's descriptor before that loss.
	versionsAtLoss map[ident.GroupID]uint64
	// lossyGeneration, unless zero, has lost the topology changes after keptVersion.
	lossyGeneration generation.ID
	keptVersion     int
	// undoFunctions has one idempotent function for each injected fault.
	undoFunctions []func()
	nodes         map[*harness.Node]*nodeFaults
	pausedCount   int
	lastResume    time.Duration
	// stoppedNode is the node that an outage keeps stopped, or nil.
	stoppedNode *harness.Node
}

type nodeFaults struct {
	backup *memdisk.Disk
	// hasLostDisk is set from the replacement of the node's disk until all of its replicas have recovered.
	hasLostDisk bool
	wasDamaged  bool
}

func newInjector(config faultConfig, cluster *harness.Cluster, layout *topology.Topology) *injector {
	i := &injector{generator: generator{cluster.GetRandom()}, config: config, cluster: cluster, topology: layout, memberships: map[groupMember]bool{},
		counts: map[string]uint64{}, nodes: map[*harness.Node]*nodeFaults{}}
	for _, node := range cluster.GetNodes() {
		i.nodes[node] = &nodeFaults{}
	}
	i.mergeTopology(0, layout)
	return i
}

func (i *injector) startFaults() {
	if i.isActive = i.config.Weights != nil; i.isActive {
		i.scheduleRandomFault()
	}
}

// stopFaults ends every fault. Clock offsets remain.
func (i *injector) stopFaults() {
	i.isActive = false
	for _, undo := range i.undoFunctions {
		undo()
	}
}

func (i *injector) scheduleRandomFault() {
	i.cluster.Schedule(i.cluster.DrawDuration(2*i.config.MeanInterval), func() {
		if i.isActive {
			i.injectFault(faultTarget{i.drawNode(), i.drawNode().GetID()})
			i.scheduleRandomFault()
		}
	})
}

// triggerFault may start a fault among the given nodes within the next few milliseconds. Such faults
// hit the short intervals between protocol steps far more often than faults at random times.
func (i *injector) triggerFault(candidates ...ident.NodeID) {
	i.scheduleFaults(i.config.TriggerProbability, 20*time.Millisecond, candidates...)
}

// scheduleFaults starts a fault among candidates within maxDelay with the given probability, which is
// below 1, and after each fault another one with the same probability.
func (i *injector) scheduleFaults(probability float64, maxDelay time.Duration, candidates ...ident.NodeID) {
	for i.isActive && i.drawBool(probability) {
		target := faultTarget{i.cluster.GetNode(drawElement(i.generator, candidates...)), drawElement(i.generator, candidates...)}
		i.cluster.Schedule(i.drawDuration(maxDelay/1000, maxDelay), func() {
			if i.isActive {
				i.injectFault(target)
			}
		})
	}
}

func (i *injector) injectFault(target faultTarget) {
	if node := i.drawNode(); i.nodes[node].backup == nil || i.drawBool(0.5) {
		i.nodes[node].backup = node.CloneDisk()
	}
	kind := faultKinds[i.drawIndex(i.config.Weights)]
	undo := kind.inject(i, target)
	if undo == nil {
		return
	}
	i.counts[kind.name]++
	duration := i.drawDuration(i.config.MinDuration, maxFaultDuration)
	i.cluster.Tracef("fault %s at node %d for %s", kind.name, target.GetID(), duration)
	i.scheduleUndo(duration, undo)
}

// scheduleUndo calls undo once: after duration, or when the faults stop.
func (i *injector) scheduleUndo(duration time.Duration, undo func()) {
	isUndone := false
	undoOnce := func() {
		if !isUndone {
			isUndone = true
			undo()
		}
	}
	i.undoFunctions = append(i.undoFunctions, undoOnce)
	i.cluster.Schedule(duration, undoOnce)
}

func (i *injector) drawNode() *harness.Node { return drawElement(i.generator, i.cluster.GetNodes()...) }
