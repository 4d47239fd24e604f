package consensus

import (
	"bytes"
	"errors"
	"iter"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

func TestCommitTakesOneRoundTripAndOneSync(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.runFor(time.Second)
	// With one follower down the leader's own write is needed, and must overlap the round trip.
	c.crashNode(3)
	c.proposeEntry(c.getNode(1), 0)
	c.advanceNode(c.getNode(1), 0)
	latency := c.waitUntil("the leader applies", func() bool { return c.getMachine(1).appliedCount == 4 })
	requireEqual(t, "simulated commit latency", latency, 3*stepDuration)
}

func TestLoadedGroupSendsOnlyAppendsAndAcknowledgements(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.proposalRate = 1
	c.runFor(time.Second)
	var packetCount, urgentCount int
	c.filter = func(p *packet) bool {
		packetCount++
		if p.isUrgent {
			urgentCount++
		}
		return true
	}
	const entryCount = 200
	c.runFor(entryCount * stepDuration)
	requireEqual(t, "packets", packetCount, 4*entryCount)
	requireEqual(t, "urgent packets", urgentCount, 2*entryCount)
}

func TestCommitIndexAloneIsNotSynced(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.commitProposals(1, 1)
	for _, node := range c.nodes {
		node.isLogStalled = true
	}
	c.waitUntilSettled()
	for _, node := range c.nodes {
		requireEqual(t, "HasPendingLog", node.disk.HasPendingLog(), false)
	}
}

func TestLostLastAppendIsRepeated(t *testing.T) {
	c := newSettledCluster(t, Config{})
	appends := c.capturePackets(func(p packet) bool { return len(p.decodeRaft().GetEntries()) > 0 })
	c.proposeEntry(c.getNode(1), 0)
	c.runStep()
	requireEqual(t, "lost appends", len(*appends), 2)
	c.filter = nil
	requireAtMost(t, "repair", c.waitUntilSettled(), 200*time.Millisecond)
}

func TestBufferedHeartbeatResponsesCauseOneAppend(t *testing.T) {
	c := newSettledCluster(t, Config{})
	var responses []packet
	c.filter = func(p *packet) bool {
		if p.from == 2 && p.hasType(raftpb.MsgHeartbeatResp) {
			responses = append(responses, *p)
		}
		return p.from != 2 && (p.to != 2 || !p.hasType(raftpb.MsgApp))
	}
	c.commitProposals(1, 10)
	c.getNode(1).host.ReportUnreachable(2)
	c.waitUntil("100 responses are buffered", func() bool { return len(responses) == 100 })

	appends := c.capturePackets(func(p packet) bool { return p.to == 2 && p.hasType(raftpb.MsgApp) })
	c.deliverPackets(responses...)
	c.advanceNode(c.getNode(1), 0)
	requireEqual(t, "appends", len(*appends), 1)
	c.filter = nil
	c.waitUntilSettled()
}

func TestEntryOf32MiBIsReplicatedAndReplayed(t *testing.T) {
	c := newSettledCluster(t, Config{CheckpointBytes: 1 << 30})
	c.proposeData(c.getNode(1), 0, bytes.Repeat([]byte{1}, 32<<20))
	c.commitProposals(1, 1)
	c.restartNode(2, nil)
	c.waitUntilSettled()
	requireEqual(t, "applied proposals", c.getMachine(2).appliedCount, 5)
}

func TestFailuresStopTheHost(t *testing.T) {
	injected := errors.New("injected failure")
	for name, inject := range map[string]func(*testNode){
		"log":   func(node *testNode) { node.disk.FailLog(injected) },
		"store": func(node *testNode) { node.disk.FailStore(injected) },
		"apply": func(node *testNode) { node.machines[0].applyError = injected },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 1, 1, Config{})
			c.waitUntilSettled()
			node := c.getNode(1)
			c.proposeEntry(node, 0)
			c.advanceNode(node, 0)
			node.disk.CompleteLog()
			inject(node)
			for range 2 {
				requireEqual(t, "Advance returns the failure", errors.Is(node.host.Advance(0), injected), true)
			}
		})
	}
}

func TestNewHostRejectsBadInput(t *testing.T) {
	writeRecord := func(record ...byte) func(*Config) {
		return func(config *Config) {
			disk := memdisk.New()
			requireEqual(t, "Replay error", disk.GetLog().Replay(nil), nil)
			disk.GetLog().Append(record)
			disk.GetLog().Sync()
			disk.CompleteLog()
			config.Log = disk.Clone().GetLog()
		}
	}
	for expected, modify := range map[string]func(*Config){
		"below ElectionTimeout=1ms":          func(config *Config) { config.ElectionTimeout = time.Millisecond },
		"RetainedBytes=-1":                   func(config *Config) { config.RetainedBytes = -1 },
		"group 1 is configured twice":        func(config *Config) { config.Groups = append(config.Groups, config.Groups...) },
		"lists nodes [0 3]":                  func(config *Config) { config.Groups[0].Descriptor.Voters = []ident.NodeID{0, 3} },
		"lists nodes [1 1]":                  func(config *Config) { config.Groups[0].Descriptor.Learners = []ident.NodeID{1} },
		"record 1 has format version 9":      writeRecord(9),
		"record 1: malformed":                writeRecord(recordVersion, 1),
		"read manifest: format version is 9": func(config *Config) { config.Store = newStoreWithManifest(9) },
	} {
		disk := memdisk.New()
		config := Config{
			Self: 1, Log: disk.GetLog(), Store: disk.GetStore(), Random: rand.New(rand.NewPCG(1, 1)),
			Groups:      []GroupConfig{{ID: 1, Descriptor: topology.NewDescriptor(1)}},
			OpenMachine: func(ident.GroupID) (Machine, func() error) { return &testMachine{t: t, history: &history{}}, nil },
		}
		modify(&config)
		if _, err := NewHost(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("NewHost error = %v, expected it to contain %q", err, expected)
		}
	}
}

func newStoreWithManifest(value ...byte) storage.Store {
	disk := memdisk.New()
	disk.GetStore().Commit(storage.Batch{Writes: []storage.Write{{Key: getManifestKey(1), Value: value}}})
	disk.CompleteStore()
	return disk.GetStore()
}

func TestRecordsIteratorHonorsBounds(t *testing.T) {
	c := newCluster(t, 1, 1, 2, smallLimits)
	c.proposalRate = 1
	c.runFor(2 * time.Second)
	records := c.getMachine(1).records
	var expected, actual string
	for _, key := range "cdefgh" {
		value, err := records.Get([]byte{byte(key)})
		requireEqual(t, "Get error", err, nil)
		if value != nil {
			expected += string(key)
		}
	}
	iterator, err := records.NewIterator(storage.KeyRange{Lower: []byte("c"), Upper: []byte("i")})
	requireEqual(t, "NewIterator error", err, nil)
	for key, _, ok := iterator.Next(); ok; key, _, ok = iterator.Next() {
		actual += string(key)
	}
	requireEqual(t, "Close error", iterator.Close(), nil)
	requireEqual(t, "range has records", expected != "", true)
	requireEqual(t, "keys", actual, expected)
}

// uncheckedMachine accepts any entry or snapshot.
type uncheckedMachine struct{}

func (*uncheckedMachine) Restore([]byte, Records) error                        { return nil }
func (*uncheckedMachine) BecomeLeader(uint64)                                  {}
func (*uncheckedMachine) StepDown()                                            {}
func (*uncheckedMachine) PrepareHandover() bool                                { return true }
func (*uncheckedMachine) CancelHandover()                                      {}
func (*uncheckedMachine) BeginCheckpoint() ([][]byte, iter.Seq[storage.Write]) { return nil, nil }
func (*uncheckedMachine) EndCheckpoint()                                       {}
func (*uncheckedMachine) Apply(uint64, []byte) error                           { return nil }

func (c *testCluster) installUncheckedMachines() {
	for _, node := range c.nodes {
		for _, g := range node.host.groups {
			g.machine = &uncheckedMachine{}
		}
	}
}

func TestTruncatedPayloadsAreIgnored(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.filter = func(p *packet) bool {
		for length := range len(p.payload) {
			c.packets = append(c.packets, packet{from: p.from, to: p.to, payload: p.payload[:length]})
		}
		return true
	}
	c.restartNode(1, memdisk.New())
	c.waitUntilSettled()
	c.commitProposals(1, 3)
	requireEqual(t, "committed proposals", len(c.histories[0].proposals), 6)
}

// A changed payload may be a well-formed false statement, so only the absence of panics and errors is required.
func TestCorruptedPayloadsDoNotStopTheHost(t *testing.T) {
	for seed := range getSeedCount() {
		c := newCluster(t, seed, 3, 1, smallLimits)
		c.installUncheckedMachines()
		c.filter = func(p *packet) bool {
			if c.now > time.Second && c.random.IntN(20) == 0 {
				p.payload[c.random.IntN(len(p.payload))] = byte(c.random.IntN(256) >> c.random.IntN(8))
			}
			return c.now%(2*time.Second) < time.Second || p.to != 3
		}
		for range 1000 {
			for _, node := range c.nodes {
				node.host.Propose(1, []byte{1})
			}
			c.runStep()
		}
		requireEqual(t, "node 1 has applied entries", c.getStatus(1).AppliedIndex > 0, true)
	}
}
