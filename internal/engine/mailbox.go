package engine

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

type eventKind uint8

const (
	// eventFrame has the messages of a frame from peer, or none if the frame only shows that peer is alive.
	eventFrame eventKind = iota
	// eventRound has one extension round or its acknowledgement from peer.
	eventRound
	eventLoss
	eventConnect
	// eventEntry is a committed entry of machine.
	eventEntry
	// eventLeader reports that peer leads the group of machine in term.
	eventLeader
	eventSubmit
	eventCancel
)

// event is one input of an executor.
type event struct {
	kind       eventKind
	peer       ident.NodeID
	peerState  link.PeerState
	machine    *machine
	term       uint64
	data       []byte
	submission *submission
	// buffer, unless nil, is the pooled memory of data.
	buffer *wire.Writer
}

// input has two queues, each in order.
type input struct {
	events []event
	// commits has the entries of the groups that the node leads, the renewals of its clients, each eventRound and the
	// eventLeader of a shard. They overtake events, because their transactions have already waited in that queue.
	commits []event
}

func (i *input) isEmpty() bool { return len(i.events)+len(i.commits) == 0 }

// fence is what a receiver merges before it acts on the rest of an input or an output (rules F1 and F6).
type fence struct {
	clock clock.State
	// revocations has results of revocation.Set.Encode.
	revocations wire.Writer
}

// fenceState is the clock and the revocations of the engine's loop or of one executor.
type fenceState struct {
	clock       *clock.Clock
	revocations *revocation.Set
}

// writeFence adds to f the revocations after *sentVersion, which it updates.
func (s fenceState) writeFence(f *fence, sentVersion *uint64) {
	f.clock = s.clock.GetState()
	if version := s.revocations.GetVersion(); version != *sentVersion {
		s.revocations.Encode(&f.revocations, *sentVersion)
		*sentVersion = version
	}
}

// mergeFence empties f.
func (s fenceState) mergeFence(f *fence) {
	s.clock.MergeState(f.clock)
	if len(f.revocations.Data) > 0 {
		for r := (&wire.Reader{Data: f.revocations.Data}); r.HasMore(); {
			s.revocations.Merge(r)
		}
	}
	*f = fence{}
}

// proposal is an entry that a leader made while machine had the given leadership number.
type proposal struct {
	machine    *machine
	leadership uint64
	data       []byte
}

// mailbox is all that the engine's loop and an executor share while both run. Its mutex is taken last.
type mailbox struct {
	mutex sync.Mutex

	// The loop writes these fields.
	inputFence fence
	input
	// postedAt is the local time at which the first of events was posted.
	postedAt time.Duration
	// lastHeard is the result of link.Set.GetLastHeard.
	lastHeard time.Duration
	// nextRoundAt is that of proposalRounds.
	nextRoundAt clock.Timestamp
	// round numbers the proposal rounds. An executor proposes at most once in each.
	round       uint64
	offload     health.Offload
	hasHeadroom bool

	// The executor writes these fields.
	outputFence fence
	messages    link.Output
	proposals   []proposal
	// advancedRound is the round of the last Advance.
	advancedRound uint64
	load          executorLoad
	// hasStepped reports a call of takeInput. The loop clears it.
	hasStepped bool
	err        error
}

// moveElements appends the elements of *source to *destination and empties *source.
func moveElements[T any](destination, source *[]T) {
	if len(*destination) == 0 {
		*destination, *source = *source, *destination
		return
	}
	*destination = append(*destination, *source...)
	clearElements(source)
}

// clearElements empties *slice, and keeps its memory unless a burst has made that large.
func clearElements[T any](slice *[]T) {
	const maxIdleCapacity = 4096
	if clear(*slice); cap(*slice) > maxIdleCapacity {
		*slice = nil
	}
	*slice = (*slice)[:0]
}

// port is the loop's end of an executor's mailbox. The engine's mutex protects it.
type port struct {
	executor *Executor
	// index is that of executor, whose cache line another thread writes.
	index int
	kind  executorKind
	// backlog is the last result of postInput in Distribute.
	backlog time.Duration
	// backlogBytes is the size of the mailbox's events after the last postInput.
	backlogBytes int
	// input is not in the mailbox yet.
	input
	revocationVersion uint64
	advancedRound     uint64
	load              executorLoad
	// measuredBusyTime is the executor's busy time at the last ListShardLoads, and windowBusyTime that at the last measureLongestBusyTime.
	measuredBusyTime, windowBusyTime time.Duration
	// steppedAt is the local time of the last postInput that followed a step of the executor, and stall the time since.
	steppedAt, stall time.Duration
}

// isBlocked reports that the engine must wait for the executor, given the result of postInput. That bounds the queued
// input, and makes a node whose executor has stopped lose its leaderships. It also stops the node's heartbeats and
// followers, so an executor that makes progress gets time for its callers' windows to shrink, and any time for a small input.
func (p *port) isBlocked(backlog time.Duration) bool {
	const maxStall, maxBacklog, maxBacklogBytes = 200 * time.Millisecond, 1500 * time.Millisecond, 8 << 20
	return min(backlog, p.stall) > maxStall || backlog > maxBacklog && p.backlogBytes > maxBacklogBytes
}

// countEventBytes estimates the memory of events.
func countEventBytes(events []event) (byteCount int) {
	const eventBytes = 128
	for index := range events {
		byteCount += eventBytes + cap(events[index].data)
	}
	return byteCount
}

// postInput passes the events of p to its executor. It returns how long the oldest unhandled event has waited.
func (e *Engine) postInput(p *port) (backlog time.Duration) {
	m, now := &p.executor.mailbox, e.clock.GetElapsed()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isEmpty() {
		m.postedAt, p.backlogBytes = now, 0
	}
	p.backlogBytes += countEventBytes(p.events)
	if m.hasStepped {
		p.steppedAt = now
	}
	m.hasStepped, p.stall = false, now-p.steppedAt
	e.writeFence(&m.inputFence, &p.revocationVersion)
	moveElements(&m.events, &p.events)
	moveElements(&m.commits, &p.commits)
	m.nextRoundAt = e.rounds.nextRoundAt
	m.lastHeard, m.round = e.links.GetLastHeard(), e.rounds.number
	m.offload, m.hasHeadroom = e.offload, e.health.HasHeadroom(e.self)
	return now - m.postedAt
}

// collectOutput takes what the executors have published.
func (e *Engine) collectOutput() {
	for _, p := range e.ports {
		m := &p.executor.mailbox
		m.mutex.Lock()
		e.mergeFence(&m.outputFence)
		e.messages.MoveFrom(&m.messages)
		moveElements(&e.rounds.proposals, &m.proposals)
		p.advancedRound, e.err = m.advancedRound, cmp.Or(e.err, m.err)
		p.load = m.load
		m.mutex.Unlock()
		e.links.SendOutput(&e.messages)
	}
}

// lockExecutor returns the executor of p with its mutex held, once it has handled all earlier input.
func (e *Engine) lockExecutor(p *port) *Executor {
	e.postInput(p)
	p.executor.mutex.Lock()
	p.executor.handleInput(math.MaxInt)
	return p.executor
}

// takeInput merges the mailbox's fence and takes its commits. It takes its events once e.events is empty, so that the loop sees a backlog.
func (e *Executor) takeInput() {
	m := &e.mailbox
	m.mutex.Lock()
	m.hasStepped = true
	taken := m.inputFence
	m.inputFence, e.round = fence{}, m.round
	e.nextRoundAt = m.nextRoundAt
	if moveElements(&e.commits, &m.commits); len(e.events) == 0 {
		moveElements(&e.events, &m.events)
	}
	e.env.Links.SetLastHeard(m.lastHeard)
	e.gateway.SetOffload(m.offload)
	e.gateway.SetHasHeadroom(m.hasHeadroom)
	m.mutex.Unlock()
	e.mergeFence(&taken)
}

// publishOutput reports whether it has left work for the loop.
func (e *Executor) publishOutput() (hasOutput bool) {
	m := &e.mailbox
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.err = e.err; e.err != nil {
		return true
	}
	hasOutput = !e.env.Links.IsEmpty() || len(e.proposals) > 0
	e.writeFence(&m.outputFence, &e.revocationVersion)
	m.messages.MoveFrom(&e.env.Links.Output)
	moveElements(&m.proposals, &e.proposals)
	m.advancedRound = e.round
	m.load = executorLoad{callCount: e.callCount, startDelay: e.env.Gate.GetStartDelay()}
	return hasOutput
}
