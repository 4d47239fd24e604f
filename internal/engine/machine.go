package engine

import (
	"iter"
	"sync"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

type leaderTerm struct {
	leader ident.NodeID
	term   uint64
}

// machine is the consensus.Machine of a replica that an executor runs. It queues entries, and makes every
// other call after them, under the executor's mutex.
type machine struct {
	engine  *Engine
	port    *port
	group   ident.GroupID
	replica consensus.Machine
	// leadership counts the calls of StepDown. It and isLeading change under both mutexes.
	leadership uint64
	isLeading  bool
	// postedLeader belongs to the loop, and knownLeader to the executor.
	postedLeader, knownLeader leaderTerm
	reconciliation            reconciliation
}

func (m *machine) lockExecutor() *sync.Mutex { return &m.engine.lockExecutor(m.port).mutex }

func (m *machine) Restore(state []byte, records consensus.Records) error {
	defer m.lockExecutor().Unlock()
	return m.replica.Restore(state, records)
}

func (m *machine) Apply(term uint64, data []byte) error {
	queue := &m.port.events
	if m.isLeading {
		queue = &m.port.commits
	}
	*queue = append(*queue, event{kind: eventEntry, machine: m, term: term, data: data})
	return nil
}

// waitForApply is consensus.GroupConfig.WaitForApply.
func (m *machine) waitForApply() error {
	defer m.lockExecutor().Unlock()
	return m.port.executor.err
}

func (m *machine) BecomeLeader(term uint64) {
	defer m.lockExecutor().Unlock()
	m.isLeading, m.knownLeader = true, leaderTerm{leader: m.engine.self, term: term}
	m.replica.BecomeLeader(term)
	m.port.executor.wakeLoop()
}

func (m *machine) StepDown() {
	defer m.lockExecutor().Unlock()
	m.isLeading = false
	m.replica.StepDown()
	m.leadership++
	m.port.executor.wakeLoop()
}

func (m *machine) PrepareHandover() bool {
	defer m.lockExecutor().Unlock()
	return m.replica.PrepareHandover()
}

func (m *machine) CancelHandover() {
	defer m.lockExecutor().Unlock()
	m.replica.CancelHandover()
}

func (m *machine) BeginCheckpoint() ([]byte, iter.Seq[storage.Write]) {
	defer m.lockExecutor().Unlock()
	return m.replica.BeginCheckpoint()
}

func (m *machine) EndCheckpoint() {
	defer m.lockExecutor().Unlock()
	m.replica.EndCheckpoint()
}

// postLeader tells the executor of a change of the group's leader or term.
func (m *machine) postLeader() {
	var current leaderTerm
	if current.leader, current.term = m.engine.host.GetLeader(m.group); current != m.postedLeader {
		m.postedLeader = current
		m.port.events = append(m.port.events, event{kind: eventLeader, machine: m, peer: current.leader, term: current.term})
	}
}
