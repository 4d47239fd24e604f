package simulation

import (
	"context"
	"errors"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// deletionProbability is the share of the requests on an ID that delete its record, so that it is inserted again.
const deletionProbability = 0.35

// answerRequest is the body of a root that records its answer under an ID (rule N5). It inserts the ID's record
// in parallel with a random tree. The history has the insert as a read, and the replacement as a write.
func answerRequest(s *scope) error {
	target := s.drawRecord(s.records.requestIDs, 0)
	if s.drawBool(deletionProbability) {
		return s.executeAccess(newPut(target, protocol.Value{}))
	}
	insert := newAccess(target, protocol.Operation{Kind: protocol.OperationInsert, Value: s.newRegisterValue()})
	var arguments wire.Writer
	protocol.PutOperation(&arguments, &insert.operation)
	step, lifetime := s.startOperation(newGet(target)), s.startBoundedSpan(s.transaction)
	shard := target.shard
	call := s.activity.StartCall(activity.Call{Shard: shard, IsOperation: true, Arguments: arguments.Data})

	// The tree runs in the root itself. Its step stands for the writes that the final answer may discard.
	work := s.newChild("work of the root")
	work.activity, work.node = s.activity, s.node
	workErr := runRandomTree(work)
	if workErr == nil && s.drawBool(0.5) {
		workErr = errPlanned
	}
	work.step.Finished, work.step.IsSuccess = s.newSequence(), workErr == nil
	work.step.Received, work.step.Status = s.newSequence(), history.StatusRejected

	result, err := call.Wait(context.Background())
	lifetime.end = s.cluster.GetTime()
	existing := protocol.DecodeOperationResult(result)
	s.recordOperationResult(step, target, existing, txerror.Convert(err), false)
	switch {
	case err != nil:
		return err
	case existing.Kind != protocol.ValueAbsent:
		return s.activity.SetFinalAnswer(activity.FinalAnswer{DiscardsWrites: true})
	case workErr == nil:
		// Children that still run are accepted only with the root.
		s.step.Children = append([]*history.Step{step}, work.step.Children...)
		s.step.Event = work.step.Event
	case errors.Is(workErr, errPlanned) || s.drawBool(0.5):
		s.transaction.recordedErr = txerror.New(txerror.Application, "%srejected", s.getErrorPrefix())
	default:
		return workErr
	}
	answer := newPut(target, s.newRegisterValue())
	s.recordOperationResult(s.startOperation(answer), target, protocol.Value{}, nil, false)
	return s.activity.SetFinalAnswer(activity.FinalAnswer{Err: s.transaction.recordedErr,
		Replacement: &protocol.Replacement{Shard: shard, Key: answer.operation.Key, Value: answer.operation.Value.Bytes}})
}

// acceptRecordedError checks that response has a recorded error exactly if root set one, and turns such a
// response into that of a commit.
func (w *workload) acceptRecordedError(root *scope, response *protocol.Response) {
	expected := root.transaction.recordedErr
	switch {
	case response.Outcome != protocol.OutcomeRecorded && (expected == nil || response.Err != nil):
	case expected == nil || response.Err == nil || *response.Err != *expected:
		w.cluster.Failf("the client received the recorded error %v, expected %v, in %s", response.Err, expected, root.transaction)
	default:
		w.statistics.RecordedErrors++
		response.Err, response.Result = nil, root.token
	}
}

// awaitRelease waits for the release of an aborted session (rule N2). Without faults, no lock may remain.
func (s *session) awaitRelease() {
	response := s.sendRequest(protocol.Request{Kind: protocol.RequestAwaitRelease})
	s.recordResponseOutcome(response)
	if response.Outcome != protocol.OutcomeAborted || s.faults.config.Weights != nil {
		return
	}
	for _, node := range s.cluster.GetNodes() {
		if node.IsRunning() && len(node.GetEngine().DescribeTransaction(s.transaction.id, 1).Locks) > 0 {
			s.cluster.Failf("node %d has a lock after the acknowledged release of %s", node.GetID(), s.transaction)
		}
	}
}
