package activity

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// An executor remembers maxAbortCauses causes for clients that ask late, and the messages of the latest up to maxAbortCauseBytes.
	maxAbortCauses, maxAbortCauseBytes = 1 << 17, 1 << 20
	// errorOverheadBytes is the size of an error without its text.
	errorOverheadBytes = 64
)

// abortCause is why an interactive activity aborted. Its err is nil if it has not.
type abortCause struct {
	err *txerror.Error
	// secret is the result of bindSecret. It is set only in an abortCauseSet.
	secret uint64
	// isCommitFailure reports that err has failed a commit, and so may be the recorded failure of any operation.
	isCommitFailure bool
}

// findAbortCause returns what has undone a or one of its local ancestors.
func (a *Activity) findAbortCause() abortCause {
	switch {
	case a.err != nil || a.self == nil:
		return abortCause{err: a.err, isCommitFailure: a.endedBy == protocol.RequestCommit}
	case a.self.err != nil:
		return abortCause{err: a.self.err}
	default:
		return a.self.parent.findAbortCause()
	}
}

// hasAborted reports whether a or one of its local ancestors is undone.
func (a *Activity) hasAborted() bool { return a.findAbortCause().err != nil }

// getError returns the error of a request of the given kind. Only a commit gets the code of a recorded failure.
func (c abortCause) getError(kind protocol.RequestKind) *txerror.Error {
	if c.isCommitFailure && (kind != protocol.RequestCommit || c.err.Code == txerror.OutcomeUnknown) {
		return protocol.ConvertCommitFailure(c.err)
	}
	return c.err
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
