package engine

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/headroom"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/engine/placement"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/peers"
	"github.com/galloway-freight/fencetx/internal/network/relay"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	// maxAdvanceInterval is the longest interval that Flush returns. Raft's timers need this resolution.
	maxAdvanceInterval = 10 * time.Millisecond
	// maintenanceInterval separates the comparisons of the clock with its peers.
	maintenanceInterval = 100 * time.Millisecond
	// overlayInterval separates the frames to each overlay peer. A clock comparison uses those of the last second.
	overlayInterval = 500 * time.Millisecond
)

// LoopIndex is the argument of Config.GetBusyTime for the loop.
const LoopIndex = -1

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
	// PrecedesGroup, unless nil, is bootstrap.Process.PrecedesGroup.
	PrecedesGroup func(group ident.GroupID) bool
	// HasAllIntroductions, unless nil, is false while a node may run that Topology lacks and that has not introduced
	// itself. That node may have evidence of a loss.
	HasAllIntroductions func() bool
	// IsPortClosed, unless nil, reports that the peer's machine has refused the last connection attempt.
	IsPortClosed func(peer ident.NodeID) bool
	// Send transmits a frame, which it copies. It is called only from Flush.
	Send func(peer ident.NodeID, frame []byte)
	// Disconnect, unless nil, closes the connection to peer. It is called only from Flush.
	Disconnect func(peer ident.NodeID)
	// GetQueuedBytes returns the size of the frames for peer that Send has not written yet. It may be nil.
	GetQueuedBytes func(peer ident.NodeID) int
	// GetBusyTime returns the total duration of the steps of the executor with the given index, or with LoopIndex that of
	// the iterations. It may be nil.
	GetBusyTime func(index int) time.Duration
	// GetLoopBusyTime is GetBusyTime for the loop without the steps of executors. It is nil only if GetBusyTime is.
	GetLoopBusyTime func() time.Duration
	// ProcessorCount is the number of threads that can run at once, or 0 if it is unknown.
	ProcessorCount int
	// ReadMachineLoad is called under the mutex. It may be nil.
	ReadMachineLoad func() relay.MachineLoad
	// Wake asks for an iteration. It is called from any goroutine, under a mutex.
	Wake func()
	// Schedulers has the scheduler of each element of GetExecutors, and so sets their number.
	Schedulers []activity.Scheduler
	Procedures map[string]activity.Procedure
	Indexes    []protocol.IndexDefinition
	// HasIndexTimeouts selects index.Set.EnableTimeouts.
	HasIndexTimeouts bool
	// ReplicatedPrefixes selects the counters of which the node keeps copies, by the start of their names.
	ReplicatedPrefixes []string
	// Seed must be secret and must differ in each run of the node.
	Seed   [32]byte
	Logger *slog.Logger
	// GetMemoryPressure is called from any goroutine. It may be nil.
	GetMemoryPressure func() protocol.MemoryPressure
	// MemoryMeter bounds the node's memory budget. It may be nil.
	MemoryMeter memorybudget.Meter
	// IsDiskFull reports that the node's remaining space is needed to free some. It may be nil.
	IsDiskFull func() bool
	// HasSnapshotSpace is that of consensus.Config.
	HasSnapshotSpace func(byteCount int) bool
	// Tracer may be nil.
	Tracer activity.Tracer
	// ReportRefusal may be nil.
	ReportRefusal protocol.RefusalReporter
	// OnCommit, if not nil, observes the decisions that the node's coordinator replicas apply, with repeats.
	OnCommit func(id ident.TransactionID, timestamp clock.Timestamp)
	// OnTopology, if not nil, receives each later version or directory that the node adopts, before a frame goes to a
	// node that it adds. It is called under the mutex, from New, HandleFrame, HandleIntroduction and Distribute.
	OnTopology func(*topology.Topology)
	// OnRelayPlan is relay.Config.OnPlan. It is called under the mutex.
	OnRelayPlan func(*topology.Topology, siteplan.Plan)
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
	// hasRelays is the result of router.HasRelays at the end of the last window of health.
	hasRelays bool
	host      *consensus.Host
	assignment
	machines []*machine
	rounds   proposalRounds
	messages link.Output
	raft     protocol.Raft
	// followerEnv is for the shard replicas that the loop runs. It has no links, routes or timers.
	followerEnv environment.Environment

	instance  instance.Resolver
	lifecycle *generation.Lifecycle
	progress  *lossdetection.Tracker

	health    *health.Monitor
	offload   health.Offload
	placement *placement.Planner
	// ledShards is a buffer of requestHandovers.
	ledShards []*topology.Group

	getBusyTime     func(index int) time.Duration
	getLoopBusyTime func() time.Duration
	readMachineLoad func() relay.MachineLoad
	isSlow          atomic.Bool
	// lostNodes has those of the generation's plan.
	lostNodes  []ident.NodeID
	isDiskFull func() bool
	// fullShards has the hosted shards that take no new data.
	fullShards atomic.Pointer[[]ident.GroupID]

	headroom           headroom.Meter
	hasSpareProcessors bool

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
	peers             peers.Selection
	leaderLinks       leaderLinks
	isClosed          bool
	err               error

	submissions submissionQueue
	exit        exitState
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
		executor.resetActivities(executor.newStoppedError())
	}
	e.unlockExecutors()
}
