package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// cancelableSet has the children of each open activity of a session by their Request.ChildID, until the client
// has received their results. The child is nil once it has been cancelled, which may precede its start.
type cancelableSet struct {
	byParent map[*Activity]map[uint64]*Child
	count    int
}

func (s *cancelableSet) putChild(parent *Activity, id uint64, c *Child) *txerror.Error {
	if _, exists := s.byParent[parent][id]; !exists {
		if s.count >= maxHandles {
			return txerror.New(txerror.InvalidArgument, "count %d of futures without a Wait is above the limit %d", s.count+1, maxHandles)
		}
		s.count++
	}
	if s.byParent == nil {
		s.byParent = map[*Activity]map[uint64]*Child{}
	}
	if s.byParent[parent] == nil {
		s.byParent[parent] = map[uint64]*Child{}
	}
	s.byParent[parent][id] = c
	return nil
}

// removeParent follows the end of parent, after which no request names its children.
func (s *cancelableSet) removeParent(parent *Activity) {
	s.count -= len(s.byParent[parent])
	delete(s.byParent, parent)
}

// newChild returns the Child for a client's request, and the error that refuses it or nil. The client accounts
// for the outcomes that its code has seen, so none fails the parent here.
func (s *cancelableSet) newChild(parent *Activity, id uint64) (*Child, *txerror.Error) {
	c := &Child{defersAcceptance: id != 0}
	c.outcome.MarkReported()
	if id == 0 || parent.phase != phaseRunning {
		return c, nil
	}
	switch previous, exists := s.byParent[parent][id]; {
	case exists && previous == nil:
		return c, nesting.ErrCanceled
	case exists && previous.err == nil:
		return c, txerror.New(txerror.InvalidArgument, "child ID %d is in use", id)
	default:
		// A client repeats a request that has failed with an overload.
		return c, s.putChild(parent, id, c)
	}
}

// mayBeKnownToClient reports a tentative child that a session's client may count as accepted. The request that says
// so can be lost or overtaken.
func (c *Child) mayBeKnownToClient() bool {
	root := c.parent.tree.root
	return c.outcome.IsTentative() && root != nil && root.session != nil && (c.local != nil || c.isDecoding)
}

// acceptReceived accepts the children whose results have reached the client's code.
func (s *cancelableSet) acceptReceived(parent *Activity, ids []uint64) {
	for _, id := range ids {
		c, exists := s.byParent[parent][id]
		if !exists {
			continue
		}
		delete(s.byParent[parent], id)
		s.count--
		if c != nil && c.outcome.IsTentative() {
			c.acceptChild()
		}
	}
}

// cancelChild executes a RequestCancelChild, which may overtake the request that starts the child.
func (s *cancelableSet) cancelChild(parent *Activity, id uint64, isUnread bool) protocol.Response {
	if err := parent.checkFence(); err != nil {
		return protocol.Response{Err: err}
	}
	if c := s.byParent[parent][id]; c != nil {
		c.isDecoding = c.isDecoding && !isUnread
		c.discardChild(nesting.ErrCanceled)
		if c.outcome.IsAccepted() {
			return protocol.Response{Outcome: protocol.OutcomeCommitted}
		}
	}
	if err := s.putChild(parent, id, nil); err != nil {
		return protocol.Response{Err: err}
	}
	return protocol.Response{Outcome: protocol.OutcomeAborted}
}
