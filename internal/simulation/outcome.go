package simulation

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// laterCancelFactor scales CancelProbability for a child that has run beside its relatives, which may have caused its acceptance.
const laterCancelFactor = 3

var errOutputRejected = txerror.New(txerror.Internal, "planned rejection of an output")

func (w *workload) countChildEvent(kind string) {
	w.statistics.ChildEvents = addCounts(w.statistics.ChildEvents, map[string]uint64{kind: 1})
}

// drawDecoder returns nil, or a decoder for the output of s.
func (s *scope) drawDecoder() activity.Decoder {
	if s.drawBool(0.5) {
		return nil
	}
	return s
}

// DecodeOutput implements activity.Decoder. A relative may cause the acceptance of s while it sleeps.
func (s *scope) DecodeOutput([]byte) error {
	if s.drawBool(0.2) {
		s.cluster.Sleep(s.drawDuration(100*time.Microsecond, 20*time.Millisecond))
	}
	s.isOutputRejected = s.drawBool(s.config.ErrorProbability)
	if !s.isOutputRejected {
		return nil
	}
	s.countChildEvent("rejected_output")
	return errOutputRejected
}

func (c runningChild) cancelCall() {
	c.scope.step.IsCanceled = true
	c.handle.Cancel()
}

// cancelChild cancels child, and may wait for it.
func (s *scope) cancelChild(child runningChild) error {
	s.tracef("cancels #%d", child.scope.step.Started)
	child.cancelCall()
	if s.drawBool(0.5) {
		return s.waitForChild(child)
	}
	s.countChildEvent("cancel_without_wait")
	child.scope.step.Status = history.StatusCanceled
	return nil
}

// drawChildID returns 0, or a Request.ChildID that keeps the child tentative.
func (s *session) drawChildID() uint64 {
	if s.drawBool(0.4) {
		return 0
	}
	return uint64(s.newSequence())
}

// addReceivedID sometimes drops id, as the loss of the next request would.
func (s *session) addReceivedID(id uint64) {
	if id != 0 && s.drawBool(0.8) {
		s.receivedIDs = append(s.receivedIDs, id)
	}
}

// finishChild records the result that wait returns for child. It may cancel a tentative child, before or after that.
func (s *session) finishChild(child *scope, id uint64, wait func() protocol.Response) error {
	var response protocol.Response
	isUndetermined := false
	if id != 0 && s.drawBool(laterCancelFactor*s.config.CancelProbability) {
		response, isUndetermined = s.cancelTentativeChild(child, id, wait)
	} else {
		response = wait()
	}
	s.addReceivedID(id)
	s.recordChildResult(child, response.Result, response.Err, isUndetermined || isIndefinite(response.Err))
	return s.convertError(response.Err)
}

// cancelTentativeChild returns the response of wait, with an error unless child has been accepted.
func (s *session) cancelTentativeChild(child *scope, id uint64, wait func() protocol.Response) (response protocol.Response, isUndetermined bool) {
	isAfterResult := s.drawBool(0.5)
	if isAfterResult {
		response = wait()
	}
	s.tracef("cancels #%d", child.step.Started)
	child.step.IsCanceled = true
	cancellation := s.sendRequest(protocol.Request{Kind: protocol.RequestCancelChild, ChildID: id})
	if !isAfterResult {
		response = wait()
	}
	switch {
	case response.Err != nil:
	case cancellation.Err != nil:
		response.Err, isUndetermined, s.transaction.mustAbort = cancellation.Err, true, true
	case cancellation.Outcome == protocol.OutcomeCommitted:
		s.countChildEvent("session_cancel_after_acceptance")
	default:
		s.countChildEvent("session_cancel_of_tentative")
		response.Err, child.isOutputRejected = errOutputRejected, true
	}
	return response, isUndetermined
}
