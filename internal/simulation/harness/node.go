package harness

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

const (
	// minLoopInterval stands for the duration of one iteration of a node's loop.
	minLoopInterval = 10 * time.Microsecond
	// maxLoopInterval bounds a wait, so that a change of the clock rate takes effect.
	maxLoopInterval = time.Second
	// storeLatencyFactor is the duration of a store batch relative to a log sync.
	storeLatencyFactor = 20
)

var errInjected = errors.New("injected disk error")

// Node is one machine: its clocks, its disk and, unless it is stopped, a process.
type Node struct {
	cluster *Cluster
	id      ident.NodeID
	// topology is that of the node's cluster file.
	topology *topology.Topology
	// getLinkDelay returns the one-way delay between this node and one with a lower ID, in either order.
	getLinkDelay func(from, to ident.NodeID) time.Duration
	clock        Clock
	disk         *memdisk.Disk
	// stalledUntil is the simulated time before which no disk write completes.
	stalledUntil time.Duration
	// storeStalledUntil is the same for the store alone.
	storeStalledUntil time.Duration
	process           *process
	startTime         time.Duration
	wasSuperseded     bool
	// knownNodeCount is the size of the process's topology.
	knownNodeCount int
	// divergedGroups has the groups in which an earlier process has seen a leader that lacked a committed entry.
	divergedGroups []ident.GroupID

	processor             Processor
	processorStalledUntil time.Duration
	loopBusyTime          time.Duration
	executorBusyTimes     [ident.MaxExecutorCount]time.Duration
	// shaper is the node's network interface.
	shaper shaper
}

// process is one lifetime of an engine.
type process struct {
	node        *Node
	engine      *engine.Engine
	lifecycle   *generation.Lifecycle
	bootstrap   *bootstrap.Process
	reportCache recovery.ReportCache
	// inputs are the frames and link events that the next iteration of the loop delivers.
	inputs []func()
	// connections has, by peer index, the connection that this process believes to be open.
	connections []*connection
	// introducedPeers has the nodes whose introductions the engine has handled.
	introducedPeers []ident.NodeID
	// wakeTime is the simulated time of the next iteration, if isWakeScheduled.
	wakeTime                time.Duration
	isWakeScheduled         bool
	isLogBusy               bool
	isStoreBusy, isReadBusy bool
	isPaused                bool
	isCrashed               bool
	pausedTasks             []*task
	callCount               int
	hasParallelExecutors    bool
	isExecutorDelayed       [ident.MaxExecutorCount]bool
	throttles               [ident.MaxExecutorCount]throttle
	threads
	dialRules
}

func newNode(c *Cluster, id ident.NodeID, layout *topology.Topology) *Node {
	return &Node{cluster: c, id: id, topology: layout, clock: Clock{cluster: c, rate: 1}, disk: memdisk.New()}
}

// GetID returns the node's ID.
func (n *Node) GetID() ident.NodeID { return n.id }

// GetClock returns the node's clocks.
func (n *Node) GetClock() *Clock { return &n.clock }

// GetStartTime returns the simulated time at which the node last started an engine.
func (n *Node) GetStartTime() time.Duration { return n.startTime }

// IsStopped reports whether the node has no process.
func (n *Node) IsStopped() bool { return n.process == nil }

// IsRunning reports whether the node has a process that is not paused.
func (n *Node) IsRunning() bool { return n.process != nil && !n.process.isPaused }

// WasSuperseded reports whether a process of the node has stopped because its disk is of an earlier instance.
func (n *Node) WasSuperseded() bool { return n.wasSuperseded }

// GetEngine returns the engine of a node that is not stopped.
func (n *Node) GetEngine() *engine.Engine { return n.process.engine }

// Start starts a process on the node's disk, unless there is one.
func (n *Node) Start() {
	if n.process != nil {
		return
	}
	lifecycle := n.disk.OpenLifecycle(n.cluster.tokenRandom.Uint64)
	n.startEngine(lifecycle, bootstrap.NewProcess(bootstrap.ProcessID(n.cluster.NewSequence()), lifecycle))
}

// startEngine takes the parts of a process that outlast its engines.
func (n *Node) startEngine(lifecycle *generation.Lifecycle, bootstrapProcess *bootstrap.Process) {
	c := n.cluster
	c.Tracef("node %d starts", n.id)
	n.startTime = c.now
	n.clock.monotonicOffset = c.DrawDuration(time.Hour) - n.clock.getElapsed()
	p := &process{node: n, connections: make([]*connection, len(c.nodes)), hasParallelExecutors: c.random.IntN(4) != 0}
	p.lifecycle, p.bootstrap = lifecycle, bootstrapProcess
	config := engine.Config{
		Topology: n.topology, Self: n.id, Settings: c.config.Settings, Clock: &n.clock, OnTopology: n.reportTopology,
		Log: n.disk.GetLog(), Store: n.disk.GetStore(), Send: p.sendFrame, Wake: p.wakeLoop, Schedulers: p.listSchedulers(),
		Lifecycle: p.lifecycle, SetAside: n.disk, GetQueuedBytes: p.getUnwrittenBytes, ReadMachineLoad: n.readMachineLoad,
		GetBusyTime: n.getBusyTime,
		Procedures:  c.config.Procedures, Indexes: c.config.Indexes, ReplicatedPrefixes: c.config.ReplicatedPrefixes,
		OnCommit: c.config.OnCommit, Logger: n.newLogger(), PrecedesGroup: bootstrapProcess.PrecedesGroup,
	}
	config.GetLoopBusyTime = func() time.Duration { return n.loopBusyTime }
	config.IsPortClosed, config.ProcessorCount = n.isPortClosed, c.config.ProcessorCount
	config.GetMemoryPressure, config.MemoryMeter = c.config.GetMemoryPressure, c.config.MemoryMeter
	config.IsDiskFull = func() bool { return c.config.IsDiskFull != nil && c.config.IsDiskFull(config.Self) }
	config.Disconnect, config.OnRelayPlan = p.closeConnection, p.recordRelayPlan
	n.knownNodeCount, config.HasAllIntroductions = len(n.topology.Nodes), p.hasAllIntroductions
	for index := range config.Seed {
		config.Seed[index] = byte(c.random.Uint32())
	}
	var err error
	if p.engine, err = engine.New(config); err != nil {
		c.Failf("node %d failed to start: %v", n.id, err)
		return
	}
	n.process = p
	p.wakeLoop()
}

// Crash ends the node's process, if it has one, and loses a random part of its unsynced writes. If
// isSilent, as after a power loss, peers do not notice until the node has started again.
func (n *Node) Crash(isSilent bool) {
	p, c := n.process, n.cluster
	if p == nil {
		return
	}
	c.Tracef("node %d crashes, silent=%t", n.id, isSilent)
	n.Resume()
	n.divergedGroups = n.ListDivergedGroups()
	n.process, p.isCrashed = nil, true
	n.disk.Crash(c.random)
	p.closeConnections(isSilent)
	p.engine.Close()
	if p.callCount != 0 {
		c.Failf("node %d left %d requests without a response in Close", n.id, p.callCount)
	}
}

// Pause suspends the node's loop and tasks, as SIGSTOP does. Its clocks and its disk continue.
func (n *Node) Pause() {
	if n.IsRunning() {
		n.cluster.Tracef("node %d pauses", n.id)
		n.process.isPaused = true
	}
}

// Resume ends a Pause.
func (n *Node) Resume() {
	p := n.process
	if p == nil || !p.isPaused {
		return
	}
	n.cluster.Tracef("node %d resumes", n.id)
	p.isPaused = false
	for _, paused := range p.pausedTasks {
		n.cluster.scheduleTask(paused, n.cluster.DrawDuration(n.cluster.config.TaskLatency))
	}
	p.pausedTasks = nil
	p.wakeLoop()
}

// StallDisk lets no disk write complete during the next duration. A duration of 0 ends a stall.
func (n *Node) StallDisk(duration time.Duration) {
	n.cluster.Tracef("node %d stalls its disk for %s", n.id, duration)
	n.stalledUntil = n.cluster.now + duration
}

// StallStore starts no write of the store during the next duration, while the log continues.
func (n *Node) StallStore(duration time.Duration) {
	n.cluster.Tracef("node %d stalls its store for %s", n.id, duration)
	n.storeStalledUntil = n.cluster.now + duration
}

// FailDisk makes the log or the store return errors until the next Crash. The node crashes once its
// engine reports one.
func (n *Node) FailDisk(isLog bool) {
	n.cluster.Tracef("node %d has a disk error, log=%t", n.id, isLog)
	if isLog {
		n.disk.FailLog(errInjected)
	} else {
		n.disk.FailStore(errInjected)
	}
}

// CloneDisk returns a backup of the durable content of the node's disk.
func (n *Node) CloneDisk() *memdisk.Disk { return n.disk.Clone() }

// HasStoredGroup reports whether the node's store has a key of group, or cannot be read.
func (n *Node) HasStoredGroup(group ident.GroupID) bool {
	iterator, err := n.disk.GetStore().NewIterator(consensus.GetKeyRange(group))
	if err != nil {
		return true
	}
	_, _, hasKey := iterator.Next()
	return iterator.Close() != nil || hasKey
}

// ListDivergedGroups returns the groups in which any process of the node has seen a leader that lacked a committed entry.
func (n *Node) ListDivergedGroups() []ident.GroupID {
	if n.IsStopped() {
		return n.divergedGroups
	}
	return slices.Concat(n.divergedGroups, n.GetEngine().GetStatus().DivergedGroups)
}

// knowsAllPeers stands for the transport, which notices the dials of a node that the topology lacks.
func (n *Node) knowsAllPeers() bool { return !slices.ContainsFunc(n.cluster.nodes, n.isUnknownDialler) }

func (n *Node) isUnknownDialler(peer *Node) bool {
	return int(peer.id) > n.knownNodeCount && peer.IsRunning() && !n.cluster.GetLink(peer.id, n.id).IsBlocked()
}

// hasAllIntroductions stands for the transport too. A node without an engine that runs does not dial.
func (p *process) hasAllIntroductions() bool {
	return !slices.ContainsFunc(p.node.cluster.nodes, func(peer *Node) bool {
		return p.node.isUnknownDialler(peer) && !peer.GetEngine().IsStandby() && !slices.Contains(p.introducedPeers, peer.id)
	})
}

func (n *Node) isPortClosed(peer ident.NodeID) bool {
	c := n.cluster
	return int(peer) <= len(c.nodes) && c.GetNode(peer).IsStopped() && !c.GetLink(n.id, peer).IsBlocked()
}

func (n *Node) reportTopology(adopted *topology.Topology) {
	n.knownNodeCount = len(adopted.Nodes)
	if onTopology := n.cluster.config.OnTopology; onTopology != nil {
		onTopology(n.id, adopted)
	}
}

// ReplaceDisk gives a stopped node another disk.
func (n *Node) ReplaceDisk(disk *memdisk.Disk) {
	n.cluster.Tracef("node %d gets another disk", n.id)
	n.disk = disk
}

// SetClusterFile replaces the topology with which the node starts.
func (n *Node) SetClusterFile(layout *topology.Topology) { n.topology = layout }

func (p *process) wakeLoop() {
	p.scheduleLoop(minLoopInterval + p.node.cluster.DrawDuration(p.node.cluster.config.TaskLatency))
}

// scheduleLoop makes the loop run within delay.
func (p *process) scheduleLoop(delay time.Duration) {
	c := p.node.cluster
	wakeTime := c.now + delay
	if p.isCrashed || p.isWakeScheduled && p.wakeTime <= wakeTime {
		return
	}
	p.wakeTime, p.isWakeScheduled = wakeTime, true
	c.Schedule(delay, func() {
		if p.isWakeScheduled && p.wakeTime == wakeTime {
			p.isWakeScheduled = false
			p.runLoop()
		}
	})
}

func (p *process) enqueueInput(deliver func()) {
	p.inputs = append(p.inputs, deliver)
	p.wakeLoop()
}

func (p *process) deliverInputs() {
	count := 0
	for ; count < len(p.inputs) && p.getLoopDelay() < maxInputCost; count++ {
		p.inputs[count]()
	}
	p.inputs = slices.Delete(p.inputs, 0, count)
}

// runLoop is one iteration of the node's loop.
func (p *process) runLoop() {
	if p.isCrashed || p.isPaused {
		return
	}
	if delay := p.getLoopDelay(); delay > 0 {
		p.scheduleLoop(delay)
		return
	}
	p.deliverInputs()
	p.engine.Distribute()
	p.chargeBacklogs()
	hasMore := p.runExecutors() || len(p.inputs) > 0
	next, err := p.engine.Flush()
	if errors.Is(err, engine.ErrRestartRequired) {
		p.node.restartEngine()
		return
	}
	if errors.Is(err, errInjected) || errors.Is(err, instance.ErrSuperseded) {
		p.node.wasSuperseded = p.node.wasSuperseded || errors.Is(err, instance.ErrSuperseded)
		p.node.Crash(false)
		return
	} else if err != nil {
		p.node.cluster.Failf("node %d stopped: %v", p.node.id, err)
		return
	}
	if hasMore {
		next = 0
	}
	p.startDiskWrites()
	p.scheduleLoop(max(time.Duration(float64(min(next, maxLoopInterval))/p.node.clock.rate), minLoopInterval))
}

func (p *process) startDiskWrites() {
	c, disk := p.node.cluster, p.node.disk
	if !p.isLogBusy && disk.HasPendingLog() {
		p.scheduleDiskWrite(c.config.DiskLatency, &p.isLogBusy, disk.CompleteLog)
	}
	if !p.isReadBusy && disk.HasPendingReads() {
		p.scheduleDiskWrite(c.config.DiskLatency, &p.isReadBusy, disk.CompleteReads)
	}
	if !p.isStoreBusy && disk.HasPendingStore() && c.now >= p.node.storeStalledUntil {
		complete := disk.CompleteBatch
		if c.random.IntN(2) == 0 {
			complete = disk.PublishBatch
		}
		p.scheduleDiskWrite(storeLatencyFactor*c.config.DiskLatency, &p.isStoreBusy, complete)
	}
}

func (p *process) scheduleDiskWrite(maxLatency time.Duration, isBusy *bool, complete func()) {
	const stallPollInterval = 20 * time.Millisecond
	c := p.node.cluster
	*isBusy = true
	c.Schedule(c.DrawDuration(maxLatency), func() {
		switch {
		case p.isCrashed:
		case c.now < p.node.stalledUntil:
			p.scheduleDiskWrite(max(maxLatency, stallPollInterval), isBusy, complete)
		default:
			*isBusy = false
			complete()
			p.wakeLoop()
		}
	})
}

func (n *Node) newLogger() *slog.Logger {
	if n.cluster.config.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	removeTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(logWriter{n}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: removeTime}))
}

// logWriter copies an engine's log lines to the trace.
type logWriter struct{ node *Node }

func (w logWriter) Write(line []byte) (int, error) {
	w.node.cluster.Tracef("node %d: %s", w.node.id, strings.TrimSpace(string(line)))
	return len(line), nil
}
