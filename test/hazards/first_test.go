package hazards

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Rule N12: cancelled calls.

// startAlternatives returns a running alternative for each of shards. The child of each is their selector.
func (a *actor) startAlternatives(shards ...ident.GroupID) (callees []*actor) {
	a.s.t.Helper()
	var alternatives []protocol.Alternative
	for _, shard := range shards {
		callee := a.s.newActor()
		callees = append(callees, callee)
		alternatives = append(alternatives,
			protocol.Alternative{Shard: shard, Procedure: scriptProcedure, Arguments: a.s.registerBody(callee.runBody)})
	}
	selector := a.activity.StartCall(a.s.newSelectorCall(alternatives))
	for _, callee := range callees {
		callee.child = selector
		callee.waitUntilStarted()
	}
	return callees
}

func (s *scenario) newSelectorCall(alternatives []protocol.Alternative) activity.Call {
	arguments, err := protocol.EncodeAlternatives(alternatives)
	s.requireSetup(err == nil, "the alternatives do not encode: %v", err)
	return activity.Call{HasAlternatives: true, Arguments: arguments}
}

// requirePromptCommit fails unless the root a commits before any protocol timeout can pass.
func (a *actor) requirePromptCommit() {
	a.s.t.Helper()
	a.returnFromBody(nil)
	if !a.request.IsDone() {
		a.s.t.Fatalf("the root has no outcome %s after its return", deliveryDelay)
	}
	if err := a.request.WaitForResponse().Err; err != nil {
		a.s.t.Fatalf("the commit failed: %v", err)
	}
}

func (s *scenario) isolateY() { s.partitionNode(nodeY, nodeA, nodeB, nodeX, nodeZ, nodeP, nodeQ) }

// Only the revocation reaches the loser, whose view has a lock of its remote caller.
func TestRevokedCallNotFenced(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	caller := root.callShard(shardX)
	first, callees := caller.readRecord(x), caller.startAlternatives(shardZ, shardY)
	s.partitionNode(nodeY, nodeA, nodeX)
	callees[0].returnFromBody(nil)
	caller.returnFromBody(nil)
	root.requirePromptCommit()
	s.commitWriter(x, y)
	s.requireConsistentView(first, callees[1].tryRead(y))
}

func TestRevocationSkipsDescendants(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	loser := root.callShard(shardX)
	first := loser.readRecord(x)
	var reader *actor
	deliverCall := s.interceptFrames(nodeX, nodeY, func() { reader = loser.startCall(activity.Call{Shard: shardY}) })
	s.partitionNode(nodeY, nodeX)
	loser.child.Cancel()
	root.requirePromptCommit()
	s.commitWriter(x, y)
	deliverCall()
	s.runFor(deliveryDelay)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestSharedRevocationExpiresEarly(t *testing.T) {
	const shortTimeout = 200 * time.Millisecond
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	losers := []*actor{root.callWithTimeout(shardY, shortTimeout), root.callShard(shardY), root.callWithTimeout(shardY, shortTimeout)}
	s.partitionNode(nodeY, nodeA)
	for _, loser := range losers {
		loser.child.Cancel()
	}
	root.requirePromptCommit()
	s.runFor(2 * shortTimeout)
	s.commitWriter(x, y)
	s.requireConsistentView(first, losers[1].tryRead(y))
}

func TestRevocationCoversWinner(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	callees := root.startAlternatives(shardY, shardX, shardY)
	callees[1].writeRecords(1, x)
	s.partitionNode(nodeY, nodeA)
	callees[1].returnFromBody(nil)
	root.requirePromptCommit()
	s.requireCommittedValue(1, x)
}

// Z has writes of both alternatives, and the root knows only of the winner's.
func TestPartialRevocationEndsTransaction(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	first, callees := root.readRecord(x), root.startAlternatives(shardZ, shardY)
	lost := record{shardZ, "lost"}
	callees[0].writeRecords(1, z)
	callees[1].writeRecords(1, y, lost)
	s.isolateY()
	callees[0].returnFromBody(nil)
	s.tryWriter(cohortPeriod, 1, x, x2)
	s.requireConsistentView(first, root.readRecord(x2))
	root.requirePromptCommit()
	s.restoreLinks()
	s.requireCommittedValue(1, z)
	s.requireCommittedValue(0, y, lost)
}

// The delayed write would follow the facts about its call, so the root would inherit it.
func TestRevokedDirectCallRuns(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	s.commitWriter(y)
	root.readRecord(record{shardY, "before"})
	loser := root.callShard(shardX)
	releaseLinks := s.holdLinks(nodeX, nodeY)
	deliverWrite := s.interceptFrames(nodeX, nodeY, func() { loser.startAccess(y, y.newPut(2)) })
	s.cutLink(nodeX, nodeY)
	loser.child.Cancel()
	s.requireSetup(loser.receiveReply() != nil, "the cancelled call has succeeded")
	root.readRecord(record{shardY, "after"})
	deliverWrite()
	s.runFor(deliveryDelay)
	if read := root.tryRead(y); read.err != nil || read.value != 1 {
		t.Fatalf("the root read y=%d with error %v after the abort of its child, expected 1", read.value, read.err)
	}
	releaseLinks()
}

// The root has not heard of Z, and the loser can tell it nothing.
func TestRevokedCallKeepsLocks(t *testing.T) {
	s := newScenario(t)
	callees := s.beginRoot(nodeA).startAlternatives(shardX, shardY)
	nested := callees[1].callShard(shardZ)
	nested.writeRecords(2, z)
	s.isolateY()
	callees[0].returnFromBody(nil)
	s.requireReleasedWithin(cohortPeriod/2, z)
	if nested.activity.GetContext().Err() == nil {
		t.Fatal("the context of the loser's nested call has not ended")
	}
}

func TestSecondAlternativeAccepted(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	callees := root.startAlternatives(shardX, shardY)
	callees[0].writeRecords(1, x)
	callees[1].writeRecords(1, y)
	releaseLinks := s.holdLinks(nodeA, nodeX, nodeY)
	callees[0].returnFromBody(nil)
	callees[1].returnFromBody(nil)
	releaseLinks()
	root.requirePromptCommit()
	s.requireCommittedValue(1, x)
	s.requireCommittedValue(0, y)
}

// The loser's cancellation takes two hops, and the answer to the shard would take one.
func TestLoserReadsWinnersWrite(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	callees := root.startAlternatives(shardX, shardY)
	callees[0].writeRecords(1, x)
	pending := callees[1].callShard(shardX).startAccess(x, x.newGet())
	s.runFor(4 * deliveryDelay)
	s.requireSetup(!pending.isDone(), "the loser does not wait for the winner's lock")
	releaseLinks := s.holdLinks(nodeA, nodeY)
	callees[0].returnFromBody(nil)
	releaseLinks()
	if read := s.waitForResult(pending); read.err == nil {
		t.Fatalf("the cancelled alternative has the result %+v, expected an error", read)
	}
	root.requirePromptCommit()
	s.requireCommittedValue(1, x)
}

// X learns the facts of the selector's tree without a message.
func TestLoserReadsWinnersWriteAtHostingShard(t *testing.T) {
	for name, winnerShard := range map[string]ident.GroupID{"local winner": 0, "remote winner": shardZ} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			root := s.beginRoot(nodeA)
			caller := root.callShard(shardX)
			callees := caller.startAlternatives(winnerShard, shardY)
			callees[0].writeRecords(1, x, z)
			pending := callees[1].callShard(shardX).startAccess(x, x.newGet())
			s.runFor(4 * deliveryDelay)
			s.requireSetup(!pending.isDone(), "the loser does not wait for the winner's lock")
			callees[0].returnFromBody(nil)
			if read := s.waitForResult(pending); read.err == nil {
				t.Fatalf("the cancelled alternative has the result %+v, expected an error", read)
			}
			s.requireSetup(callees[0].receiveReply() == nil, "the selector failed")
			if first, second := caller.readRecord(x), caller.readRecord(z); first.value != 1 || second.value != 1 {
				t.Fatalf("the caller read x=%d and z=%d, expected the winner's 1", first.value, second.value)
			}
			caller.returnFromBody(nil)
			root.requirePromptCommit()
			s.requireCommittedValue(1, x, z)
		})
	}
}

func TestLostAlternativeAbortsTransaction(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	callees := root.startAlternatives(shardY, 0, shardX)
	callees[1].callShard(shardY)
	s.restartNode(nodeY)
	s.runFor(cohortPeriod)
	callees[2].returnFromBody(nil)
	root.requirePromptCommit()
}

func TestPartialRevocationsUnbounded(t *testing.T) {
	const revocationLimit, transactionCount = 4096, 4200
	s := newScenario(t)
	startedCount, isCanceling := 0, false
	slowCall := activity.Call{Shard: shardY, Procedure: scriptProcedure, Arguments: s.registerBody(func(*activity.Activity) error {
		startedCount++
		s.cluster.Sleep(deadline)
		return nil
	})}
	var requests []*harness.Call
	for range transactionCount {
		requests = append(requests, s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
			child := a.StartCall(slowCall)
			for !isCanceling {
				s.cluster.Sleep(deliveryDelay)
			}
			child.Cancel()
			return nil
		}))
		if len(requests)%20 == 0 {
			s.runFor(time.Millisecond)
		}
	}
	hasStarted := s.runUntil(stepTimeout, func() bool { return startedCount == transactionCount })
	s.requireSetup(hasStarted, "%d of %d calls have started", startedCount, transactionCount)
	s.isolateY()
	isCanceling = true
	s.runFor(cohortPeriod)
	commitCount := 0
	for _, request := range requests {
		if request.IsDone() && request.WaitForResponse().Err == nil {
			commitCount++
		}
	}
	if count := s.getStatus(nodeA).Revocations; count != revocationLimit || commitCount != revocationLimit {
		t.Fatalf("%d transactions committed behind %d revocations, expected %d of each", commitCount, count, revocationLimit)
	}
	s.runFor(deadline)
}

// The times are simulated, so they count round trips, syncs and timers, but no processor time.
func TestCommitWaitsForLosers(t *testing.T) {
	faults := map[string]func(*scenario){
		"busy":    func(*scenario) {},
		"delayed": func(s *scenario) { s.holdLinks(nodeA, nodeY) },
		"cut-off": (*scenario).isolateY,
		"crashed": func(s *scenario) { s.crashNode(nodeY) },
	}
	for name, injectFault := range faults {
		for _, count := range []int{3, 1000} {
			t.Run(fmt.Sprintf("%s/alternatives=%d", name, count), func(t *testing.T) {
				s := newScenario(t)
				alternatives := make([]protocol.Alternative, count)
				slowBody := s.registerBody(func(*activity.Activity) error {
					s.cluster.Sleep(time.Second)
					return nil
				})
				for index := range alternatives {
					alternatives[index] = protocol.Alternative{Shard: shardY, Procedure: scriptProcedure, Arguments: slowBody}
				}
				alternatives[count/2].Shard = shardX
				alternatives[count/2].Arguments = s.registerBody(func(a *activity.Activity) error { return putRecords(a, false, 1, []record{x}) })
				call, start := s.newSelectorCall(alternatives), s.cluster.GetTime()
				injectFault(s)
				response := s.waitForResponse(s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
					result, err := a.RunCall(context.Background(), call)
					if index, _ := protocol.DecodeSelection(result); int(index) != count/2 {
						return errors.Join(err, fmt.Errorf("the winner has index %d, expected %d", index, count/2))
					}
					return err
				}))
				latency := s.cluster.GetTime() - start
				t.Logf("latency %s, %d revocations", latency, s.getStatus(nodeA).Revocations)
				if response.Err != nil || latency > deliveryDelay || s.getStatus(nodeA).Revocations > 2 {
					t.Fatalf("the error is %v, expected a commit within %s behind at most 2 revocations", response.Err, deliveryDelay)
				}
			})
		}
	}
}
