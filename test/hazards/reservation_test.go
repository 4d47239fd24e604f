package hazards

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Rule N8: a term with renewed transactions survives an election.

func newRenewal(handle protocol.Handle) protocol.Request {
	return protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}
}

// openRenewedHold returns a transaction of coordinator A that has put 7 in x, and has been renewed for a deadline.
func (s *scenario) openRenewedHold() protocol.Handle {
	s.t.Helper()
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: x.newPut(7)})
	s.requireRenewals(handle, deadline)
	return handle
}

// requireRenewals renews handle as a client does, and returns just before the next renewal is due.
func (s *scenario) requireRenewals(handle protocol.Handle, duration time.Duration) {
	s.t.Helper()
	for end := s.cluster.GetTime() + duration; s.cluster.GetTime() < end; s.runFor(cohortPeriod) {
		for _, ended := range s.executeRequest(nodeB, newRenewal(handle)).Ended {
			if ended.Outcome != protocol.OutcomeOpen {
				s.t.Fatalf("the renewed transaction has ended: %v", ended.Cause)
			}
		}
	}
}

func (s *scenario) requireHoldCommits(handle protocol.Handle) {
	s.t.Helper()
	s.requireRenewals(handle, 2*deadline)
	s.executeRequest(nodeB, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	if read := s.beginRoot(nodeB).readRecord(x); read.value != 7 {
		s.t.Errorf("x is %d after the commit, expected 7", read.value)
	}
}

func (s *scenario) leadsCoordinatorA(node ident.NodeID) bool {
	return slices.ContainsFunc(s.getStatus(node).Groups, func(group consensus.GroupStatus) bool {
		return group.Group == coordinatorA && group.Role == consensus.RoleLeader
	})
}

// electSuccessor cuts A off from its followers until restoreLinks, and returns once P serves.
func (s *scenario) electSuccessor() {
	s.t.Helper()
	s.partitionNode(nodeA, nodeP, nodeQ)
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return s.leadsCoordinatorA(nodeP) }), "P has not been elected")
	s.runFor(deliveryDelay)
}

func TestElectionAbortsRenewedHold(t *testing.T) {
	runAtTimerOffsets(t, func(s *scenario) {
		handle := s.openRenewedHold()
		s.cluster.GetNode(nodeA).Pause()
		s.runFor(time.Second)
		s.requireSetup(s.leadsCoordinatorA(nodeP), "P has not been elected")
		s.cluster.GetNode(nodeA).Resume()
		s.requireHoldCommits(handle)
	})
}

func TestResumedTermIsRevokedLater(t *testing.T) {
	s := newScenario(t)
	handle := s.openRenewedHold()
	for range 2 {
		s.electSuccessor()
		s.restoreLinks()
		s.requireRenewals(handle, deadline)
	}
	commit := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	root := s.beginRoot(nodeA)
	s.runFor(2 * cohortPeriod)
	if read := root.tryRead(x); commit.Outcome != protocol.OutcomeCommitted || read.err != nil || read.value != 7 {
		t.Errorf("a transaction of the resumed term read %d with error %v after the reservation, expected 7", read.value, read.err)
	}
}

func TestInterimLeaderReportsAbort(t *testing.T) {
	s := newScenario(t)
	handle := s.openRenewedHold()
	s.electSuccessor()
	query := s.submitRequest(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle})
	s.runFor(deliveryDelay)
	s.restoreLinks()
	if s.waitForResponse(query).Outcome == protocol.OutcomeAborted {
		t.Error("the interim leader reported the transaction as aborted")
	}
	s.requireHoldCommits(handle)
}

func TestRevokedTermResumes(t *testing.T) {
	s := newScenario(t)
	handle := s.openRenewedHold()
	s.electSuccessor()
	// A learns of the revocation only from the log, and before its suspension expires.
	s.partitionNode(nodeA, nodeB, nodeX, nodeY, nodeZ)
	s.runFor(time.Second)
	outcome := s.executeRequest(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle}).Outcome
	s.requireSetup(outcome == protocol.OutcomeAborted, "the outcome is %d after the interim leader's timeout", outcome)
	s.restoreLinks()
	s.runFor(deliveryDelay)
	s.cluster.GetNode(nodeP).GetEngine().Drain()
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return s.leadsCoordinatorA(nodeA) }), "A has not been elected")
	s.runFor(deliveryDelay)
	if id := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle.Transaction; id.Term == handle.Transaction.Term {
		t.Errorf("transaction %s has begun in the revoked term", id)
	}
}

func TestCutOffOwnerKeepsLocks(t *testing.T) {
	s := newScenario(t, withLazyElimination)
	s.openRenewedHold()
	// With any link left, a detour reconnects A, which then rightly keeps its hold.
	s.partitionNode(nodeA, nodeB, nodeX, nodeY, nodeZ)
	s.electSuccessor()
	if err := s.tryWriter(time.Second+4*deliveryDelay, 1, x).Err; err != nil {
		t.Errorf("the lock of the cut-off owner remains: %v", err)
	}
}

func TestSlowOwnerIsAwaitedRepeatedly(t *testing.T) {
	for _, delay := range []time.Duration{350 * time.Millisecond, 400 * time.Millisecond, 450 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, withLazyElimination)
			s.openRenewedHold()
			for _, peer := range []ident.NodeID{nodeB, nodeX, nodeY, nodeZ, nodeP, nodeQ} {
				s.cluster.GetLink(nodeA, peer).Fault.ExtraDelay = delay
			}
			s.runFor(3 * time.Second)
			if err := s.tryWriter(time.Second, 1, x).Err; err != nil {
				t.Errorf("the lock of an owner whose messages are %s late remains: %v", delay, err)
			}
		})
	}
}

func TestDeadOwnerIsAwaited(t *testing.T) {
	s := newScenario(t)
	s.openRenewedHold()
	s.cluster.GetNode(nodeA).Crash(false)
	if err := s.tryWriter(600*time.Millisecond, 1, x).Err; err != nil {
		t.Errorf("the lock of the dead owner remains: %v", err)
	}
}

func TestTermWithoutHoldsStaysReserved(t *testing.T) {
	s := newScenario(t)
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: s.openRenewedHold()})
	s.runFor(2 * cohortPeriod)
	s.beginRoot(nodeA).readRecord(x)
	s.electSuccessor()
	if err := s.tryWriter(4*deliveryDelay, 1, x).Err; err != nil {
		t.Errorf("the lock of a term without renewed transactions remains: %v", err)
	}
}

func TestSuspendedTermLosesDecision(t *testing.T) {
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: x.newPut(7)})
	s.executeRequest(nodeA, newRenewal(handle))
	deliverPrepare := s.holdLinks(nodeX, nodeA)
	commit := s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	// No detour may reconnect A to its followers.
	s.partitionNode(nodeA, nodeB, nodeY, nodeZ)
	s.electSuccessor()
	s.runFor(cohortPeriod)
	s.requireSetup(!s.leadsCoordinatorA(nodeA), "A has not stepped down")
	deliverPrepare()
	s.runFor(deliveryDelay)
	s.restoreLinks()
	if !s.runUntil(stepTimeout, commit.IsDone) || s.waitForResponse(commit).Outcome != protocol.OutcomeCommitted {
		t.Error("the transaction that was prepared in the suspension has not committed")
	}
}

func TestSuspensionSkipsQuiesce(t *testing.T) {
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	root := s.beginRoot(nodeA)
	first, reader := root.readRecord(x), root.callShard(shardY)
	s.executeRequest(nodeA, newRenewal(handle))
	s.partitionNode(nodeA, nodeY)
	deliverFrames := s.holdLinks(nodeA, nodeP, nodeQ)
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return !s.leadsCoordinatorA(nodeA) }), "A has not stepped down")
	deliverFrames()
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestNewTransactionWaitsForInterimLeader(t *testing.T) {
	s := newScenario(t, withReplicas(coordinatorA, nodeA, nodeP, nodeB))
	s.openRenewedHold()
	deliverFrames := s.holdLinks(nodeB, nodeA)
	s.electSuccessor()
	deliverFrames()
	// A learns of P, but acknowledges no entry, so the leadership does not return.
	s.cluster.GetNode(nodeA).StallDisk(stepTimeout)
	s.restoreLinks()
	s.runFor(2 * deliveryDelay)
	for range 2 {
		call := s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
			return putRecords(a, true, 1, []record{y})
		})
		start := s.cluster.GetTime()
		if err, duration := s.waitForResponse(call).Err, s.cluster.GetTime()-start; err != nil || duration > 3*deliveryDelay {
			t.Fatalf("a new transaction took %s and ended with error %v, expected a prompt commit at coordinator B", duration, err)
		}
	}
	s.requireSetup(s.leadsCoordinatorA(nodeP), "P has returned the leadership")
}

func TestHandoverAbortsHold(t *testing.T) {
	s := newScenario(t)
	s.electSuccessor()
	s.restoreLinks()
	s.runFor(2 * deliveryDelay)
	handle := s.openRenewedHold()
	s.requireSetup(s.leadsCoordinatorA(nodeP), "the transaction did not begin at P")
	s.requireHoldCommits(handle)
	s.waitUntilSettled()
}

func TestInterimLeaderRevokesBeforeLog(t *testing.T) {
	s := newScenario(t)
	handle := s.openRenewedHold()
	s.electSuccessor()
	s.runFor(time.Second - 4*deliveryDelay)
	s.cutLink(nodeP, nodeQ)
	s.runFor(6 * deliveryDelay)
	query := s.submitRequest(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle})
	if s.runUntil(deliveryDelay, query.IsDone) && s.waitForResponse(query).Outcome == protocol.OutcomeAborted {
		t.Error("the transaction is reported as aborted, although no quorum has its revocation")
	}
}

func TestCheckpointOmitsReservation(t *testing.T) {
	s := newScenario(t, withFrequentCheckpoints)
	handle := s.openRenewedHold()
	s.restartNode(nodeP)
	s.requireRenewals(handle, deadline)
	s.electSuccessor()
	s.restoreLinks()
	s.requireHoldCommits(handle)
}

// tryCommitAfterCut restores the links, and returns the error of a commit of handle once A can have resumed its term.
func (s *scenario) tryCommitAfterCut(handle protocol.Handle) error {
	s.t.Helper()
	s.restoreLinks()
	s.runFor(cohortPeriod)
	if err := s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})).Err; err != nil {
		return err
	}
	return nil
}

func TestRenewedHoldSurvivesConnectionReset(t *testing.T) {
	for _, resetsConnection := range []bool{false, true} {
		t.Run(strconv.FormatBool(resetsConnection), func(t *testing.T) {
			s := newScenario(t, withFixedPlacement)
			handle := s.openRenewedHold()
			s.partitionNode(nodeA, nodeB, nodeX, nodeY, nodeZ)
			s.electSuccessor()
			if resetsConnection {
				s.cluster.GetLink(nodeA, nodeP).Reset()
			}
			s.runFor(deliveryDelay)
			if err := s.tryCommitAfterCut(handle); err != nil {
				t.Errorf("the commit after the cut failed: %v", err)
			}
		})
	}
}

func TestSessionRenewedByOperationsSurvivesElection(t *testing.T) {
	for name, sendsRenewal := range map[string]bool{"only operations": false, "operations and one renewal": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withFixedPlacement)
			handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
			for range deadline/cohortPeriod + 2 {
				s.runFor(cohortPeriod)
				s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: x.newPut(7)})
			}
			if sendsRenewal {
				s.executeRequest(nodeA, newRenewal(handle))
			}
			s.electSuccessor()
			if err := s.tryCommitAfterCut(handle); err != nil {
				t.Errorf("the commit after the election failed: %v", err)
			}
		})
	}
}
