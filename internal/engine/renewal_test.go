package engine

import (
	"math"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestRenewalWaitsBehindNewWork(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	e, handle := c.engines[0], c.executeRequest(protocol.Request{Kind: protocol.RequestBegin}).Handle
	c.runSteps(int(time.Second / maxAdvanceInterval))
	for range 100 {
		e.Submit(&protocol.Request{Kind: protocol.RequestBegin}, func(protocol.Response) {})
	}
	e.Submit(&protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}, func(protocol.Response) {})
	e.Distribute()
	e.GetExecutors()[coordinatorIndex].Receive(1)
	// A renewal's answer waits for an entry, and a Begin writes none.
	if !e.GetExecutors()[coordinatorIndex].coordinators[0].GetLeader().GetBatcher().HasRecords() {
		t.Error("the first step has not handled the renewal")
	}
}

// countStartsWhileStarved gives the coordinator's executor one step in each stepInterval, and a new request before each.
func (c *lockstepCluster) countStartsWhileStarved(stepCount int, stepInterval time.Duration) (startCount int) {
	e := c.engines[0]
	executor := e.GetExecutors()[coordinatorIndex]
	for range stepCount {
		e.Submit(&protocol.Request{Kind: protocol.RequestBegin}, func(response protocol.Response) {
			if response.Err == nil {
				startCount++
			}
		})
		c.source.Elapsed += stepInterval
		e.Distribute()
		executor.Receive(math.MaxInt)
		executor.Advance()
	}
	return startCount
}

const starvedStepInterval, starvedStepCount = 40 * time.Millisecond, 4

func TestLateRenewalAdmitsNewWork(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	handles := make([]protocol.Handle, 1<<15)
	handles[0] = c.executeRequest(protocol.Request{Kind: protocol.RequestBegin}).Handle
	for index := range handles {
		handles[index] = handles[0]
	}
	c.engines[0].Submit(&protocol.Request{Kind: protocol.RequestRenew, Handles: handles}, func(protocol.Response) {})
	if count := c.countStartsWhileStarved(starvedStepCount, starvedStepInterval); count != starvedStepCount {
		t.Errorf("%d transactions started beside a timely renewal, expected %d", count, starvedStepCount)
	}
	c.countStartsWhileStarved(2*starvedStepCount, starvedStepInterval)
	if count := c.countStartsWhileStarved(starvedStepCount, starvedStepInterval); count != 0 {
		t.Errorf("%d transactions started while a renewal was late", count)
	}
}

type idleTimerHandler struct{}

func (idleTimerHandler) HandleTimer() {}

func TestLateTimersAdmitNewWork(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	env, timers := &c.engines[0].GetExecutors()[coordinatorIndex].env, make([]timer.Timer, 32*timerBudget)
	for index := range timers {
		env.Timers.Set(&timers[index], env.Clock.GetNow(), idleTimerHandler{})
	}
	c.countStartsWhileStarved(3*starvedStepCount, starvedStepInterval)
	if count := c.countStartsWhileStarved(starvedStepCount, starvedStepInterval); count != 0 {
		t.Errorf("%d transactions started while the timers were late", count)
	}
}

func TestRouteQueriesCountAsCalls(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	e := c.engines[0]
	executor := e.portsByKind[kindShard][0].executor
	initialCount, _ := executor.GetMessageCounts()
	executor.env.Links.Send(e.self, &protocol.RouteQuery{Group: e.topology.Sites[0].Shards[0]})
	c.runSteps(int(time.Second / maxAdvanceInterval))
	if messageCount, _ := executor.GetMessageCounts(); messageCount == initialCount {
		t.Fatal("the shards' executor has not handled the query")
	}
	if rate := e.GetStatus().Health.ShardCallRate; rate != 0 {
		t.Errorf("ShardCallRate = %g without a call, expected 0", rate)
	}
}
