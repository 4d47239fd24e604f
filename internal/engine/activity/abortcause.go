package activity

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// An executor remembers maxAbortCauses causes for clients that ask late, and the messages of the latest up to maxAbortCauseBytes.
	maxAbortCauses, maxAbortCauseBytes = 1 << 17, 1 << 20
	// errorOverheadBytes is the size of an error without its text.
	errorOverheadBytes = 64
)

// abortCause is why a recent interactive transaction aborted.
type abortCause struct {
	err *txerror.Error
	// secret is the result of bindSecret.
	secret uint64
}

type abortCauseSet struct {
	causes container.RecentMap[ident.TransactionID, abortCause]
	// detailed has the IDs whose causes still have their own messages, and byteCount is the size of those.
	detailed  container.Queue[ident.TransactionID]
	byteCount int
	// summaries has the errors that the other causes share.
	summaries map[txerror.Error]*txerror.Error
}

func getErrorBytes(err *txerror.Error) int {
	return errorOverheadBytes + len(err.Reason) + len(err.Message)
}

func (s *abortCauseSet) addCause(id ident.TransactionID, cause abortCause) {
	s.causes.Put(id, cause, maxAbortCauses)
	s.detailed.Push(id)
	s.byteCount += getErrorBytes(cause.err)
	for s.byteCount > maxAbortCauseBytes {
		oldestID := s.detailed.Pop()
		oldest := s.causes.Get(oldestID)
		s.byteCount -= getErrorBytes(oldest.err)
		oldest.err = s.summarizeError(oldest.err)
		s.causes.Put(oldestID, oldest, maxAbortCauses)
	}
}

func (s *abortCauseSet) summarizeError(err *txerror.Error) *txerror.Error {
	summary := txerror.Error{Code: err.Code, Message: "the transaction has aborted, and the details are no longer retained"}
	if err.Reason == txerror.ReasonDeadlineExceeded {
		summary.Reason = err.Reason
	}
	if s.summaries == nil {
		s.summaries = map[txerror.Error]*txerror.Error{}
	}
	if s.summaries[summary] == nil {
		s.summaries[summary] = new(summary)
	}
	return s.summaries[summary]
}
