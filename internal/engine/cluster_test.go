package engine

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// lockstepCluster advances three engines together. It registers no procedure, so no task parks.
type lockstepCluster struct {
	activity.Scheduler
	test    *testing.T
	source  environmenttest.Source
	engines []*Engine
	disks   []*memdisk.Disk
	frames  []environmenttest.Frame
	tasks   []activity.Task

	settings   protocol.Settings
	startCount byte
	// isolatedNode, unless 0, exchanges no frames.
	isolatedNode    ident.NodeID
	isErrorExpected bool
}

func (c *lockstepCluster) Spawn(task activity.Task) { c.tasks = append(c.tasks, task) }

func (c *lockstepCluster) SpawnNext(task activity.Task) { c.Spawn(task) }

func (*lockstepCluster) HasRunnableTasks() bool { return false }

func startLockstepCluster(t *testing.T, settings protocol.Settings) *lockstepCluster {
	c := &lockstepCluster{test: t, settings: settings, disks: []*memdisk.Disk{memdisk.New(), memdisk.New(), memdisk.New()}}
	for _, disk := range c.disks {
		environmenttest.BootstrapDisk(t, disk, environmenttest.NewTopology(t))
	}
	c.startEngines()
	return c
}

func (c *lockstepCluster) newEngine(node ident.NodeID) (*Engine, error) {
	c.startCount++
	disk := c.disks[node-1]
	return New(Config{Topology: environmenttest.NewTopology(c.test), Self: node, Settings: c.settings, Clock: &c.source, Log: disk.GetLog(), Store: disk.GetStore(),
		Lifecycle: disk.OpenLifecycle(rand.Uint64),
		Wake:      func() {}, Schedulers: []activity.Scheduler{c, c}, Seed: [32]byte{c.startCount}, Send: func(peer ident.NodeID, frame []byte) {
			c.frames = append(c.frames, environmenttest.Frame{From: node, To: peer, Data: bytes.Clone(frame)})
		}})
}

func (c *lockstepCluster) startEngines() {
	for index := range c.disks {
		e, err := c.newEngine(ident.NodeID(index + 1))
		if err != nil {
			c.test.Fatalf("setup: %v", err)
		}
		c.engines = append(c.engines, e)
	}
	c.waitUntilSettled()
}

// crashEngines keeps only the durable content of the disks.
func (c *lockstepCluster) crashEngines() {
	for index, e := range c.engines {
		c.disks[index] = c.disks[index].Clone()
		e.Close()
	}
	c.engines = nil
}

func (c *lockstepCluster) runUntil(description string, isDone func() bool) {
	for deadline := c.source.Elapsed + time.Minute; !isDone(); c.runSteps(1) {
		if c.source.Elapsed > deadline {
			c.test.Fatalf("setup: no %s after one minute", description)
		}
	}
}

func (c *lockstepCluster) waitUntilSettled() {
	c.runUntil("settled cluster", func() bool {
		return !slices.ContainsFunc(c.engines, func(e *Engine) bool { return !e.GetStatus().IsSettled })
	})
}

func (c *lockstepCluster) runSteps(stepCount int) {
	for range stepCount {
		c.source.Elapsed += maxAdvanceInterval
		for index, e := range c.engines {
			e.Distribute()
			for _, executor := range e.GetExecutors() {
				executor.Receive(math.MaxInt)
				executor.Advance()
			}
			if _, err := e.Flush(); err != nil && !c.isErrorExpected {
				c.test.Fatalf("node %d stopped: %v", index+1, err)
			}
			c.disks[index].CompleteLog()
			c.disks[index].CompleteStore()
		}
		frames, tasks := c.frames, c.tasks
		c.frames, c.tasks = nil, nil
		for _, frame := range frames {
			if frame.From != c.isolatedNode && frame.To != c.isolatedNode {
				c.engines[frame.To-1].HandleFrame(frame.From, frame.Data)
			}
		}
		for _, task := range tasks {
			task.Run()
		}
	}
}
