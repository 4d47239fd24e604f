package fencetx

import (
	"slices"
	"sync"
)

// receiptList has the IDs of the children whose outcomes a Session's code has learned, in that order, until the
// coordinator has them. It accepts the children in that order, which is therefore the order of their events.
type receiptList struct {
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
