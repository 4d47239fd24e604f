package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// newChild returns the Child for a client's request, and the error that refuses it or nil. The client accounts
// for the outcomes that its code has seen, so none fails the parent here.
func (s *session) newChild(request *protocol.Request) (*Child, *txerror.Error) {
	c := &Child{defersAcceptance: request.ChildID != 0}
	c.outcome.MarkReported()
	if !c.defersAcceptance {
		return c, nil
	}
	if _, isCanceled := s.cancelable[request.ChildID]; isCanceled {
		return c, nesting.ErrCanceled
	}
	return c, s.addCancelable(request.ChildID, c)
}

func (s *session) addCancelable(id uint64, c *Child) *txerror.Error {
	if len(s.cancelable) >= maxHandles {
		return txerror.New(txerror.InvalidArgument, "count %d of futures without a Wait is above the limit %d",
			len(s.cancelable)+1, maxHandles)
	}
	if s.cancelable == nil {
		s.cancelable = map[uint64]*Child{}
	}
	s.cancelable[id] = c
	return nil
}

// acceptReceived accepts the children whose results have reached the client's code.
func (s *session) acceptReceived(ids []uint64) {
	for _, id := range ids {
		if c := s.cancelable[id]; c != nil && c.outcome.IsTentative() {
			c.acceptChild()
		}
		delete(s.cancelable, id)
	}
}

// cancelChild executes a RequestCancelChild, which may overtake the request that starts the child.
func (s *session) cancelChild(id uint64) protocol.Response {
	c := s.cancelable[id]
	if c == nil {
		return protocol.Response{Err: s.addCancelable(id, nil), Outcome: protocol.OutcomeAborted}
	}
	c.discardChild(nesting.ErrCanceled)
	if c.outcome.IsAccepted() {
		return protocol.Response{Outcome: protocol.OutcomeCommitted}
	}
	return protocol.Response{Outcome: protocol.OutcomeAborted}
}
