package engine

import (
	"math"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The indexes of the first executor of each kind.
const shardIndex, coordinatorIndex = 0, 1

// These are the hazard tests (docs/internals/hazards.md) that must stop between the steps of one iteration.

// clockLead exceeds what a few steps add to a clock, and is within a lease.
const clockLead = 100 * time.Millisecond

// executeRequest returns in the step in which the first node responds.
func (c *lockstepCluster) executeRequest(request protocol.Request) protocol.Response {
	var response *protocol.Response
	c.engines[0].Submit(&request, func(result protocol.Response) { response = &result })
	c.runUntil("response", func() bool { return response != nil })
	return *response
}

func (c *lockstepCluster) getOutcome(handle protocol.Handle) protocol.Outcome {
	return c.executeRequest(protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle}).Outcome
}

// startCheckpointingCluster returns a cluster whose replicas checkpoint in the step in which they apply an entry.
func startCheckpointingCluster(t *testing.T) *lockstepCluster {
	settings := protocol.NewSettings()
	settings.CheckpointInterval = time.Millisecond
	c := startLockstepCluster(t, settings)
	c.runSteps(10)
	return c
}

func TestExecutorInputBeforeClock(t *testing.T) {
	e := startLockstepCluster(t, protocol.NewSettings()).engines[0]
	var operation wire.Writer
	protocol.PutOperation(&operation, &protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "x"}})
	id, quiesce := ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 100, Sequence: 1}, e.clock.GetNow().Add(clockLead)
	call := &protocol.Call{Activity: protocol.ActivityID{Transaction: id, Path: "\x00"}, Shard: environmenttest.Shard, Flags: protocol.CallOperation,
		Quiesce: quiesce, Release: quiesce.Add(time.Second), Arguments: operation.Data}
	unexpired := *call
	unexpired.Activity.Path, unexpired.Quiesce = "\x01", call.Release
	e.clock.Merge(quiesce)
	e.distributeMessages(e.self, link.PeerState{Incarnation: e.incarnation}, encodeMessages(call, &unexpired))
	e.Distribute()
	e.GetExecutors()[shardIndex].Receive(math.MaxInt)
	if locks := e.DescribeTransaction(id, 10).Locks; len(locks) != 1 || locks[0].Owner != unexpired.Activity.Path {
		t.Errorf("the transaction has %d locks, expected only that of its unexpired call", len(locks))
	}
}

func TestExecutorOutputWithoutClock(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	sender, receiver := c.engines[0].GetExecutors()[coordinatorIndex], c.engines[1].GetExecutors()[shardIndex]
	// A tick or an applied entry raises only the executor's clock.
	reading := sender.clock.GetNow().Add(clockLead)
	sender.clock.Merge(reading)
	sender.env.Links.Send(2, &protocol.RouteQuery{Group: environmenttest.Shard})
	if c.runSteps(2); receiver.clock.GetNow() < reading {
		t.Errorf("the receiver's clock reads %d after a message that was sent at %d", receiver.clock.GetNow(), reading)
	}
}

func TestStaleProposalAfterReelection(t *testing.T) {
	c := startLockstepCluster(t, protocol.NewSettings())
	e, handle := c.engines[0], c.executeRequest(protocol.Request{Kind: protocol.RequestBegin}).Handle
	executor := e.GetExecutors()[coordinatorIndex]
	e.Submit(&protocol.Request{Kind: protocol.RequestCommit, Handle: handle}, func(protocol.Response) {})
	e.Distribute()
	executor.Receive(math.MaxInt)
	executor.Advance()
	var delayed []proposal
	moveElements(&delayed, &executor.mailbox.proposals)

	m := executor.machines[environmenttest.Coordinator]
	c.isolatedNode = e.self
	c.runSteps(300)
	c.isolatedNode = 0
	c.waitUntilSettled()
	if outcome := c.getOutcome(handle); len(delayed) == 0 || !m.isLeading || outcome != protocol.OutcomeAborted {
		t.Fatalf("setup: %d delayed proposals, isLeading=%t and outcome %d", len(delayed), m.isLeading, outcome)
	}
	moveElements(&executor.mailbox.proposals, &delayed)
	c.runSteps(20)
	if outcome := c.getOutcome(handle); outcome != protocol.OutcomeAborted {
		t.Errorf("an aborted transaction has outcome %d", outcome)
	}
}

func TestCheckpointSkipsQueuedEntries(t *testing.T) {
	// The decision must commit in a step that starts a checkpoint.
	for stepCount := range 20 {
		checkCommitSurvivesCheckpoint(t, stepCount)
	}
}

func checkCommitSurvivesCheckpoint(t *testing.T, idleStepCount int) {
	c := startCheckpointingCluster(t)
	c.runSteps(idleStepCount)
	handle := c.executeRequest(protocol.Request{Kind: protocol.RequestBegin}).Handle
	if response := c.executeRequest(protocol.Request{Kind: protocol.RequestCommit, Handle: handle}); response.Err != nil {
		t.Fatalf("setup: %v", response.Err)
	}
	c.crashEngines()
	c.startEngines()
	if outcome := c.getOutcome(handle); outcome != protocol.OutcomeCommitted {
		t.Errorf("an acknowledged commit has outcome %d after a restart", outcome)
	}
}

// The checkpoint must start in the step that applies the entry, which depends on the phase of the host's ticks.
func TestCheckpointAfterFailedApply(t *testing.T) {
	for stepCount := range 10 {
		c := startCheckpointingCluster(t)
		c.runSteps(stepCount)
		checkFailedEntryIsKept(t, c)
	}
}

func checkFailedEntryIsKept(t *testing.T, c *lockstepCluster) {
	c.engines[0].host.Propose(environmenttest.Coordinator, []byte{replication.FormatVersion + 2})
	c.isErrorExpected = true
	c.runUntil("failure of the first node", func() bool { return c.engines[0].err != nil })
	c.crashEngines()
	for index := range c.disks {
		e, err := c.newEngine(ident.NodeID(index + 1))
		if err != nil && index == 0 {
			return
		} else if err != nil {
			t.Fatalf("setup: %v", err)
		}
		c.engines = append(c.engines, e)
	}
	if c.runSteps(1000); c.engines[0].err == nil {
		t.Error("the restarted node has skipped an entry that it cannot apply")
	}
}
