package testbed

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// pauses has the state of the paused nodes, by index.
type pauses struct {
	mutex sync.Mutex
	// counts has the calls of PauseProcess that ResumeProcess has not undone.
	counts map[int]int
	// silentNodes has the nodes between SilenceNodes and ResumeNodes.
	silentNodes sync.Map
}

func (p *pauses) isNodeSilent(index int) bool {
	_, isSilent := p.silentNodes.Load(index)
	return isSilent
}

// PauseProcess sends SIGSTOP to a node of a local cluster, unless its process has ended. Calls nest.
func (t *Testbed) PauseProcess(index int) error { return t.changePauseCount(index, 1) }

// ResumeProcess undoes one PauseProcess.
func (t *Testbed) ResumeProcess(index int) error { return t.changePauseCount(index, -1) }

func (t *Testbed) changePauseCount(index, change int) error {
	t.pauses.mutex.Lock()
	defer t.pauses.mutex.Unlock()
	if t.pauses.counts == nil {
		t.pauses.counts = map[int]int{}
	}
	t.pauses.counts[index] += change
	signal := syscall.SIGSTOP
	if t.pauses.counts[index] == 0 {
		signal = syscall.SIGCONT
	}
	if err := t.local.Signal(t.findProcess(index), signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// SilenceNodes pauses nodes of any cluster, whose connections stay open, and omits them from all readings. ResumeNodes
// must follow. The nodes of an attached cluster continue by themselves after duration.
func (t *Testbed) SilenceNodes(ctx context.Context, indexes []int, duration time.Duration) error {
	// responseTime lets a node answer the request before it stops.
	const responseTime = 20 * time.Millisecond
	return runOnNodes(indexes, func(index int) error {
		t.pauses.silentNodes.Store(index, true)
		if t.IsLocal() {
			return t.PauseProcess(index)
		}
		return t.InjectResourceFault(ctx, index, &adminv1.InjectResourceFaultRequest{
			Pauses: &adminv1.PauseSchedule{RunTime: durationpb.New(responseTime), PauseTime: durationpb.New(duration), Count: 1}})
	})
}

// ResumeNodes ends SilenceNodes.
func (t *Testbed) ResumeNodes(indexes []int) error {
	return runOnNodes(indexes, func(index int) error {
		t.pauses.silentNodes.Delete(index)
		if !t.IsLocal() {
			return nil
		}
		return t.ResumeProcess(index)
	})
}
