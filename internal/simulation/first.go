package simulation

import (
	"context"
	"strings"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// firstProbability is the share of fan-outs that keep only their first success.
const firstProbability = 0.4

// drawAlternatives records the start of parallel calls, and returns their encoding.
func (s *scope) drawAlternatives() (children []*scope, arguments []byte) {
	s.transaction.hasAlternatives = true
	var alternatives []protocol.Alternative
	for range s.drawInt(2, 4) {
		call := s.drawCall()
		if s.drawBool(0.15) {
			call.Shard = 0
		}
		children = append(children, s.newCall(&call, runRandomTree))
		alternatives = append(alternatives, call.GetAlternative())
	}
	arguments, err := protocol.EncodeAlternatives(alternatives)
	if err != nil {
		s.cluster.Failf("%d alternatives do not encode: %v", len(alternatives), err)
	}
	return children, arguments
}

// recordSelection records that s has received the view of at most one of children, and accepted no other.
func (s *scope) recordSelection(children []*scope, result []byte, err *txerror.Error) {
	winnerIndex, output := protocol.DecodeSelection(result)
	for index, child := range children {
		isWinner := err == nil && index == int(winnerIndex)
		child.step.IsCanceled = !isWinner
		switch {
		case isWinner:
			s.countChildEvent("first_success")
			s.recordChildResult(child, output, nil, false)
		case err == nil:
			s.recordChildResult(child, nil, errOutputRejected, true)
			child.step.Status = history.StatusFailed
		default:
			s.recordChildResult(child, nil, err, true)
			if !strings.Contains(err.Message, child.getErrorPrefix()) {
				child.step.Status = history.StatusCanceled
			}
		}
	}
}

func (s *scope) callFirst() error {
	children, arguments := s.drawAlternatives()
	result, err := s.activity.RunCall(context.Background(), activity.Call{HasAlternatives: true, Arguments: arguments})
	s.recordSelection(children, result, txerror.Convert(err))
	return err
}

func (s *session) startCallFirst() (wait func() error) {
	children, arguments := s.drawAlternatives()
	pending := s.submitRequest(protocol.Request{Kind: protocol.RequestCallFirst, Arguments: arguments})
	if s.drawBool(s.config.CancelProbability) {
		s.cluster.Schedule(s.drawSleepTime(s.transaction), pending.Cancel)
	}
	return func() error {
		response := s.waitForResponse(pending)
		s.recordSelection(children, response.Result, response.Err)
		return s.convertError(response.Err)
	}
}
