// Package harness runs real engines on one thread, on simulated clocks, processors, links and disks.
//
// Invariant: an execution is a function of its Config and of the calls made on its Cluster. All
// randomness comes from Cluster.GetRandom, and at most one goroutine runs at any moment.
//
// A scenario schedules events and tasks, injects faults through Node and Link, and advances the
// simulated time with RunFor and RunUntil. Its code must not read a real clock, start a goroutine,
// use a context with a deadline, or depend on the order of a map.
package harness

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxEventsPerMillisecond, for each nodesPerEventLimit nodes, detects an engine or a task that spins.
const maxEventsPerMillisecond, nodesPerEventLimit = 200_000, 25

// Config describes a Cluster.
type Config struct {
	Seed     uint64
	Topology *topology.Topology
	// OnTopology, if not nil, is the engine.Config.OnTopology of every node. It must not call an engine.
	OnTopology func(node ident.NodeID, adopted *topology.Topology)
	Settings   protocol.Settings
	Procedures map[string]activity.Procedure
	Indexes    []protocol.IndexDefinition
	// ReplicatedPrefixes is that of engine.Config.
	ReplicatedPrefixes []string
	// GetRoundTrip returns the round trip between two sites, given their indexes.
	GetRoundTrip func(from, to int) time.Duration
	// DiskLatency is the maximum duration of a log sync. A store batch takes up to 20 times as long.
	DiskLatency time.Duration
	// ProcessorCount is engine.Config.ProcessorCount.
	ProcessorCount int
	// DrawExecutorCount returns the number of executors of a new process. With nil, each has two.
	DrawExecutorCount func(*rand.Rand) int
	// TaskLatency is the maximum delay before a runnable task or node loop runs.
	TaskLatency time.Duration
	// GetMemoryPressure and MemoryMeter are those of engine.Config. They may be nil.
	GetMemoryPressure func() protocol.MemoryPressure
	MemoryMeter       memorybudget.Meter
	// IsDiskFull is the engine.Config.IsDiskFull of each node. It may be nil.
	IsDiskFull func(node ident.NodeID) bool
	// OnCommit is the engines' engine.Config.OnCommit. It may be nil.
	OnCommit func(id ident.TransactionID, timestamp clock.Timestamp)
	// OnSend, if not nil, receives each frame that a node writes to a connection. It must not keep frame.
	OnSend func(from, to ident.NodeID, frame []byte)
	// Trace receives the engines' logs and the lines of Tracef. It may be nil.
	Trace io.Writer
}

// Cluster is a set of simulated nodes and the event loop that drives them.
type Cluster struct {
	config Config
	random *rand.Rand
	// tokenRandom draws the tokens of the disks.
	tokenRandom *rand.Rand
	nodes       []*Node
	// links has nil for a link that has not been used.
	links [][]*Link

	now        time.Duration
	events     eventQueue
	sequence   uint64
	eventCount uint64
	// spinTime and spinEventCount are the time and the event count at the start of the current millisecond.
	spinTime       time.Duration
	spinEventCount uint64
	hash           uint64
	failure        error

	currentTask *task
	taskCount   int
	frameCounts FrameCounts
}

// New returns a cluster whose nodes are stopped and have empty disks. A bootstrap command waits for them.
func New(config Config) *Cluster {
	c := &Cluster{config: config, random: rand.New(rand.NewPCG(config.Seed, 1))}
	c.tokenRandom = rand.New(rand.NewPCG(config.Seed, 2))
	for range config.Topology.Nodes {
		c.addNode(config.Topology, config.GetRoundTrip)
	}
	c.StartBootstrap(config.Topology)
	return c
}

// AddNode returns a stopped node with the next ID and an empty disk. layout has that node, and stands for its cluster file.
func (c *Cluster) AddNode(layout *topology.Topology) *Node {
	return c.addNode(layout, layout.GetRoundTrip)
}

func (c *Cluster) addNode(layout *topology.Topology, getRoundTrip func(from, to int) time.Duration) *Node {
	added := newNode(c, ident.NodeID(len(c.nodes)+1), layout)
	added.getLinkDelay = func(from, to ident.NodeID) time.Duration {
		return max(getRoundTrip(layout.GetNode(from).Site, layout.GetNode(to).Site)/2, minLinkDelay)
	}
	c.nodes, c.links = append(c.nodes, added), append(c.links, make([]*Link, len(c.nodes)))
	for index, other := range c.nodes {
		c.links[index] = append(c.links[index], nil)
		if other.process != nil {
			other.process.connections = append(other.process.connections, nil)
		}
	}
	return added
}

// GetRandom returns the cluster's only source of randomness.
func (c *Cluster) GetRandom() *rand.Rand { return c.random }

// DrawDuration returns a uniform duration from 0 to limit.
func (c *Cluster) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

// GetNodes returns all nodes in the order of their IDs.
func (c *Cluster) GetNodes() []*Node { return c.nodes }

// GetNode returns the node with the given ID.
func (c *Cluster) GetNode(id ident.NodeID) *Node { return c.nodes[id-1] }

// GetLink returns the link that carries frames in one direction.
func (c *Cluster) GetLink(from, to ident.NodeID) *Link {
	link := &c.links[from-1][to-1]
	if *link == nil {
		*link = &Link{from: c.GetNode(from), to: c.GetNode(to), delay: c.GetNode(max(from, to)).getLinkDelay(from, to)}
	}
	return *link
}

// GetTime returns the true simulated time, which no node can read.
func (c *Cluster) GetTime() time.Duration { return c.now }

// NewSequence returns a number above all that it returned before. It orders events within one instant.
func (c *Cluster) NewSequence() uint64 {
	c.sequence++
	return c.sequence
}

// GetEventCount returns the number of executed events.
func (c *Cluster) GetEventCount() uint64 { return c.eventCount }

// GetHash returns a hash of the times of all events and of the content of all frames.
func (c *Cluster) GetHash() uint64 { return c.hash }

func (c *Cluster) updateHash(value uint64) {
	const prime = 0x100000001b3
	c.hash = (c.hash ^ value ^ c.hash>>32) * prime
}

// Tracef writes a line to Config.Trace.
func (c *Cluster) Tracef(format string, arguments ...any) {
	if c.config.Trace != nil {
		// A trace is a debugging aid; a write error must not change the execution.
		_, _ = fmt.Fprintf(c.config.Trace, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// Failf records the first failure. No event runs after it.
func (c *Cluster) Failf(format string, arguments ...any) {
	if c.failure == nil {
		c.failure = fmt.Errorf("at %s: %s", c.now, fmt.Sprintf(format, arguments...))
	}
}

// GetFailure returns the first failure: a call of Failf, a panic, or an error from an engine.
func (c *Cluster) GetFailure() error { return c.failure }

// Schedule runs action after delay, outside any task.
func (c *Cluster) Schedule(delay time.Duration, action func()) {
	heap.Push(&c.events, &event{time: c.now + delay, sequence: c.NewSequence(), action: action})
}

// RunFor executes the events of the next duration.
func (c *Cluster) RunFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}

// RunUntil executes events until isDone returns true, and evaluates it after each event. The result is
// false after timeout or a failure.
func (c *Cluster) RunUntil(timeout time.Duration, isDone func() bool) bool {
	defer func() {
		if value := recover(); value != nil {
			c.recordPanic(value)
		}
	}()
	deadline := c.now + timeout
	for c.failure == nil {
		if isDone() {
			return true
		}
		if len(c.events) == 0 || c.events[0].time > deadline {
			c.now = deadline
			break
		}
		c.executeEvent(heap.Pop(&c.events).(*event))
	}
	return false
}

// PollUntil is RunUntil for an expensive condition, which it evaluates once per interval.
func (c *Cluster) PollUntil(timeout, interval time.Duration, isDone func() bool) bool {
	next := c.now
	return c.RunUntil(timeout, func() bool {
		if c.now < next {
			return false
		}
		next = c.now + interval
		return isDone()
	})
}

func (c *Cluster) executeEvent(next *event) {
	c.now = next.time
	c.eventCount++
	if c.now-c.spinTime >= time.Millisecond {
		c.spinTime, c.spinEventCount = c.now, c.eventCount
	} else if limit := maxEventsPerMillisecond * max(len(c.nodes)/nodesPerEventLimit, 1); c.eventCount-c.spinEventCount > uint64(limit) {
		c.Failf("more than %d events ran within one millisecond", limit)
	}
	c.updateHash(uint64(c.now))
	next.action()
}

func (c *Cluster) recordPanic(value any) {
	c.Failf("panic: %v\n%s", value, debug.Stack())
}

// Close stops every node and lets the tasks end. It returns the first failure, and fails if a task is
// still blocked after timeout. After a failure the tasks are abandoned, because an engine that has
// panicked may still hold its mutex.
func (c *Cluster) Close(timeout time.Duration) error {
	c.Schedule(0, func() {
		for _, node := range c.nodes {
			node.Crash(false)
		}
	})
	c.RunFor(0)
	if !c.RunUntil(timeout, func() bool { return c.taskCount == 0 }) && c.failure == nil {
		return errors.New("a task is still blocked after every engine was closed")
	}
	return c.failure
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q *eventQueue) Push(element any) { *q = append(*q, element.(*event)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
