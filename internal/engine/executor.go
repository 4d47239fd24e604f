package engine

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/gateway"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/route"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// timerBudget bounds the timers that one Advance runs, so that mass expiry does not stall live work.
const timerBudget = 2048

// Each bulkBytes of a frame or an entry count as bulkUnits messages in the budget of Receive.
const bulkBytes, bulkUnits = 128 << 10, 256

// Executor runs some of a node's shards with the called activities, or some of its coordinators with their
// roots, or the roots of snapshots. Its methods may be called from any goroutine.
//
// It has its own clock and revocations, and exchanges them with the engine as a node does with a peer. So
// it may lag behind the engine for any time. The engine waits for it only at the rare events that must
// not overtake queued input, such as a change of leadership or a checkpoint.
type Executor struct {
	mutex sync.Mutex
	fenceState
	index   int
	name    string
	env     environment.Environment
	runtime *activity.Runtime
	gateway *gateway.Gateway

	// The engine changes the next three fields, and holds both mutexes.
	machines     map[ident.GroupID]*machine
	shards       []*shard.Replica
	coordinators []*coordinator.Replica

	input
	// handledCount is the position in input.events, and budget what remains of the argument of the last handleInput.
	handledCount, budget int
	// messageCount counts the messages so far, and callCount the calls among them.
	messageCount, callCount uint64
	messages                messages
	run                     messageRun
	reader                  wire.Reader
	retainer                wire.Retainer

	batchers             []*replication.Batcher
	proposals            []proposal
	round, proposedRound uint64
	nextRoundAt          clock.Timestamp
	revocationVersion    uint64

	expiryTicker timer.Ticker
	wakeDriver   func()
	isAdvanceDue bool
	isClosed     bool
	err          error

	mailbox   mailbox
	publisher publisher
}

func (e *Engine) newExecutor(config *Config, index int, scheduler activity.Scheduler) *Executor {
	executor := &Executor{index: index, machines: map[ident.GroupID]*machine{}, messages: newMessages(), wakeDriver: config.Wake}
	env, groupCount := &executor.env, len(config.Topology.Groups)
	var seed [32]byte
	_, _ = e.random.Read(seed[:]) // It never returns an error.
	*env = environment.Environment{Self: config.Self, Topology: config.Topology, Settings: config.Settings, Policy: config.Settings.GetPolicy(),
		Logger: e.logger, Random: rand.NewChaCha8(seed), Clock: &clock.Clock{}, ReadWallClock: config.Clock.GetWall,
		ReadMonotonicClock: config.Clock.GetMonotonic, Indexes: e.followerEnv.Indexes, CounterCopies: e.followerEnv.CounterCopies,
		PlannedLosses: e.followerEnv.PlannedLosses, Retries: e.followerEnv.Retries, IsPortClosed: config.IsPortClosed, Memory: e.followerEnv.Memory,
		Propose: executor.addProposal, Fail: executor.reportFailure, GetMemoryPressure: config.GetMemoryPressure}
	env.IsShardFull = e.isShardFull
	env.Revocations = revocation.NewSet(env.Clock, groupCount, executor.handleRevocation)
	env.Links = link.NewOutbox(config.Self, e.incarnation, env.Clock)
	env.Routes = route.NewTable(config.Topology, env.Links, env.Clock)
	executor.setHasRelays(e.router.HasRelays())
	env.Gate = executor.newGate()
	executor.fenceState = fenceState{clock: env.Clock, revocations: env.Revocations}
	executor.runtime = activity.NewRuntime(activity.Config{Environment: env, Mutex: &executor.mutex, Wake: executor.wakeLoop, Scheduler: scheduler,
		ExecutorIndex: index, Procedures: config.Procedures, Tracer: config.Tracer, ReportRefusal: config.ReportRefusal})
	env.RunInBackground = executor.runtime.RunInBackground
	executor.publisher.submit = e.submitUnlessClosed
	executor.gateway = gateway.New(env, executor.runtime)
	return executor
}

func (e *Executor) wakeLoop() {
	if !e.isAdvanceDue {
		e.isAdvanceDue = true
		e.wakeDriver()
	}
}

func (e *Executor) reportFailure(err error) { e.err = cmp.Or(e.err, err) }

func (e *Executor) addProposal(group ident.GroupID, data []byte) {
	m := e.machines[group]
	e.proposals = append(e.proposals, proposal{machine: m, leadership: m.leadership, data: data})
}

func (e *Executor) handleRevocation(revoked revocation.Revocation) {
	for _, replica := range e.shards {
		replica.HandleRevocation(revoked)
	}
}

// Receive handles the input of Engine.Distribute, up to about budget messages and requests. That may spawn tasks. Advance must follow.
func (e *Executor) Receive(budget int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isAdvanceDue = true
	e.handleInput(budget)
}

func (e *Executor) handleInput(budget int) {
	// The engine may have ended a leadership since the last step.
	e.runtime.FinishStep()
	e.budget = budget
	for hasRemainder := true; hasRemainder && e.budget > 0; {
		hasRemainder = len(e.events) > 0
		e.takeInput()
		for index := range e.commits {
			e.handleEvent(&e.commits[index])
		}
		clearElements(&e.commits)
		for e.handledCount < len(e.events) && e.budget > 0 {
			if isFinished := e.handleEvent(&e.events[e.handledCount]); isFinished {
				e.handledCount++
			}
		}
		if e.handledCount == len(e.events) {
			clearElements(&e.events)
			e.handledCount = 0
		}
	}
}

// GetMessageCounts returns the number of messages that the executor has handled, and of the calls among them.
func (e *Executor) GetMessageCounts() (messageCount, callCount uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.messageCount, e.callCount
}

// GetLockWaitCount returns the number of operations that have waited for a lock at the executor's shards.
func (e *Executor) GetLockWaitCount() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.env.Counters.LockWaits
}

// handleEvent leaves in a frame the messages that exceed the budget.
func (e *Executor) handleEvent(input *event) (isFinished bool) {
	if e.isClosed || e.err != nil {
		if input.kind == eventSubmit {
			input.submission.refuseRequest(e.newStoppedError())
		}
		return true
	}
	switch env := &e.env; input.kind {
	case eventFrame:
		env.Links.SetPeerState(input.peer, input.peerState)
		remainder := e.dispatchMessages(input.peer, input.data)
		e.budget -= (len(input.data) - len(remainder)) / bulkBytes * bulkUnits
		if input.data = remainder; len(remainder) > 0 {
			return false
		}
		input.recycleBuffer()
	case eventRound:
		e.dispatchMessages(input.peer, input.data)
	case eventLoss:
		env.Links.SetPeerState(input.peer, input.peerState)
		env.Routes.HandleLoss(input.peer)
	case eventConnect:
		env.Links.SetPeerState(input.peer, input.peerState)
		env.Routes.HandleConnect(input.peer)
	case eventEntry:
		e.budget -= len(input.data) / bulkBytes * bulkUnits
		if err := input.machine.replica.Apply(input.term, input.data); err != nil {
			e.reportFailure(fmt.Errorf("group %d: apply an entry of term %d: %w", input.machine.group, input.term, err))
		}
	case eventLeader:
		input.machine.knownLeader = leaderTerm{leader: input.peer, term: input.term}
	case eventSubmit:
		e.budget--
		input.submission.startRequest(e.gateway)
	case eventCancel:
		input.submission.cancelRequest()
	}
	e.runtime.FinishStep()
	return true
}

// Advance runs timers and leaders, and publishes the messages and entries so far. With hasOutput, Engine.Flush is due.
// With hasMore, the driver's next iteration is.
func (e *Executor) Advance() (hasOutput, hasMore bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return false, false
	}
	if env := &e.env; e.err == nil {
		e.runtime.FinishStep()
		hasMore = env.Timers.Advance(env.Clock.GetNow(), timerBudget)
		hasMore = e.runtime.AdvanceRenewals() || hasMore
		if e.expiryTicker.Fire(env.Clock.GetElapsed(), maintenanceInterval) {
			env.Revocations.RemoveExpired()
		}
		e.visitCoordinatorLeaders((*coordinator.Leader).ResumeDecisions)
		env.Routes.Advance()
		e.gateway.Advance()
		hasMore = e.runtime.AdvanceAdmission(e.budget <= 0) || hasMore
		e.runtime.FinishStep()
		hasMore = e.advanceLeaders() || hasMore || e.budget <= 0 || e.gateway.HasWork()
		e.proposeBatches()
	}
	e.isAdvanceDue = false
	return e.publishOutput(), hasMore
}

// advanceLeaders also lists the leaders' batchers in e.batchers.
func (e *Executor) advanceLeaders() (hasMore bool) {
	e.batchers = e.batchers[:0]
	for _, replica := range e.shards {
		hasMore = replica.RestoreLocks() || hasMore
		if leader := replica.GetLeader(); leader != nil {
			hasMore = leader.Advance() || hasMore
			e.runtime.FinishStep()
			hasMore = hasMore || leader.HasLockWork()
			e.publishMove(leader)
		}
		if batcher := replica.GetBatcher(); batcher != nil {
			e.batchers = append(e.batchers, batcher)
		}
	}
	for _, replica := range e.coordinators {
		if leader := replica.GetLeader(); leader != nil {
			hasMore = leader.Advance() || hasMore
			e.batchers = append(e.batchers, leader.GetBatcher())
		}
	}
	return hasMore
}

func (e *Executor) visitCoordinatorLeaders(visit func(*coordinator.Leader)) {
	for _, replica := range e.coordinators {
		if leader := replica.GetLeader(); leader != nil {
			visit(leader)
		}
	}
}

func (e *Executor) proposeBatches() {
	if e.proposedRound >= e.round || !slices.ContainsFunc(e.batchers, (*replication.Batcher).HasRecords) {
		return
	}
	e.visitCoordinatorLeaders(func(leader *coordinator.Leader) { leader.CloseAhead(e.nextRoundAt) })
	for _, batcher := range e.batchers {
		batcher.Flush()
	}
	// The batcher of a failed leader proposes nothing, and the engine starts the next round only after a proposal.
	if len(e.proposals) > 0 {
		e.proposedRound = e.round
	}
}

// resetActivities fences and forgets every activity, and fails every request. The executor must lead no group.
func (e *Executor) resetActivities(cause *txerror.Error) {
	for _, replica := range e.coordinators {
		replica.EndSuspension()
	}
	e.gateway.Close()
	e.runtime.Reset(cause)
}

func (e *Executor) newStoppedError() *txerror.Error {
	return txerror.New(txerror.Unavailable, "node %s has stopped", e.env.Topology.GetNode(e.env.Self).Name)
}
