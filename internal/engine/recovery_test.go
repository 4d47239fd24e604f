package engine

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// The node joins between the step's reading of the state and its report.
func TestJoinDuringRecoveryStepNeedsNoRestart(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	c.disks[2] = memdisk.New()
	e, err := c.newEngine(3)
	if err != nil {
		t.Fatalf("setup: %v", err)
	}
	var report recovery.Report
	stepError := make(chan error)
	e.mutex.Lock()
	go func() {
		var err error
		report, err = RecoveryNode{Config: Config{Lifecycle: e.lifecycle}, Engine: e}.RunStep(recovery.Step{})
		stepError <- err
	}()
	for stacks := make([]byte, 1<<20); !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*Engine).buildReport")); {
		runtime.Gosched()
	}
	member := c.engines[0].lifecycle.GetState()
	err = e.joinGeneration(member.Instance)
	e.mutex.Unlock()
	if err != nil {
		t.Fatalf("setup: %v", err)
	}
	if err := <-stepError; err != nil || report.State.Generation != member.Generation {
		t.Errorf("RunStep = generation %s, error %v; expected generation %s", report.State.Generation, err, member.Generation)
	}
}

// The first command's timeout ends after the freeze, and before the replay of the log.
func TestRepeatedFreezeForgetsRecoveryStates(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	e, replayCount, freezeErr := c.engines[0], 0, context.DeadlineExceeded
	running, err := e.buildReport(e.lifecycle.GetState())
	if err != nil || !running.Groups[0].Replica.IsRecovered {
		t.Fatalf("setup: the replica is %+v, and the error is %v", running.Groups[0].Replica, err)
	}
	node := RecoveryNode{Engine: e, Cache: &recovery.ReportCache{},
		Config: Config{Topology: e.topology, Self: e.self, Settings: e.settings, Clock: &c.source, Lifecycle: e.lifecycle},
		Freeze: func() error { return errors.Join(e.lifecycle.Freeze(), freezeErr) },
		WithStorage: func(use func(storage.Log, storage.Store) error) error {
			replayCount++
			disk := c.disks[0].Clone()
			return use(disk.GetLog(), disk.GetStore())
		}}
	if _, err := node.RunStep(recovery.Step{Freezes: true}); !errors.Is(err, freezeErr) {
		t.Fatalf("setup: the error is %v", err)
	}
	e.Close()
	if node.Engine, err = c.newEngine(1); err != nil || !node.Engine.IsStandby() {
		t.Fatalf("setup: no standby has started, and the error is %v", err)
	}
	freezeErr = nil
	for _, step := range []recovery.Step{{}, {Freezes: true}, {Freezes: true}} {
		if report, err := node.RunStep(step); err != nil || !report.Groups[0].Replica.IsRecovered {
			t.Fatalf("step %+v has the error %v, or its replica is not recovered", step, err)
		}
	}
	if replayCount != 1 {
		t.Errorf("replayCount = %d, expected 1", replayCount)
	}
}
