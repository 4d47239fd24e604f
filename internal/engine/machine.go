package engine

import (
	"iter"
	"sync"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

type leaderTerm struct {
	leader ident.NodeID
	term   uint64
}

// machine is the consensus.Machine of a replica. While an executor runs the replica, machine queues entries, and makes
// nearly every other call after them, under the executor's mutex.
//
// A shard's follower answers no message, so the loop runs it, under the engine's mutex and with its own clock and
// revocations. The executor may only find that the replica has no leader.
type machine struct {
	engine  *Engine
	port    *port
	group   ident.GroupID
	replica consensus.Machine
	// shard is replica, or nil for a coordinator.
	shard *shard.Replica
	// leadership counts the calls of StepDown. It and isLeading change under both mutexes.
	leadership uint64
	isLeading  bool
	// proposedCount is the number of entries that the loop has proposed in this leadership.
	proposedCount uint64
	// postedLeader belongs to the loop, and knownLeader to the executor.
	postedLeader, knownLeader leaderTerm
	reconciliation            reconciliation
	// load is the last result of ListShardLoads.
	load ShardLoad
}

func (m *machine) lockExecutor() *sync.Mutex { return &m.engine.lockExecutor(m.port).mutex }

// lockAfterEntries is lockExecutor for a call that must follow only the replica's entries. Those of a leader overtake
// the other input, whose backlog the loop would otherwise execute at each checkpoint, without a heartbeat.
func (m *machine) lockAfterEntries() *sync.Mutex {
	if !m.isLeading && !m.isOnLoop() {
		return m.lockExecutor()
	}
	executor := m.port.executor
	m.engine.postInput(m.port)
	executor.mutex.Lock()
	executor.handleInput(1)
	return &executor.mutex
}

// lockForLeadership precedes a change of the leadership. That of a shard overtakes the executor's backlog, which is as if
// those messages arrived later. The node's other groups would otherwise lose their leaders while the loop executes it.
func (m *machine) lockForLeadership() *sync.Mutex {
	if m.shard == nil {
		return m.lockExecutor()
	}
	return m.lockAfterEntries()
}

func (m *machine) isOnLoop() bool { return m.shard != nil && !m.isLeading }

// lockReplica returns once every queued entry is applied. The caller may use the replica until it calls unlock.
func (m *machine) lockReplica() (unlock func()) {
	if m.isOnLoop() {
		return func() {}
	}
	return m.lockAfterEntries().Unlock
}

func (m *machine) Restore(state []byte, records consensus.Records) error {
	defer m.lockExecutor().Unlock()
	return m.replica.Restore(state, records)
}

func (m *machine) Apply(term uint64, data []byte) error {
	if m.isOnLoop() {
		return m.replica.Apply(term, data)
	}
	queue := &m.port.events
	if m.isLeading {
		queue = &m.port.commits
	}
	*queue = append(*queue, event{kind: eventEntry, machine: m, term: term, data: data})
	return nil
}

// waitForApply is the second result of consensus.Config.OpenMachine.
func (m *machine) waitForApply() error {
	if m.isOnLoop() {
		return nil
	}
	defer m.lockAfterEntries().Unlock()
	return m.port.executor.err
}

func (m *machine) BecomeLeader(term uint64) {
	defer m.lockForLeadership().Unlock()
	m.isLeading, m.knownLeader = true, leaderTerm{leader: m.engine.self, term: term}
	if m.shard != nil {
		m.shard.SetEnvironment(&m.port.executor.env)
	}
	m.replica.BecomeLeader(term)
	if m.shard != nil {
		m.port.executor.announceElection(m.group, term)
	}
	if leader := m.port.executor.findCoordinatorLeader(m.group); leader != nil && leader.GetAwaitedOwner() != 0 {
		m.engine.host.RequestHandover(m.group, leader.GetAwaitedOwner())
	}
	m.port.executor.wakeLoop()
}

func (m *machine) StepDown() {
	defer m.lockForLeadership().Unlock()
	m.isLeading = false
	m.replica.StepDown()
	if m.shard != nil {
		// The loop has the clock readings and the revocations of the leader's entries, from the output that proposed them.
		m.shard.SetEnvironment(&m.engine.followerEnv)
	}
	// Frames no longer have the group's mark, and its messages may still wait in the links and in the executor's output.
	m.engine.links.AttachMarks(0, m.group)
	m.port.executor.env.Links.AttachMarks(0, m.group)
	m.port.executor.publishOutput()
	m.leadership++
	m.proposedCount = 0
	m.port.executor.wakeLoop()
}

// PrepareHandover lets a shard's handover overtake the executor's input. The loop would otherwise execute the backlog of
// an overloaded leader, and send no heartbeat meanwhile.
func (m *machine) PrepareHandover() bool {
	if m.shard == nil {
		defer m.lockExecutor().Unlock()
		return m.replica.PrepareHandover()
	}
	executor := m.port.executor
	executor.mutex.Lock()
	defer executor.mutex.Unlock()
	if leader := m.shard.GetLeader(); leader != nil && leader.IsAccepting() {
		m.shard.SetSuccessor(m.engine.host.GetHandoverTarget(m.group), m.engine.isNodeSlow(m.engine.self))
		executor.runtime.FinishStep()
		defer executor.publishOutput()
	}
	return m.shard.PrepareHandover() || m.shard.MayLeaveEarly(m.proposedCount)
}

func (m *machine) CancelHandover() {
	defer m.lockForLeadership().Unlock()
	m.replica.CancelHandover()
}

func (m *machine) BeginCheckpoint() ([][]byte, iter.Seq[storage.Write]) {
	defer m.lockReplica()()
	return m.replica.BeginCheckpoint()
}

func (m *machine) EndCheckpoint() {
	defer m.lockReplica()()
	m.replica.EndCheckpoint()
}

// postLeader tells the executor of a change of the group's leader or term.
func (m *machine) postLeader() {
	var current leaderTerm
	if current.leader, current.term = m.engine.host.GetLeader(m.group); current != m.postedLeader {
		m.postedLeader = current
		queue := &m.port.events
		if m.shard != nil {
			// The event must not follow a later BecomeLeader, which overtakes those events.
			queue = &m.port.commits
		}
		*queue = append(*queue, event{kind: eventLeader, machine: m, peer: current.leader, term: current.term})
	}
}

// resignFailedLeaders ends the terms in which a shard cannot serve any more. The host does that itself only if
// the read error is damage of that shard's current checkpoint. A busy executor is checked in a later call.
func (e *Engine) resignFailedLeaders() {
	for _, m := range e.machines {
		if m.shard == nil || !m.isLeading || !m.port.executor.mutex.TryLock() {
			continue
		}
		hasFailed := m.shard.HasFailedLeader()
		m.port.executor.mutex.Unlock()
		if hasFailed {
			e.logger.Error("the shard's leader cannot read its store, and resigns", "group", e.topology.GetGroup(m.group).Name)
			e.host.AbandonLeadership(m.group)
		}
	}
}
