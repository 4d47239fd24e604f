// Package engine is the whole protocol of one node, as one deterministic state machine under one mutex.
//
// It has no goroutine and no I/O of its own. Its driver, the node runtime or the simulator, supplies
// the clock, the disk, the network and the scheduler of user code, passes it frames and requests, and
// calls Advance after each batch of input and when the returned interval has passed.
package engine

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/gateway"
	"github.com/galloway-freight/fencetx/internal/engine/link"
	"github.com/galloway-freight/fencetx/internal/engine/relay"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/engine/route"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxAdvanceInterval is the longest interval that Advance returns. Raft's timers need this resolution.
	maxAdvanceInterval = 10 * time.Millisecond
	// maintenanceInterval separates the comparisons of the clock with its peers.
	maintenanceInterval = 100 * time.Millisecond
	// timerBudget bounds the timers that one Advance runs, so that mass expiry does not stall live work.
	timerBudget = 2048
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
	// Send transmits a frame, which it copies. It is called only from Advance.
	Send func(peer ident.NodeID, frame []byte)
	// Wake asks for Advance. It is called under the mutex, at most once between two calls of Advance.
	Wake       func()
	Scheduler  activity.Scheduler
	Procedures map[string]activity.Procedure
	// Seed must be secret and must differ in each run of the node.
	Seed   [32]byte
	Logger *slog.Logger
	// Tracer may be nil.
	Tracer activity.Tracer
	// OnCommit, if not nil, observes the decisions that the node's coordinator replicas apply, with repeats.
	OnCommit func(id ident.TransactionID, timestamp clock.Timestamp)
	// OnTopology, if not nil, receives each version after Topology that the node adopts, before a frame goes to a
	// node that it adds. It is called under the mutex, from New, HandleFrame and Advance.
	OnTopology func(*topology.Topology)
}

// Ticket identifies a submitted request, for Cancel. The zero value identifies none.
type Ticket struct{ ticket activity.Ticket }

// Engine is one node. Its methods may be called from any goroutine.
type Engine struct {
	mutex   sync.Mutex
	env     environment.Environment
	host    *consensus.Host
	runtime *activity.Runtime
	gateway *gateway.Gateway
	router  *relay.Router

	store      storage.Store
	placement  placement
	onCommit   func(ident.TransactionID, clock.Timestamp)
	onTopology func(*topology.Topology)

	shards        []*shard.Replica
	coordinators  []*coordinator.Replica
	batchers      []*replication.Batcher
	proposalPacer timer.Pacer
	messages      messages
	run           messageRun
	raft          protocol.Raft
	reader        wire.Reader

	wakeDriver        func()
	isAdvanceDue      bool
	advancedAt        time.Duration
	maintenanceTicker timer.Ticker
	overlayTicker     timer.Ticker
	overlayPeers      []ident.NodeID
	isClosed          bool
	err               error
}

// New restores a node from its disk.
func New(config Config) (*Engine, error) {
	durable, newest, err := loadTopology(config.Store, config.Topology)
	if err != nil {
		return nil, fmt.Errorf("load the stored topology: %w", err)
	}
	e := &Engine{wakeDriver: config.Wake, messages: newMessages(), store: config.Store, placement: placement{durable: durable}, onCommit: config.OnCommit, onTopology: config.OnTopology}
	env, settings := &e.env, config.Settings
	env.Self, env.Topology, env.Settings, env.Policy = config.Self, config.Topology, settings, settings.GetPolicy()
	env.Logger, env.Random = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), rand.NewChaCha8(config.Seed)
	env.Clock = clock.New(config.Clock, env.Policy.UsesWallClock)
	env.Revocations = revocation.NewSet(env.Clock, len(config.Topology.Groups), e.handleRevocation)
	e.router = relay.NewRouter(relay.Config{Self: config.Self, Topology: config.Topology, BundleInterval: settings.FrameInterval,
		GetElapsed: env.Clock.GetElapsed, Counters: &env.Counters, Transmit: config.Send, Deliver: e.deliverFrame})
	env.Links = link.NewSet(link.Config{Self: config.Self, Incarnation: e.newIncarnation(), NodeCount: len(config.Topology.Nodes),
		Changes: config.Topology.Changes, HasNoReplica: len(config.Topology.ListHostedGroups(config.Self)) == 0,
		GetFrameInterval: e.getFrameInterval, Clock: env.Clock, Revocations: env.Revocations, Counters: &env.Counters, Listener: (*linkListener)(e), Transmit: e.router.Send})
	env.Routes = route.NewTable(config.Topology, env.Links, env.Clock)
	env.Gate = admission.NewGate(len(config.Topology.Groups))
	env.Propose = func(group ident.GroupID, data []byte) { e.host.Propose(group, data) }
	env.Fail = func(err error) { e.err = cmp.Or(e.err, err) }

	e.runtime = activity.NewRuntime(activity.Config{Environment: env, Mutex: &e.mutex, Wake: e.wakeLoop, Scheduler: config.Scheduler, Procedures: config.Procedures, Tracer: config.Tracer})
	e.gateway = gateway.New(env, e.runtime)
	e.overlayPeers = config.Topology.ListOverlayPeers(config.Self)
	e.setTopology(newest)
	var groups []consensus.GroupConfig
	for _, group := range durable.ListHostedGroups(config.Self) {
		groups = append(groups, e.addReplica(group))
	}
	e.gateway.SetCoordinators(e.coordinators)
	e.host, err = consensus.NewHost(consensus.Config{Self: config.Self, Groups: groups, Log: config.Log, Store: config.Store, Send: e.sendRaft,
		HeartbeatInterval: settings.HeartbeatInterval, ElectionTimeout: settings.ElectionTimeout, LazySyncInterval: settings.ProposalInterval * 5 / 4,
		CheckpointInterval: settings.CheckpointInterval, CheckpointBytes: settings.CheckpointBytes,
		RetainedBytes: settings.CheckpointBytes / 2, SnapshotChunkBytes: settings.CheckpointBytes / 128,
		Random: rand.New(rand.NewPCG(env.Random.Uint64(), env.Random.Uint64())), Logger: env.Logger})
	if err != nil {
		return nil, err
	}
	return e, nil
}

// getFrameInterval batches longer for a near peer, because a fan-out waits for the farthest one anyway.
func (e *Engine) getFrameInterval(peer ident.NodeID) time.Duration {
	if !e.router.IsDirect(peer) {
		// The frame waits for its bundle.
		return 0
	}
	cluster, interval := e.env.Topology, e.env.Settings.FrameInterval
	site, farthest := cluster.GetNode(e.env.Self).Site, time.Duration(0)
	for other := range cluster.Sites {
		farthest = max(farthest, cluster.GetRoundTrip(site, other))
	}
	return interval + min((farthest-cluster.GetRoundTrip(site, cluster.GetNode(peer).Site))/4, 2*interval)
}

func (e *Engine) newIncarnation() link.Incarnation {
	return link.Incarnation(e.env.Random.Uint64() | 1)
}

func (e *Engine) sendRaft(to ident.NodeID, payload []byte, isUrgent bool) {
	e.raft = protocol.Raft{Payload: payload, IsUrgent: isUrgent}
	e.env.Links.Send(to, &e.raft)
}

func (e *Engine) wakeLoop() {
	if !e.isAdvanceDue {
		e.isAdvanceDue = true
		e.wakeDriver()
	}
}

func (e *Engine) handleRevocation(revoked revocation.Revocation) {
	for _, replica := range e.shards {
		replica.HandleRevocation(revoked)
	}
}

// Advance runs timers, applies committed entries, proposes batches and sends frames. It returns the
// interval after which it must be called again. After an error the node must stop.
func (e *Engine) Advance() (next time.Duration, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed || e.err != nil {
		return maxAdvanceInterval, e.err
	}
	env := &e.env
	e.isAdvanceDue = true
	env.Clock.Update()
	elapsed := env.Clock.GetElapsed()
	if e.placement.durable != env.Topology {
		e.advancePlacement()
	}
	if e.advanceHost(elapsed - e.advancedAt); e.err != nil {
		return 0, e.err
	}
	e.advancedAt, next = elapsed, maxAdvanceInterval
	if e.maintenanceTicker.Fire(elapsed, maintenanceInterval) {
		e.runMaintenance()
	}
	hasMore := env.Timers.Advance(env.Clock.GetNow(), timerBudget)
	env.Routes.Advance()
	env.Gate.Advance(elapsed)
	for isFirst := true; isFirst || env.Links.HasLoopback(); isFirst = false {
		e.dispatchMessages(env.Self, env.Links.TakeLoopback())
		hasMore = e.advanceLeaders() || hasMore
	}
	next = e.proposeBatches(next)
	if e.advanceHost(0); e.err != nil {
		return 0, e.err
	}
	next = e.router.Flush(env.Links.Flush(e.host.GetSyncDelay(next)))
	if hasMore || env.Links.HasLoopback() {
		next = 0
	}
	e.isAdvanceDue = false
	return next, nil
}

func (e *Engine) advanceHost(elapsed time.Duration) {
	if err := e.host.Advance(elapsed); err != nil {
		e.env.Fail(err)
	}
	if !e.env.Clock.IsConfirmed() && e.hasClockCaughtUp() {
		e.env.Clock.Confirm()
	}
}

// hasClockCaughtUp reports that the clock has merged every Raft peer, and every commit of the node's
// coordinators. It does not wait for the shards' data, whose copy may take minutes.
func (e *Engine) hasClockCaughtUp() bool {
	isRecovering := func(replica *coordinator.Replica) bool { return !e.host.IsRecovered(replica.GetGroup()) }
	return e.env.Links.HasHeardPeer() && e.host.HasJoinedAll() && !slices.ContainsFunc(e.coordinators, isRecovering)
}

// advanceLeaders also lists the leaders' batchers in e.batchers.
func (e *Engine) advanceLeaders() (hasMore bool) {
	e.batchers = e.batchers[:0]
	for _, replica := range e.shards {
		hasMore = replica.RestoreLocks() || hasMore
		if leader := replica.GetLeader(); leader != nil {
			hasMore, e.batchers = leader.Advance() || hasMore, append(e.batchers, leader.GetBatcher())
		}
	}
	for _, replica := range e.coordinators {
		if leader := replica.GetLeader(); leader != nil {
			leader.Advance()
			e.batchers = append(e.batchers, leader.GetBatcher())
		}
	}
	return hasMore
}

// proposeBatches proposes for all leaders at once, so that their entries share a frame and a
// follower's sync. It returns the time until it must be called again, at most limit.
func (e *Engine) proposeBatches(limit time.Duration) time.Duration {
	if !slices.ContainsFunc(e.batchers, (*replication.Batcher).HasRecords) {
		return limit
	}
	now, interval := e.env.Clock.GetElapsed(), e.env.Settings.ProposalInterval
	// With no entry in flight, the commit latency already limits the rate.
	if delay := e.proposalPacer.GetDelay(now, interval); delay > 0 && slices.ContainsFunc(e.batchers, (*replication.Batcher).IsReplicating) {
		return min(limit, delay)
	}
	e.proposalPacer.Record(now, interval)
	for _, batcher := range e.batchers {
		batcher.Flush()
	}
	return limit
}

func (e *Engine) isLeading() bool {
	return slices.ContainsFunc(e.shards, (*shard.Replica).IsLeading) ||
		slices.ContainsFunc(e.coordinators, func(replica *coordinator.Replica) bool { return replica.GetLeader() != nil })
}

func (e *Engine) runMaintenance() {
	env := &e.env
	env.Revocations.RemoveExpired()
	env.Clock.Evaluate()
	if env.Clock.CanRewind() && !e.isLeading() {
		env.Logger.Warn("the fence clock is far ahead of its peers and is rewound", "now", int64(env.Clock.GetNow()))
		e.gateway.Close()
		e.runtime.Reset(txerror.New(txerror.Unavailable, "the node's clock was far ahead of its peers"))
		env.Links.Restart(e.newIncarnation())
		env.Clock.Rewind()
	}
	if len(env.Topology.Nodes) <= maxEagerPeers {
		for _, node := range env.Topology.Nodes {
			if !node.IsRemoved {
				env.Links.Connect(node.ID)
			}
		}
	}
	// With several nodes a site, heartbeats alone divide an idle cluster into parts that share no clock and no topology.
	if len(env.Topology.Nodes) > len(env.Topology.Sites) && e.overlayTicker.Fire(env.Clock.GetElapsed(), overlayInterval) {
		for _, peer := range e.overlayPeers {
			env.Links.SendHello(peer)
		}
	}
	e.readCommittedTopology()
	env.Links.RepeatChanges()
}

// Submit starts a client's request, which the engine keeps. done is called exactly once, under the
// mutex and possibly before Submit returns, so it must not block or call the engine.
func (e *Engine) Submit(request *protocol.Request, done func(protocol.Response)) Ticket {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		done(protocol.Response{Err: e.newStopped(), Age: request.Age})
		return Ticket{}
	}
	e.env.Clock.Update()
	defer e.wakeLoop()
	return Ticket{ticket: e.gateway.Submit(request, done)}
}

// Cancel abandons a request. A one-shot transaction aborts unless its commit is proposed.
func (e *Engine) Cancel(ticket Ticket) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if ticket.ticket != nil && !e.isClosed {
		ticket.ticket.Cancel()
		e.wakeLoop()
	}
}

// DeclareCurrent is the operator's statement that this node's disk has all of group's state (rule F10).
func (e *Engine) DeclareCurrent(group ident.GroupID) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return e.newStopped()
	}
	defer e.wakeLoop()
	return e.host.DeclareCurrent(group)
}

// Drain hands over every leadership, and takes none again.
func (e *Engine) Drain() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed && e.env.DrainDeadline == 0 {
		e.env.DrainDeadline = e.env.Clock.GetElapsed() + e.env.Settings.DrainTimeout
		e.host.Drain()
		e.wakeLoop()
	}
}

func (e *Engine) newStopped() *txerror.Error {
	return txerror.New(txerror.Unavailable, "node %s has stopped", e.env.Topology.GetNode(e.env.Self).Name)
}

// Close fences every activity and answers every request. The engine then uses neither disk nor network.
func (e *Engine) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return
	}
	e.isClosed, e.isAdvanceDue = true, true
	e.host.Close()
	for _, replica := range e.coordinators {
		if replica.GetLeader() != nil {
			replica.StepDown()
		}
	}
	for _, replica := range e.shards {
		if replica.IsLeading() {
			replica.StepDown()
		}
	}
	e.gateway.Close()
	e.runtime.Reset(e.newStopped())
}
