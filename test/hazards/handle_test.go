package hazards

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// An answer about a handle needs proof.

func (s *scenario) beginSession(principal string) protocol.Handle {
	s.t.Helper()
	return s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin, Principal: principal}).Handle
}

// requireOutcome repeats request until a leader answers it.
func (s *scenario) requireOutcome(node ident.NodeID, request protocol.Request, outcome protocol.Outcome, code txerror.Code) {
	s.t.Helper()
	var response protocol.Response
	for end := s.cluster.GetTime() + progressTimeout; s.cluster.GetTime() < end; s.runFor(retryInterval) {
		if response = s.waitForResponse(s.submitRequest(node, request)); response.Err == nil || response.Err.Code != txerror.Unavailable {
			break
		}
	}
	if response.Outcome != outcome || (response.Err == nil) != (code == 0) || response.Err != nil && response.Err.Code != code {
		s.t.Fatalf("request kind %d has the outcome %d and the error %v, expected %d and %s", request.Kind, response.Outcome, response.Err, outcome, code)
	}
}

func TestDeposedLeaderDescribesSession(t *testing.T) {
	s := newScenario(t)
	root := s.beginSession("")
	child := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: root}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: child})
	s.setClockRate(nodeA, 0.01)
	s.partitionNode(nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP, nodeQ)
	s.requireOutcome(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: root}, protocol.OutcomeAborted, 0)
	var calls []*harness.Call
	for _, kind := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestAbort, protocol.RequestGetOutcome, protocol.RequestAwaitRelease, protocol.RequestRenew} {
		calls = append(calls, s.submitRequest(nodeA, protocol.Request{Kind: kind, Handle: child, Handles: []protocol.Handle{root}}))
	}
	s.runFor(deliveryDelay)
	s.setClockRate(nodeA, 1)
	for index, call := range calls {
		if response := s.waitForResponse(call); response.Err == nil && response.Outcome != protocol.OutcomeAborted && len(response.Ended) == 0 {
			t.Errorf("request %d succeeded with the outcome %d after the abort was reported", index, response.Outcome)
		}
	}
}

func TestForeignHandleCountsAsAborted(t *testing.T) {
	source := newScenario(t)
	handles := []protocol.Handle{source.beginSession(""), source.beginSession("")}
	for _, handle := range handles {
		source.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	}
	t.Run("other cluster", func(t *testing.T) {
		s := newScenario(t, func(config *harness.Config) { config.Seed++ })
		s.requireSetup(s.beginSession("").Transaction == handles[0].Transaction, "the clusters have no transaction ID in common")
		// Like the term of an earlier release's leader, term 0 requires no checksum of the transaction ID.
		earlier := handles[0]
		earlier.Transaction.Term = 0
		for _, handle := range append(handles, earlier) {
			for _, kind := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestAbort, protocol.RequestGetOutcome} {
				s.requireOutcome(nodeA, protocol.Request{Kind: kind, Handle: handle}, protocol.OutcomeUnknown, txerror.OutcomeUnknown)
			}
		}
	})
}

func TestOtherPrincipalLearnsAbort(t *testing.T) {
	s := newScenario(t)
	request := protocol.Request{Kind: protocol.RequestGetOutcome, Handle: s.beginSession("owner"), Principal: "owner"}
	s.crashNode(nodeA)
	s.requireOutcome(nodeP, request, protocol.OutcomeAborted, 0)
	request.Principal = "other"
	s.requireOutcome(nodeP, request, protocol.OutcomeUnknown, txerror.NotFound)
	// Like the term of an earlier release's leader, term 0 requires no checksum of the transaction ID.
	request.Handle.Transaction.Term = 0
	s.requireOutcome(nodeP, request, protocol.OutcomeUnknown, txerror.NotFound)
}

func TestLostDecisionCountsAsAborted(t *testing.T) {
	s := newScenario(t, withReplicas(coordinatorA, nodeA, nodeB, nodeZ))
	s.partitionNode(nodeZ, nodeA, nodeB)
	handle := s.beginSession("")
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	s.crashNode(nodeA)
	s.crashNode(nodeB)
	s.runFor(deadline)
	s.recoverAt(nodeZ)
	s.requireOutcome(nodeZ, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle}, protocol.OutcomeUnknown, txerror.OutcomeUnknown)
}

func TestHandleOfUnknownCoordinatorCountsAsEnded(t *testing.T) {
	s := newScenario(t)
	handle := s.beginSession("")
	// This is the first group that a later topology would add.
	handle.Transaction.Coordinator = shardZ + 1
	for _, kind := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestAbort, protocol.RequestGetOutcome} {
		if err := s.waitForResponse(s.submitRequest(nodeB, protocol.Request{Kind: kind, Handle: handle})).Err; err == nil || err.Code != txerror.Unavailable {
			t.Errorf("request kind %d has the error %v, expected a retryable refusal", kind, err)
		}
	}
	ended := s.executeRequest(nodeB, protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}).Ended
	if len(ended) != 1 || ended[0].Outcome != protocol.OutcomeOpen {
		t.Errorf("the renewal reports %+v, expected an open transaction", ended)
	}
}

func (s *scenario) getInstanceNonce() uint64 {
	return s.cluster.GetNode(nodeP).GetEngine().GetStatus().Instance.Nonce
}

// forgeChecksums computes the checksums of a nonce, which have no secret key.
func (s *scenario) forgeChecksums(handle protocol.Handle, principal string) protocol.Handle {
	var id wire.Writer
	id.PutFixed(s.getInstanceNonce())
	protocol.PutTransactionID(&id, handle.Transaction)
	secret, nonce := handle.Token[:8], handle.Token[8:]
	binary.LittleEndian.PutUint32(nonce, 0)
	hash := sha256.Sum256(slices.Concat(nonce, secret, id.Data, []byte(principal)))
	copy(nonce[2:4], hash[2:])
	hash = sha256.Sum256(slices.Concat(nonce, secret, []byte(principal)))
	copy(nonce[:2], hash[:])
	return handle
}

func TestForgedHandleLearnsAbort(t *testing.T) {
	checkForgedHandles(t, false, protocol.OutcomeUnknown, txerror.NotFound)
}

func TestForgedChecksumLearnsAbort(t *testing.T) {
	checkForgedHandles(t, true, protocol.OutcomeAborted, 0)
}

// checkForgedHandles requires one answer for an open, a committed and an aborted transaction, under two leaders.
func checkForgedHandles(t *testing.T, forgesChecksums bool, outcome protocol.Outcome, code txerror.Code) {
	s := newScenario(t)
	open, committed, aborted, forged := s.beginSession("owner"), s.beginSession("owner"), s.beginSession("owner"), s.beginSession("other")
	s.requireSetup(s.forgeChecksums(forged, "other") == forged, "forgeChecksums changes an issued handle")
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: committed, Principal: "owner"})
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: aborted, Principal: "owner"})
	checkAnswers := func() {
		for _, owned := range []protocol.Handle{open, committed, aborted} {
			if forged.Transaction = owned.Transaction; forgesChecksums {
				forged = s.forgeChecksums(forged, "other")
			}
			s.requireOutcome(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: forged, Principal: "other"}, outcome, code)
		}
	}
	checkAnswers()
	s.crashNode(nodeA)
	s.requireOutcome(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: open, Principal: "owner"}, protocol.OutcomeAborted, 0)
	s.requireOutcome(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: committed, Principal: "owner"}, protocol.OutcomeCommitted, 0)
	checkAnswers()
}
