package consensus

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// deferringStore keeps its background tasks until runTasks.
type deferringStore struct {
	storage.Store
	tasks []func()
}

func (s *deferringStore) RunInBackground(task func()) { s.tasks = append(s.tasks, task) }

func (s *deferringStore) runTasks() {
	for _, task := range s.tasks {
		task()
	}
	s.tasks = nil
}

type failingArchive struct{ err error }

func (a failingArchive) AddReplica(storage.SetAsideReplica, []storage.KeyRange, []storage.Write) error {
	return a.err
}

// newClusterWithCompactedLog returns a cluster whose node 3 has dropped entries from memory that its checkpoint lacks.
func newClusterWithCompactedLog(t *testing.T) *testCluster {
	c := newCluster(t, 1, 3, 2, Config{CheckpointInterval: time.Hour, RetainedBytes: 2 << 10})
	c.waitUntilSettled()
	c.commitProposals(1, 50)
	c.waitUntilSettled()
	c.runFor(time.Second)
	g := c.getNode(3).host.groupsByID[1]
	requireEqual(t, "the log starts after the checkpoint", g.log.Base.Index > g.manifest.last.Index, true)
	return c
}

// requireSetAside waits until node 3 has one set-aside replica, which must have the first expectedCount proposals of group 1.
func (c *testCluster) requireSetAside(expectedCount int) {
	c.t.Helper()
	disk := c.getNode(3).disk
	c.waitUntil("node 3 has a copy", func() bool { return len(disk.ListSetAside()) > 0 })
	c.runFor(5 * time.Second)
	requireEqual(c.t, "count of copies", len(disk.ListSetAside()), 1)
	store, machine := disk.ListSetAside()[0].Store, &testMachine{t: c.t, history: c.histories[0]}
	log, err := OpenSetAsideLog(store)
	requireEqual(c.t, "error of OpenSetAsideLog", err, nil)
	host, err := NewHost(Config{
		Self: 3, Groups: []GroupConfig{{ID: 1, Descriptor: *c.getDescriptor(3)}}, SetAside: memdisk.New(),
		Log: log, Store: storage.ReadOnlyStore{Store: store}, Random: rand.New(rand.NewPCG(1, 1)),
		OpenMachine:  func(ident.GroupID) (Machine, func() error) { return machine, nil },
		CloseMachine: func(ident.GroupID) {},
	})
	requireEqual(c.t, "error of NewHost", err, nil)
	requireEqual(c.t, "error of ApplyWholeLog", host.ApplyWholeLog(1, func() {}), nil)
	requireEqual(c.t, "proposals in the copy", machine.appliedCount, expectedCount)
	machine.verifyRecords()
}

func TestSetAsideOmitsCompactedEntries(t *testing.T) {
	c := newClusterWithCompactedLog(t)
	c.getNode(3).host.DiscardReplica(1)
	c.requireSetAside(50)
}

func TestSetAsideOmitsLog(t *testing.T) {
	c := newSettledCluster(t, Config{CheckpointInterval: time.Hour})
	c.getNode(3).host.DiscardReplica(1)
	c.requireSetAside(3)
}

// While the copy waits, the replica stays and takes no entry, and node 3 forms the quorum of group 2.
func TestReplicaTakesEntriesDuringCopy(t *testing.T) {
	c := newClusterWithCompactedLog(t)
	node := c.getNode(3)
	store := &deferringStore{Store: node.host.config.Store}
	node.host.config.Store = store
	node.host.DiscardReplica(1)
	c.waitUntil("the copy starts", func() bool { return len(store.tasks) > 0 })
	c.commitProposals(1, 1)
	c.blockLink(1, 2)
	c.proposeEntry(c.getNode(2), 1)
	c.waitUntil("group 2 commits", func() bool { return node.machines[1].appliedCount == 1 })
	c.runFor(time.Second)
	requireEqual(t, "role of the replica", c.getStatus(3).Role, RoleRemoved)
	requireEqual(t, "proposals in the replica", c.getMachine(3).appliedCount, 50)
	c.healLinks()
	store.runTasks()
	c.requireSetAside(50)
	c.waitUntil("the new replica is current", func() bool { return c.getMachine(3).appliedCount == 51 })
}

// Node 3 restarts after each number of steps, once its store has the descriptor of a plan that omits its replica.
func TestRestartForgetsSetAside(t *testing.T) {
	for stepCount := range 10 {
		c := newClusterWithCompactedLog(t)
		c.restartWithPlan(1, 3)
		node := c.getNode(3)
		node.disk.CompleteStore()
		for range stepCount {
			c.runStep()
		}
		if len(node.disk.ListSetAside()) == 0 {
			c.restartNode(3, nil)
		}
		c.requireSetAside(50)
	}
}

func TestFailedCopyDeletesReplica(t *testing.T) {
	c := newClusterWithCompactedLog(t)
	node := c.getNode(3)
	node.expectedErr = errors.New("the disk has failed")
	node.host.config.SetAside = failingArchive{node.expectedErr}
	node.host.DiscardReplica(1)
	c.waitUntil("node 3 stops", func() bool { return node.host == nil })
	c.startNode(3)
	c.requireSetAside(50)
}

func TestInterruptedCopyCountsAsComplete(t *testing.T) {
	c := newClusterWithCompactedLog(t)
	node := c.getNode(3)
	node.host.groupsByID[1].isCheckpointRequested = true
	c.runFor(time.Second)
	node.disk.FailNextIterator(GetKeyRange(1), storage.ErrInterrupted)
	node.host.DiscardReplica(1)
	c.requireSetAside(50)
}
