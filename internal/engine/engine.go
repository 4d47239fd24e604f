// Package engine is the whole protocol of one node, as deterministic state machines with a mutex each: the Engine
// has the links, Raft and the shards' followers, and each Executor has shards' leaders, coordinators or snapshots.
//
// It has no goroutine and no I/O of its own. Its driver, the node runtime or the simulator, supplies
// the clock, the disk, the network and the schedulers of user code, and passes it frames and requests. After each
// batch of input, and when the interval that Flush returned has passed, the driver runs one iteration:
// Engine.Distribute, then Receive and Advance of each Executor, then Engine.Flush. The executors' part may
// instead run in parallel with later iterations.
package engine

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/engine/index"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/link"
	"github.com/galloway-freight/fencetx/internal/engine/progress"
	"github.com/galloway-freight/fencetx/internal/engine/relay"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxAdvanceInterval is the longest interval that Flush returns. Raft's timers need this resolution.
	maxAdvanceInterval = 10 * time.Millisecond
	// maintenanceInterval separates the comparisons of the clock with its peers.
	maintenanceInterval = 100 * time.Millisecond
	// maxEagerPeers is the cluster size up to which a node connects to all peers before it needs them.
	maxEagerPeers = 128
	// overlayInterval separates the frames to each overlay peer. A clock comparison uses those of the last second.
	overlayInterval = 500 * time.Millisecond
)

// Config configures an Engine.
type Config struct {
	// Topology is any committed version. The node uses the later of it and the one on its disk.
	Topology *topology.Topology
	Self     ident.NodeID
	Settings protocol.Settings
	Clock    clock.Source
	Log      storage.Log
	Store    storage.Store
	SetAside storage.Archive
	// Lifecycle has the node's instance and generation. If it has none, the engine joins one before it exchanges a message.
	Lifecycle *generation.Lifecycle
	// KnowsAllPeers, unless nil, is false while a node may run that Topology lacks. That node may have
	// evidence of a loss.
	KnowsAllPeers func() bool
	// Send transmits a frame, which it copies. It is called only from Flush.
	Send func(peer ident.NodeID, frame []byte)
	// GetQueuedBytes returns the size of the frames for peer that Send has not written yet. It may be nil.
	GetQueuedBytes func(peer ident.NodeID) int
	// GetBusyTime returns the total duration of the steps of the executor with the given index. It may be nil.
	GetBusyTime func(index int) time.Duration
	// ProcessorCount is the number of threads that can run at once, or 0 if it is unknown.
	ProcessorCount int
	// Wake asks for an iteration. It is called from any goroutine, under a mutex.
	Wake func()
	// Schedulers has the scheduler of each element of GetExecutors, and so sets their number.
	Schedulers []activity.Scheduler
	Procedures map[string]activity.Procedure
	Indexes    []protocol.IndexDefinition
	// Seed must be secret and must differ in each run of the node.
	Seed   [32]byte
	Logger *slog.Logger
	// GetMemoryPressure is called from any goroutine. It may be nil.
	GetMemoryPressure func() protocol.MemoryPressure
	// Tracer may be nil.
	Tracer activity.Tracer
	// OnCommit, if not nil, observes the decisions that the node's coordinator replicas apply, with repeats.
	OnCommit func(id ident.TransactionID, timestamp clock.Timestamp)
	// OnTopology, if not nil, receives each later version or directory that the node adopts, before a frame goes to a
	// node that it adds. It is called under the mutex, from New, HandleFrame and Distribute.
	OnTopology func(*topology.Topology)
}

// Engine is one node. Its methods may be called from any goroutine.
type Engine struct {
	// mutex is taken before those of the executors.
	mutex sync.Mutex
	fenceState
	generationState
	self        ident.NodeID
	incarnation link.Incarnation
	topology    *topology.Topology
	settings    protocol.Settings
	logger      *slog.Logger
	random      *rand.ChaCha8
	counters    protocol.Counters

	links  *link.Set
	router *relay.Router
	host   *consensus.Host
	assignment
	machines []*machine
	rounds   proposalRounds
	messages link.Output
	raft     protocol.Raft
	// followerEnv is for the shard replicas that the loop runs. It has no links, routes or timers.
	followerEnv environment.Environment

	instance  instance.Resolver
	lifecycle *generation.Lifecycle
	progress  *progress.Tracker

	health      *health.Monitor
	offload     health.Offload
	getBusyTime func(index int) time.Duration
	isSlow      atomic.Bool

	// probeTimes has, for each peer that ProbePeers covers, the local time of its first call since the last frame.
	probeTimes map[ident.NodeID]time.Duration
	// denylistTimes has the local time from which each removed node is denylisted.
	denylistTimes map[ident.NodeID]time.Duration

	store storage.Store
	// directoryRevision is that of the host when topology last took its descriptors.
	directoryRevision uint64
	onCommit          func(ident.TransactionID, clock.Timestamp)
	onTopology        func(*topology.Topology)

	wakeDriver        func()
	advancedAt        time.Duration
	maintenanceTicker timer.Ticker
	overlayTicker     timer.Ticker
	overlayPeers      []ident.NodeID
	isClosed          bool
	err               error

	submissions submissionQueue
	exit        exitState
}

func restoreEngine(config Config, state generation.State) (*Engine, error) {
	durable, newest, err := loadTopology(config.Store, config.Topology)
	if err != nil {
		return nil, fmt.Errorf("load the stored topology: %w", err)
	}
	plan, err := recovery.ReadPlan(state)
	if err != nil {
		return nil, err
	}
	settings := config.Settings
	e := &Engine{self: config.Self, topology: config.Topology, settings: settings, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		random: rand.NewChaCha8(config.Seed), rounds: proposalRounds{number: 1}, wakeDriver: config.Wake,
		store: config.Store, onCommit: config.OnCommit, onTopology: config.OnTopology, denylistTimes: map[ident.NodeID]time.Duration{}}
	e.incarnation, e.clock = e.newIncarnation(), clock.New(config.Clock, settings.GetPolicy().UsesWallClock)
	e.revocations = revocation.NewSet(e.clock, len(config.Topology.Groups), func(revocation.Revocation) {})
	e.followerEnv = environment.Environment{Self: config.Self, Topology: config.Topology, Settings: settings, Policy: settings.GetPolicy(),
		Clock: e.clock, Revocations: e.revocations, Logger: e.logger, Fail: e.reportFailure, Indexes: index.NewSet(config.Indexes, e.logger),
	}
	e.router = relay.NewRouter(relay.Config{Self: config.Self, Topology: config.Topology, BundleInterval: settings.FrameInterval,
		GetElapsed: e.clock.GetElapsed, Counters: &e.counters, Transmit: config.Send, GetQueuedBytes: config.GetQueuedBytes, Deliver: e.deliverFrame,
		IsDenylisted: e.isDenylisted, AllowsDetours: !settings.IsPlacementFixed})
	e.instance.Own, e.lifecycle = state.Instance, config.Lifecycle
	e.phase, e.generation = state.Phase, state.Generation
	e.announcer = generation.Announcer{Lifecycle: config.Lifecycle, Transmit: config.Send}
	e.progress = progress.NewTracker(progress.Config{Self: config.Self, Topology: config.Topology, MaxWitnessCount: maxEagerPeers, ElectionTimeout: settings.ElectionTimeout,
		Clock: e.clock, Random: rand.New(e.random), Logger: e.logger, KnowsAllPeers: config.KnowsAllPeers,
		GenerationNonce: state.Generation.Nonce, LostNodes: plan.Lost})
	e.health = health.NewMonitor(health.Config{Self: config.Self, Clock: e.clock, Logger: e.logger, IterationInterval: maxAdvanceInterval,
		IsDirect: e.router.IsDirect, HasSpareProcessors: config.ProcessorCount > ident.MinExecutorCount+1})
	e.health.SetTopology(config.Topology)
	e.getBusyTime = config.GetBusyTime
	e.links = link.NewSet(link.Config{Self: config.Self, Incarnation: e.incarnation, NodeCount: len(config.Topology.Nodes),
		Changes: config.Topology.Changes, HasNoRaftPeer: !hasRaftPeer(config.Topology, config.Self),
		GetFrameInterval: e.getFrameInterval, CommitInterval: settings.ProposalInterval, BulkBytes: settings.BulkMessageBytes,
		GetBaseRoundTrip: e.health.GetBaseRoundTrip,
		Instance:         state.Instance, Generation: state.Generation, OnGeneration: e.observeGeneration,
		OnInstance: e.handleInstance, Section: (*frameSections)(e),
		Clock: e.clock, Revocations: e.revocations, Counters: &e.counters, Listener: (*linkListener)(e), Transmit: e.router.Send,
		GetQueuedBytes: e.router.GetQueuedBytes})
	e.addExecutors(&config)

	e.overlayPeers = config.Topology.ListOverlayPeers(config.Self)
	e.setTopology(newest)
	var groups []consensus.GroupConfig
	for _, group := range durable.Groups {
		groups = append(groups, consensus.GroupConfig{ID: group.ID, Descriptor: group.Initial})
	}
	if e.IsStandby() {
		groups, durable = nil, newest
	}
	e.host, err = consensus.NewHost(consensus.Config{Self: config.Self, Groups: groups, SetAside: config.SetAside,
		Log: config.Log, Store: config.Store, Send: e.sendRaft,
		DataSender: (*raftDataSender)(e), OpenMachine: e.openMachine, CloseMachine: e.closeMachine, IsSlow: e.isNodeSlow, Plan: plan.GetNodeGroups(config.Self),
		IsMachineLeading: e.isMachineLeading, IsUnloggedMove: e.isUnloggedMove, ChecksDemotions: true,
		HeartbeatInterval: settings.HeartbeatInterval, ElectionTimeout: settings.ElectionTimeout, HedgesAppends: settings.HedgesAppends, LazySyncInterval: settings.ProposalInterval * 5 / 4,
		CheckpointInterval: settings.CheckpointInterval, CheckpointBytes: settings.CheckpointBytes,
		DigestInterval: 3 * settings.CheckpointInterval, ListNodeWrites: e.listNodeWrites,
		RetainedBytes: settings.CheckpointBytes / 2, SnapshotChunkBytes: settings.CheckpointBytes / 128,
		Random: rand.New(rand.NewPCG(e.random.Uint64(), e.random.Uint64())), Logger: e.logger})
	if err != nil {
		return nil, err
	}
	if err := e.progress.Attach(e.host, e.links); err != nil {
		return nil, fmt.Errorf("load the evidence of the groups' progress: %w", err)
	}
	if durable.GetVersion() < newest.GetVersion() {
		e.storeTopology()
	}
	e.setGossipPeers()
	e.mergeDirectory()
	clear(e.denylistTimes)
	e.scheduleDenylisting(0)
	e.publishInstance()
	// The clock must be above the readings in the log before the first frame.
	e.lockExecutors()
	e.unlockExecutors()
	if e.err != nil {
		return nil, e.err
	}
	return e, nil
}

// GetExecutors returns the executors, which the driver must run.
func (e *Engine) GetExecutors() []*Executor {
	return e.executors
}

// lockExecutors returns the executors with their mutexes held, once they have handled all input and the engine has all their output.
func (e *Engine) lockExecutors() []*Executor {
	for _, p := range e.ports {
		e.lockExecutor(p).publishOutput()
	}
	e.collectOutput()
	return e.GetExecutors()
}

func (e *Engine) unlockExecutors() {
	for _, p := range e.ports {
		p.executor.mutex.Unlock()
	}
}

// getFrameInterval batches longer for a near peer, because a fan-out waits for the farthest one anyway.
func (e *Engine) getFrameInterval(peer ident.NodeID) time.Duration {
	if !e.router.IsDirect(peer) {
		// The frame waits for its bundle.
		return 0
	}
	cluster, interval := e.topology, e.settings.FrameInterval
	site, farthest := cluster.GetNode(e.self).Site, time.Duration(0)
	for other := range cluster.Sites {
		farthest = max(farthest, cluster.GetRoundTrip(site, other))
	}
	slack := (farthest - cluster.GetRoundTrip(site, cluster.GetNode(peer).Site)) / 2
	// Frames leave at commits, so a part of an interval would often become a whole one.
	return interval + min(slack.Truncate(interval), 2*interval)
}

func (e *Engine) newIncarnation() link.Incarnation {
	return link.Incarnation(e.random.Uint64() | 1)
}

// Distribute runs Raft's timers, and passes the frames, the committed entries and the requests so far to the executors.
func (e *Engine) Distribute() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed || e.err != nil {
		return
	}
	e.clock.Update()
	elapsed := e.clock.GetElapsed()
	if e.advanceHost(elapsed - e.advancedAt); e.err != nil {
		return
	}
	if e.advancedAt = elapsed; e.maintenanceTicker.Fire(elapsed, maintenanceInterval) {
		e.runMaintenance()
	}
	if e.collectOutput(); e.links.HasLoopback() {
		body := e.links.TakeLoopback()
		e.distributeMessages(e.self, e.links.GetPeerState(e.self), body)
	}
	for _, m := range e.machines {
		m.postLeader()
	}
	e.takeClientEvents()
	e.startDueRound()
	for _, p := range e.ports {
		p.backlog = e.postInput(p)
		if p.isBlocked(p.backlog) {
			e.lockExecutor(p).mutex.Unlock()
		}
	}
	e.monitorHealth()
}

// Flush proposes the executors' entries and sends frames. It returns the interval after which the
// next iteration is due. After an error the node must stop.
func (e *Engine) Flush() (next time.Duration, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.checkGeneration()
	e.announcer.Flush()
	if e.isClosed {
		return maxAdvanceInterval, e.err
	}
	if e.collectOutput(); e.err != nil {
		return 0, e.err
	}
	e.clock.Update()
	next = e.proposeEntries(maxAdvanceInterval)
	if e.advanceHost(0); e.err != nil {
		return 0, e.err
	}
	next = e.router.Flush(e.links.Flush(e.host.GetSyncDelay(e.getRoundDelay(next))))
	if e.links.HasLoopback() || slices.ContainsFunc(e.ports, func(p *port) bool { return !p.isEmpty() }) {
		next = 0
	}
	return next, nil
}

func (e *Engine) reportFailure(err error) { e.err = cmp.Or(e.err, err) }

func (e *Engine) advanceHost(elapsed time.Duration) {
	e.reportFailure(e.host.Advance(elapsed))
	if !e.clock.IsConfirmed() && e.hasClockCaughtUp() {
		// The executors may not have applied the commits yet.
		e.lockExecutors()
		e.clock.Confirm()
		e.unlockExecutors()
	}
}

// hasClockCaughtUp reports that the clock has merged every Raft peer, and that the log has every commit of the node's
// coordinators. It does not wait for the shards' data, whose copy may take minutes.
func (e *Engine) hasClockCaughtUp() bool {
	isRecovering := func(m *machine) bool { return m.shard == nil && e.host.IsRecoveringVoter(m.group) }
	isSoleVoter := len(e.machines) > 0 && !hasRaftPeer(e.topology, e.self)
	return (e.links.HasHeardPeer() || isSoleVoter) && e.host.HasJoinedAll() && !slices.ContainsFunc(e.machines, isRecovering)
}

// rewindClock requires that the node leads no group.
func (e *Engine) rewindClock() {
	executors := e.lockExecutors()
	defer e.unlockExecutors()
	// The executors' last entries may have raised the clock's floor.
	if !e.clock.CanRewind() {
		return
	}
	e.logger.Warn("the fence clock is far ahead of its peers and is rewound", "now", int64(e.clock.GetNow()))
	e.incarnation = e.newIncarnation()
	e.links.Restart(e.incarnation)
	e.clock.Rewind()
	e.rounds.nextRoundAt = 0
	for _, executor := range executors {
		executor.resetActivities(txerror.New(txerror.Unavailable, "the node's clock was far ahead of its peers"))
		executor.env.Links.Restart(e.incarnation)
		executor.nextRoundAt = 0
		*executor.clock = clock.Clock{}
		executor.clock.MergeState(e.clock.GetState())
	}
}

func (e *Engine) runMaintenance() {
	if !e.instance.Own.IsValid() {
		e.resolveInstance()
	}
	e.denylistDueNodes()
	e.resignFailedLeaders()
	e.progress.RunTimers()
	e.revocations.RemoveExpired()
	e.clock.Evaluate()
	if e.clock.CanRewind() && !slices.ContainsFunc(e.machines, func(m *machine) bool { return m.isLeading }) {
		e.rewindClock()
	}
	if len(e.topology.Nodes) <= maxEagerPeers {
		for _, node := range e.topology.Nodes {
			if !node.IsRemoved {
				e.links.Connect(node.ID)
			}
		}
	}
	// With several nodes a site, heartbeats alone divide an idle cluster into parts that share no clock and no topology.
	if len(e.topology.Nodes) > len(e.topology.Sites) && e.overlayTicker.Fire(e.clock.GetElapsed(), overlayInterval) {
		for _, peer := range e.overlayPeers {
			e.links.SendHello(peer)
		}
	}
	e.readCommittedTopology()
	e.links.RepeatChanges()
	if e.directoryRevision != e.host.GetDirectoryRevision() {
		e.mergeDirectory()
	}
	e.reconcileGroups()
}

// Drain hands over every leadership, and takes none again.
func (e *Engine) Drain() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	executors := e.lockExecutors()
	defer e.unlockExecutors()
	if e.isClosed || executors[0].env.DrainDeadline != 0 {
		return
	}
	for _, executor := range executors {
		executor.env.DrainDeadline = e.clock.GetElapsed() + e.settings.DrainTimeout
	}
	e.host.Drain()
	e.wakeDriver()
}

// Close fences every activity and answers every request. The engine then uses neither disk nor network.
func (e *Engine) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return
	}
	e.isClosed = true
	e.host.Close()
	for _, executor := range e.lockExecutors() {
		executor.isClosed, executor.isAdvanceDue = true, true
	}
	e.unlockExecutors()
	e.takeClientEvents()
	for _, m := range e.machines {
		if m.isLeading {
			m.StepDown()
		}
	}
	for _, executor := range e.lockExecutors() {
		executor.resetActivities(executor.newStopped())
	}
	e.unlockExecutors()
}
