package engine

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/protocol"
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
