package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// Rule N5: an answer for an ID is recorded with the decision.

const acceptedAnswer, rejectedAnswer = "accepted", "rejected"

var requestID = record{shardX, "id"}

func (r record) newInsert(value string) protocol.Operation {
	operation := r.newOperation(protocol.OperationInsert)
	operation.Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte(value)}
	return operation
}

// beginRequest returns a root at A that has inserted requestID, and has written x and y.
func (s *scenario) beginRequest() *actor {
	s.t.Helper()
	root := s.beginRoot(nodeA)
	err := s.waitForResult(root.startAccess(requestID, requestID.newInsert(acceptedAnswer))).err
	s.requireSetup(err == nil, "the insert failed: %v", err)
	root.writeRecords(1, x, y)
	return root
}

// rejectRequest returns from the body of beginRequest's root with a rejection.
func (a *actor) rejectRequest() {
	a.s.t.Helper()
	replacement := &protocol.Replacement{Shard: requestID.shard, Key: requestID.newGet().Key, Value: []byte(rejectedAnswer)}
	err := a.activity.SetFinalAnswer(activity.FinalAnswer{Replacement: replacement, Err: txerror.Convert(errApplication)})
	a.s.requireSetup(err == nil, "SetFinalAnswer failed: %v", err)
	a.returnFromBody(nil)
}

func (a *actor) waitForRejection() {
	a.s.t.Helper()
	response := a.s.waitForResponse(a.request)
	a.s.requireSetup(response.Outcome == protocol.OutcomeRecorded, "the rejection is not recorded: %v", response.Err)
}

// requireLateRequestRejected fails unless another insert of requestID finds the rejection.
func (s *scenario) requireLateRequestRejected() {
	s.t.Helper()
	var existing protocol.Value
	response := s.retryTransaction(progressTimeout, func(a *activity.Activity) (err error) {
		existing, err = a.Access(a.GetContext(), requestID.shard, requestID.newInsert(acceptedAnswer))
		return err
	})
	s.requireSetup(response.Err == nil, "the late request failed: %v", response.Err)
	if string(existing.Bytes) != rejectedAnswer {
		s.t.Fatalf("a late request finds the answer %q, expected %q", existing.Bytes, rejectedAnswer)
	}
}

func TestRejectionNotRecorded(t *testing.T) {
	s := newScenario(t)
	root := s.beginRequest()
	root.rejectRequest()
	root.waitForRejection()
	s.requireLateRequestRejected()
}

func TestRejectionKeepsWritesAtIdShard(t *testing.T) {
	s := newScenario(t)
	s.beginRequest().rejectRequest()
	s.requireCommittedValue(0, x)
}

func TestRejectionKeepsWritesElsewhere(t *testing.T) {
	s := newScenario(t)
	s.beginRequest().rejectRequest()
	s.requireCommittedValue(0, y)
}

func TestRejectionAnsweredBeforeDecision(t *testing.T) {
	s := newScenario(t)
	root := s.beginRequest()
	s.partitionNode(nodeA, nodeP, nodeQ)
	root.rejectRequest()
	s.crashNode(nodeA)
	if s.waitForResponse(root.request).Err.Code != txerror.OutcomeUnknown {
		s.requireLateRequestRejected()
	}
}

// The decision reaches X only from the checkpoints of its coordinator, when the insert is an in-doubt intent.
func TestReplacementLostInCheckpoint(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ), func(config *harness.Config) {
		config.Settings.CheckpointInterval = time.Second
	})
	root := s.beginRequest()
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	root.rejectRequest()
	root.waitForRejection()
	s.runFor(deadline + time.Second)
	for _, node := range []ident.NodeID{nodeA, nodeP, nodeQ} {
		s.restartNode(node)
	}
	s.restoreLinks()
	s.requireLateRequestRejected()
	s.requireCommittedValue(0, x, y)
}

func TestRejectionHoldsStockUntilLogged(t *testing.T) {
	s := newScenario(t)
	root := s.beginRequest()
	releaseLinks := s.holdLinks(nodeA, nodeP, nodeQ)
	root.rejectRequest()
	s.requireReleasedWithin(deliveryDelay, y)
	s.requireSetup(!root.request.IsDone(), "the decision has been logged")
	releaseLinks()
	root.waitForRejection()
}
