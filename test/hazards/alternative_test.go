package hazards

import (
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// A call that may fail alone, and whose data nobody has received, aborts nothing.

// loseShardY leaves shard Y without a majority. It needs the replicas of withSeparateY.
func (s *scenario) loseShardY() {
	s.crashNode(nodeY)
	s.crashNode(nodeB)
}

var withSeparateY = withReplicas(shardY, nodeY, nodeB, nodeQ)

func (a *actor) requireCommit() {
	a.s.t.Helper()
	if err := a.tryCommit().Err; err != nil {
		a.s.t.Fatalf("the commit failed: %v", err)
	}
}

func (a *actor) requireRequiredFailure() {
	a.s.t.Helper()
	if err := a.tryCommit().Err; err == nil || *err != *nesting.ErrRequiredFailed {
		a.s.t.Fatalf("the commit ended with %v, expected %v", err, nesting.ErrRequiredFailed)
	}
}

// runForEachLoser runs test with a loser at shard Y, and with one at the root's node.
func runForEachLoser(t *testing.T, test func(s *scenario, root, loser, winner *actor)) {
	for name, shard := range map[string]ident.GroupID{"remote": shardY, "local": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withSeparateY)
			s.createCounters(0, y)
			root := s.beginRoot(nodeA)
			callees := root.startAlternatives(shard, shardX)
			callees[1].writeRecords(1, x)
			test(s, root, callees[0], callees[1])
		})
	}
}

func TestLoserStaysInView(t *testing.T) {
	runForEachLoser(t, func(s *scenario, root, loser, winner *actor) {
		loser.writeRecords(1, y)
		loser.returnFromBody(errApplication)
		winner.returnFromBody(nil)
		s.loseShardY()
		s.runFor(2 * deadline)
		root.requireCommit()
	})
}

func TestFailedLoserKeepsLocks(t *testing.T) {
	runForEachLoser(t, func(s *scenario, root, loser, winner *actor) {
		loser.readRecord(y)
		loser.returnFromBody(errApplication)
		winner.returnFromBody(nil)
		s.requireReleasedWithin(deliveryDelay, y)
		root.requireCommit()
		s.requireCommittedValue(1, x)
	})
}

func TestAlternativesWithoutWinnerLeaveView(t *testing.T) {
	runForEachLoser(t, func(s *scenario, root, first, second *actor) {
		read := first.readRecord(y)
		first.returnFromBody(errApplication)
		second.returnFromBody(errApplication)
		s.tryWriter(2*deadline, 1, y, z)
		s.requireConsistentView(read, root.tryRead(z))
	})
}

func TestRequiredFailureLeavesAlternative(t *testing.T) {
	runForEachLoser(t, func(s *scenario, root, loser, winner *actor) {
		s.requireSetup(loser.isOutOfBounds(y), "the decrement of y is not out of bounds")
		loser.returnFromBody(errApplication)
		winner.returnFromBody(nil)
		root.requireCommit()
		s.requireCommittedValue(1, x)
	})
}

func TestAlternativeWinsAfterRequiredFailure(t *testing.T) {
	runForEachLoser(t, func(s *scenario, root, loser, winner *actor) {
		s.requireSetup(loser.isOutOfBounds(y), "the decrement of y is not out of bounds")
		loser.writeRecords(1, z)
		loser.returnFromBody(nil)
		winner.returnFromBody(nil)
		root.requireCommit()
		s.requireCommittedValue(1, x)
		s.requireCommittedValue(0, z)
	})
}

func TestRequiredFailureWithoutWinnerIsForgotten(t *testing.T) {
	runForEachLoser(t, func(s *scenario, root, first, second *actor) {
		s.requireSetup(first.isOutOfBounds(y), "the decrement of y is not out of bounds")
		first.returnFromBody(errApplication)
		second.returnFromBody(errApplication)
		s.requireSetup(first.receiveReply() != nil, "the selector has not failed")
		root.requireRequiredFailure()
	})
}

func TestLostLongCallHoldsExtension(t *testing.T) {
	s := newScenario(t, withSeparateY)
	root := s.beginRoot(nodeA)
	healthy := root.callLongRunning(shardX)
	lost := root.startCall(activity.Call{Shard: shardY, IsLongRunning: true, Timeout: time.Minute}).waitUntilStarted()
	s.loseShardY()
	s.runFor(2 * deadline)
	s.requireSetup(lost.receiveReply() != nil, "the call to Y has not failed")
	healthy.returnFromBody(nil)
	root.requireCommit()
}

func TestFailedCalleeHoldsExtension(t *testing.T) {
	s := newScenario(t, withSeparateY)
	root := s.beginRoot(nodeA)
	caller := root.callLongRunning(shardX)
	lost := caller.callWithTimeout(shardY, 3*cohortPeriod)
	s.runFor(2 * cohortPeriod)
	s.loseShardY()
	s.runFor(2 * deadline)
	s.requireSetup(lost.receiveReply() != nil, "the call to Y has not failed")
	caller.returnFromBody(nil)
	root.requireCommit()
}

// One call to Y has passed data, so the failure of another must not remove Y from the callees.
func TestFailedCallDropsCalleeInView(t *testing.T) {
	s := newScenario(t)
	caller := s.beginRoot(nodeA).callLongRunning(shardX)
	read := caller.readRecord(y)
	caller.callShard(shardY).child.Cancel()
	s.tryWriter(2*deadline, 1, y, z)
	s.requireConsistentView(read, caller.tryRead(z))
}

func TestLostCalleeOfLongCallAbortsRoot(t *testing.T) {
	s := newScenario(t, withSeparateY)
	root := s.beginRoot(nodeA)
	caller := root.startCall(activity.Call{Shard: shardX, IsLongRunning: true, Timeout: time.Minute}).waitUntilStarted()
	caller.readRecord(y)
	s.runFor(2 * cohortPeriod)
	s.loseShardY()
	s.runFor(2 * deadline)
	s.requireSetup(caller.receiveReply() != nil, "the call to X has not failed")
	root.requireCommit()
}

// The context's deadline is in real time, and never passes.
func TestContextDeadlineAbortsParent(t *testing.T) {
	for name, shard := range map[string]ident.GroupID{"fan-out": shardY, "local call": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withSeparateY)
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			s.beginRoot(nodeA).callShard(shardY)
			s.isolateY()
			s.crashNode(nodeB)
			s.runFor(deadline)
			call := activity.Call{Shard: shard, Procedure: scriptProcedure, Arguments: s.registerBody(func(a *activity.Activity) error {
				_, err := a.StartCalls([]activity.Call{{Shard: shardY, Procedure: scriptProcedure}})[0].Wait(a.GetContext())
				return err
			})}
			for range 2 {
				results := make([]activity.Result, 1)
				response := s.waitForResponse(s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
					a.RunCalls(ctx, []activity.Call{call}, results)
					return putRecords(a, false, 1, []record{x})
				}))
				if results[0].Err == nil || response.Err != nil {
					t.Fatalf("the call ended with %v and the transaction with %v, expected a failure and a commit", results[0].Err, response.Err)
				}
			}
		})
	}
}

func TestInterruptedSelectorDropsRequiredFailure(t *testing.T) {
	runForEachLoser(t, func(s *scenario, root, first, _ *actor) {
		s.requireSetup(first.isOutOfBounds(y), "the decrement of y is not out of bounds")
		first.returnFromBody(errApplication)
		first.child.Cancel()
		root.requireRequiredFailure()
	})
}

// runWithFailedAlternative runs test after a required failure in one alternative of a selector two calls below the root.
func runWithFailedAlternative(t *testing.T, test func(s *scenario, root, outer, other *actor)) {
	for name, shard := range map[string]ident.GroupID{"remote": shardY, "local": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.createCounters(0, y)
			root := s.beginRoot(nodeA)
			outer := root.callShard(shardZ)
			alternatives := outer.callShard(shardY).startAlternatives(shard, shardX)
			s.requireSetup(alternatives[0].isOutOfBounds(y), "the decrement of y is not out of bounds")
			root.writeRecords(1, x)
			test(s, root, outer, alternatives[1])
		})
	}
}

func TestCanceledCallHidesFailedAlternative(t *testing.T) {
	runWithFailedAlternative(t, func(s *scenario, root, outer, _ *actor) {
		s.holdLinks(nodeA, nodeZ)
		outer.child.Cancel()
		root.requireRequiredFailure()
	})
}

func TestFailedAlternativeOutlastsWinner(t *testing.T) {
	runWithFailedAlternative(t, func(s *scenario, root, outer, winner *actor) {
		winner.returnFromBody(nil)
		s.requireSetup(winner.receiveReply() == nil, "the selector has no winner")
		s.holdLinks(nodeA, nodeZ)
		outer.child.Cancel()
		root.requireCommit()
	})
}

// interruptLocalAlternative runs a successful call at X, whose only write there is that of a cancelled alternative.
func (a *actor) interruptLocalAlternative() {
	a.s.t.Helper()
	callee := a.callShard(shardX)
	alternative := callee.startAlternatives(0)[0]
	insert := x2.newPut(1)
	insert.Kind = protocol.OperationInsert
	alternative.executeAccess(x2, insert)
	alternative.readRecord(z)
	alternative.child.Cancel()
	callee.returnFromBody(nil)
	a.s.requireSetup(callee.receiveReply() == nil, "the call failed")
}

func TestInterruptedAlternativeEndsParticipation(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	s.runFor(cohortPeriod + deliveryDelay)
	root.interruptLocalAlternative()
	root.requireCommit()
}

// The first call votes at X. The later write there does not, and X hears of the commit only after the release time.
func TestForgottenVoteCoversLaterWrite(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, nodeX, nodeY, nodeZ))
	root := s.beginRoot(nodeA)
	root.interruptLocalAlternative()
	s.runFor(cohortPeriod)
	root.writeRecords(1, x, y)
	releaseLinks := s.holdLinks(nodeA, nodeY)
	root.returnFromBody(nil)
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	releaseLinks()
	s.requireSetup(s.waitForResponse(root.request).Err == nil, "the commit failed")
	s.runFor(2 * deadline)
	s.restoreLinks()
	s.requireCommittedValue(1, x, y)
}

func TestLoserOfLongCallHoldsExtension(t *testing.T) {
	s := newScenario(t, withSeparateY)
	root := s.beginRoot(nodeA)
	callee := root.callLongRunning(shardX)
	alternatives := callee.startAlternatives(shardY, shardZ)
	alternatives[0].returnFromBody(errApplication)
	alternatives[1].writeRecords(1, z)
	alternatives[1].returnFromBody(nil)
	s.loseShardY()
	s.runFor(2 * deadline)
	callee.returnFromBody(nil)
	root.requireCommit()
}

func TestSilentShardOfNestedCallAbortsRoot(t *testing.T) {
	for name, useShardY := range map[string]func(optional *actor){
		"called":  nil,
		"nested":  func(optional *actor) { optional.callLongRunning(shardY) },
		"in view": func(optional *actor) { optional.readRecord(y) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withFixedPlacement, withSeparateY)
			root := s.beginRoot(nodeA)
			callee := root.callLongRunning(shardX)
			call := activity.Call{Shard: shardY, IsLongRunning: true, Timeout: 3 * deadline}
			if useShardY != nil {
				call.Shard = shardZ
			}
			optional := callee.startCall(call).waitUntilStarted()
			if useShardY != nil {
				useShardY(optional)
			}
			s.cluster.GetNode(nodeY).Pause()
			s.cluster.GetNode(nodeB).Pause()
			s.runFor(2 * deadline)
			s.requireSetup(optional.receiveReply() != nil, "the call succeeded")
			callee.returnFromBody(nil)
			root.requireCommit()
		})
	}
}
