package fencetx

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// receiptList has the IDs of the children whose outcomes a Session's code has learned, in that order, until the
// coordinator has them. It accepts the children in that order, which is therefore the order of their events.
type receiptList struct {
	// needsFlush means that another Session may have the handle, or that of a child.
	needsFlush atomic.Bool

	mutex sync.Mutex
	ids   []uint64
	// confirmedCount is the number of IDs that have left the start of ids.
	confirmedCount int
	hasUnsentID    bool
}

func (l *receiptList) addID(id uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ids, l.hasUnsentID = append(l.ids, id), true
}

// listIDs returns the Request.ReceivedIDs of a request, and the argument of confirmIDs. Any earlier request may have been
// refused or overtaken, so only the start of a tentative child, which adds no event, omits IDs that were sent.
func (l *receiptList) listIDs(isTentative bool) (ids []uint64, endIndex int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isTentative && !l.hasUnsentID {
		return nil, 0
	}
	l.hasUnsentID = false
	return slices.Clone(l.ids), l.confirmedCount + len(l.ids)
}

// confirmIDs follows the success of a request with a result of listIDs.
func (l *receiptList) confirmIDs(endIndex int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if endIndex > l.confirmedCount {
		l.ids, l.confirmedCount = l.ids[endIndex-l.confirmedCount:], endIndex
	}
}

// listCommitReceipts includes the IDs of the parent of s, whose received children precede s.
func (s *Session) listCommitReceipts() []uint64 {
	ids, _ := s.receipts.listIDs(false)
	if s.parent != nil {
		parentIDs, _ := s.parent.receipts.listIDs(false)
		ids = append(ids, parentIDs...)
	}
	return ids
}

// flushReceipts sends the receipts at once if the next event of s may come from another Session, which lacks them. After
// an error s can only abort. A commit carries the receipts itself.
func (s *Session) flushReceipts(ctx context.Context) error {
	if !s.receipts.needsFlush.Load() || s.getState().mayHaveCommitted() || s.ctx.Err() != nil {
		return nil
	}
	ids, endIndex := s.receipts.listIDs(false)
	if len(ids) == 0 {
		return nil
	}
	// A child that has succeeded returns its output also after ctx has ended.
	flushContext, cancel := s.extendContext(ctx)
	defer cancel()
	if err := s.sendReceipts(flushContext, ids); err == nil {
		s.receipts.confirmIDs(endIndex)
	} else if s.ctx.Err() == nil {
		return s.failAfterLostResult(auth.WithCaller(ctx, s.getCaller(ctx)), err)
	}
	return nil
}

// sendReceipts returns nil once the coordinator has ids, or the transaction has ended.
func (s *Session) sendReceipts(ctx context.Context, ids []uint64) error {
	request := protocol.Request{Kind: protocol.RequestCancelChild, Handle: s.handle, Principal: s.getPrincipal(ctx), ReceivedIDs: ids}
	if s.client.dispatcher.Dispatch(ctx, request).Err == nil {
		return nil
	}
	// This kind waits for a read index, but it also succeeds if another holder has ended s.
	request.Kind = protocol.RequestGetOutcome
	_, err := s.sendUntilDecided(ctx, request, commitTimeout, nil)
	return err
}
