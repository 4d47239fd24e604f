package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

const (
	stepDuration = 5 * time.Millisecond
	// waitTimeout is simulated time.
	waitTimeout = 60 * time.Second
)

type packet struct {
	from, to  ident.NodeID
	payload   []byte
	isUrgent  bool
	deliverAt time.Duration
}

func (p packet) getKind() messageKind { return messageKind(p.payload[1]) }

// getGroup requires a message of a group.
func (p packet) getGroup() ident.GroupID {
	r := &wire.Reader{Data: p.payload[2:]}
	r.GetFixed()
	return ident.GroupID(r.GetUint32())
}

// decodeRaft returns nil unless p is a Raft message.
func (p packet) decodeRaft() *raftpb.Message {
	if p.getKind() != kindRaft {
		return nil
	}
	r := &wire.Reader{Data: p.payload[2:]}
	r.GetFixed()
	r.GetUint32()
	r.GetUint()
	message, _ := decodeRaftMessage(r, uint64(p.from), uint64(p.to))
	return message
}

func (p packet) hasType(messageType raftpb.MessageType) bool {
	message := p.decodeRaft()
	return message != nil && message.GetType() == messageType
}

type testNode struct {
	plan map[ident.GroupID]PlannedGroup
	id   ident.NodeID
	disk *memdisk.Disk
	// host is nil while the node is down.
	host *Host
	// machines is indexed by group ID minus 1.
	machines                     []*testMachine
	isLogStalled, isStoreStalled bool
	isOlderThanGroups            bool
	// expectedErr is nil, or an error of Advance that only stops the node.
	expectedErr error
}

// bootstrapDisk gives the disk a token, which makes it and its copies creators of every group.
func (n *testNode) bootstrapDisk() { n.disk.OpenLifecycle(func() uint64 { return 1 }) }

func (n *testNode) getCreation(ident.GroupID) Creation {
	switch {
	case n.isOlderThanGroups:
		return CreatedInProcess
	case n.disk.GetState().Token != 0:
		return CreatedInDirectory
	default:
		return CreatedElsewhere
	}
}

// testCluster starts every group on the first voterCount nodes. Group n prefers node n, then the following nodes.
type testCluster struct {
	t          testing.TB
	random     *rand.Rand
	config     Config
	now        time.Duration
	nodes      []*testNode
	histories  []*history
	voterCount int
	packets    []packet
	// filter may change a packet when it is sent, or drop it by returning false.
	filter func(*packet) bool
	// blockedLinks drops packets on delivery.
	blockedLinks map[[2]ident.NodeID]bool
	// proposalRate is the probability that a leader proposes in a step.
	proposalRate  float64
	proposalBytes int
	proposalCount uint32
	// traceHash covers every packet sent.
	traceHash uint32
}

// smallLimits makes checkpoints, truncation and snapshots of many chunks frequent.
var smallLimits = Config{CheckpointInterval: time.Second, CheckpointBytes: 8 << 10, RetainedBytes: 2 << 10, SnapshotChunkBytes: 128}

func newCluster(t testing.TB, seed uint64, nodeCount, groupCount int, config Config) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), config: config, blockedLinks: map[[2]ident.NodeID]bool{},
		proposalBytes: 64, voterCount: nodeCount}
	for range groupCount {
		c.histories = append(c.histories, &history{leaders: map[uint64]*testMachine{}})
	}
	for index := range nodeCount {
		c.nodes = append(c.nodes, &testNode{id: ident.NodeID(index + 1), disk: memdisk.New()})
	}
	for _, node := range c.nodes {
		node.bootstrapDisk()
		c.startNode(node.id)
	}
	return c
}

// newSettledCluster returns three nodes with one group, which node 1 leads.
func newSettledCluster(t testing.TB, config Config) *testCluster {
	c := newCluster(t, 1, 3, 1, config)
	c.waitUntilSettled()
	c.commitProposals(1, 3)
	c.waitUntilSettled()
	return c
}

func (c *testCluster) getNode(id ident.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) getMachine(id ident.NodeID) *testMachine { return c.getNode(id).machines[0] }

func (c *testCluster) getStatus(id ident.NodeID) GroupStatus {
	return c.getNode(id).host.GetStatus()[0]
}

func (c *testCluster) startNode(id ident.NodeID) {
	node, config := c.getNode(id), c.config
	config.Self, config.Log, config.Store = id, node.disk.GetLog(), node.disk.GetStore()
	config.SetAside, config.Plan, config.GetCreation = node.disk, node.plan, node.getCreation
	config.Random = rand.New(rand.NewPCG(c.random.Uint64(), 0))
	config.Send = func(to ident.NodeID, payload []byte, isUrgent bool) {
		c.traceHash = crc32.Update(c.traceHash+uint32(c.now), crc32.IEEETable, payload)
		p := packet{from: id, to: to, payload: bytes.Clone(payload), isUrgent: isUrgent, deliverAt: c.now + stepDuration}
		if c.filter == nil || c.filter(&p) {
			c.packets = append(c.packets, p)
		}
	}
	node.machines = make([]*testMachine, len(c.histories))
	config.CloseMachine = func(group ident.GroupID) {
		node.machines[group-1] = &testMachine{t: c.t, history: c.histories[group-1]}
	}
	config.OpenMachine = func(group ident.GroupID) (Machine, func() error) { return node.machines[group-1], nil }
	for index := range c.histories {
		var voters []ident.NodeID
		for rank := range c.voterCount {
			voters = append(voters, c.nodes[(index+rank)%c.voterCount].id)
		}
		group := GroupConfig{ID: ident.GroupID(index + 1), Descriptor: topology.NewDescriptor(voters...)}
		config.Groups = append(config.Groups, group)
		config.CloseMachine(group.ID)
	}
	var err error
	if node.host, err = NewHost(config); err != nil {
		c.t.Fatalf("NewHost on node %d: %v", id, err)
	}
}

func (c *testCluster) crashNode(id ident.NodeID) {
	node := c.getNode(id)
	if node.host == nil {
		return
	}
	node.host.Close()
	if count := node.disk.GetStore().GetIteratorCount(); count != 0 {
		c.t.Fatalf("node %d has %d open iterators after Close", id, count)
	}
	node.host = nil
	node.disk.Crash(c.random)
}

// restartNode crashes a node and starts it on disk, or on its own disk if that is nil.
func (c *testCluster) restartNode(id ident.NodeID, disk *memdisk.Disk) {
	c.crashNode(id)
	if disk != nil {
		c.getNode(id).disk = disk
	}
	c.startNode(id)
}

func (c *testCluster) blockLink(first, second ident.NodeID) {
	c.blockedLinks[[2]ident.NodeID{first, second}], c.blockedLinks[[2]ident.NodeID{second, first}] = true, true
}

func (c *testCluster) isolateNode(id ident.NodeID) {
	for _, node := range c.nodes {
		c.blockLink(id, node.id)
	}
}

func (c *testCluster) healLinks() { clear(c.blockedLinks) }

// capturePackets diverts the packets that match, until the filter is replaced.
func (c *testCluster) capturePackets(matches func(packet) bool) *[]packet {
	var captured []packet
	c.filter = func(p *packet) bool {
		if matches(*p) {
			captured = append(captured, *p)
			return false
		}
		return true
	}
	return &captured
}

// deliverPackets bypasses blocked links.
func (c *testCluster) deliverPackets(packets ...packet) {
	for _, p := range packets {
		if host := c.getNode(p.to).host; host != nil {
			host.Step(p.from, p.payload)
		}
	}
}

func (c *testCluster) proposeEntry(node *testNode, groupIndex int) {
	c.proposalCount++
	data := make([]byte, 4+c.random.IntN(c.proposalBytes))
	binary.BigEndian.PutUint32(data, c.proposalCount)
	c.proposeData(node, groupIndex, data)
}

func (c *testCluster) proposeData(node *testNode, groupIndex int, data []byte) {
	machine := node.machines[groupIndex]
	machine.requireCondition(machine.leaderTerm != 0, "the test proposes without a leadership")
	machine.pendingProposals = append(machine.pendingProposals, data)
	// The engine reuses its buffer, and relies on the copy that the Raft library makes.
	buffer := slices.Clone(data)
	node.host.Propose(ident.GroupID(groupIndex+1), buffer)
	clear(buffer)
}

func (c *testCluster) advanceNode(node *testNode, elapsed time.Duration) {
	if err := node.host.Advance(elapsed); err != nil {
		if !errors.Is(err, node.expectedErr) {
			c.t.Fatalf("Advance on node %d at %v: %v", node.id, c.now, err)
		}
		c.crashNode(node.id)
	}
}

// runStep takes stepDuration, which is also the latency of a packet and of a disk write.
func (c *testCluster) runStep() {
	c.now += stepDuration
	packets := c.packets
	c.packets = nil
	for _, p := range packets {
		if p.deliverAt > c.now {
			c.packets = append(c.packets, p)
		} else if !c.blockedLinks[[2]ident.NodeID{p.from, p.to}] {
			c.deliverPackets(p)
		}
	}
	for _, node := range c.nodes {
		if node.host == nil {
			continue
		}
		if !node.isLogStalled {
			node.disk.CompleteLog()
		}
		if !node.isStoreStalled {
			node.disk.CompleteBatch()
			node.disk.PublishBatch()
		}
		for index, machine := range node.machines {
			if machine.leaderTerm != 0 && !machine.isPreparing && c.random.Float64() < c.proposalRate {
				c.proposeEntry(node, index)
			}
		}
		c.advanceNode(node, stepDuration)
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.runStep()
	}
}

// waitUntil returns the simulated time that passed.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for ; !condition(); c.runStep() {
		if c.now-start > waitTimeout {
			for _, node := range c.nodes {
				if node.host != nil {
					c.t.Logf("node %d: %+v", node.id, node.host.GetStatus())
				}
			}
			c.t.Fatalf("timeout after %v, expected: %s", waitTimeout, description)
		}
	}
	return c.now - start
}

// waitUntilSettled waits until every replica is recovered and current, under its preferred leader.
func (c *testCluster) waitUntilSettled() time.Duration {
	c.t.Helper()
	return c.waitUntil("all groups are settled", func() bool {
		for _, node := range c.nodes {
			for index, status := range node.host.GetStatus() {
				preferred := c.nodes[index%len(c.nodes)]
				leader := preferred.machines[index]
				if !status.IsRecovered || status.Leader != preferred.id || leader.leaderTerm != status.Term ||
					len(leader.pendingProposals) > 0 || node.machines[index].appliedCount != len(c.histories[index].proposals) {
					return false
				}
			}
		}
		return true
	})
}

// waitForLeader waits until one of candidates leads group 1, and returns it.
func (c *testCluster) waitForLeader(candidates ...ident.NodeID) ident.NodeID {
	c.t.Helper()
	index := -1
	c.waitUntil("a leader is elected", func() bool {
		index = slices.IndexFunc(candidates, func(id ident.NodeID) bool { return c.getMachine(id).leaderTerm != 0 })
		return index >= 0
	})
	return candidates[index]
}

func (c *testCluster) commitProposals(leader ident.NodeID, count int) {
	c.t.Helper()
	machine := c.getMachine(leader)
	expectedCount := machine.appliedCount + len(machine.pendingProposals) + count
	for range count {
		c.proposeEntry(c.getNode(leader), 0)
	}
	c.waitUntil("the leader applies its proposals", func() bool { return machine.appliedCount >= expectedCount })
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}
