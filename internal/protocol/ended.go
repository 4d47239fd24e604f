package protocol

import "github.com/galloway-freight/fencetx/txerror"

// maxCauseBytes bounds the messages of one renewal's causes. Further causes have only a code and a reason.
const maxCauseBytes = 128 << 10

// maxShortReasonBytes fits every reason of the engine.
const maxShortReasonBytes = 32

// causeLimiter shortens the causes of one list of Ended. The zero value is ready for use.
type causeLimiter struct {
	byteCount int
	// last is shared by consecutive causes of one kind.
	last *txerror.Error
}

func (l *causeLimiter) limitCause(cause *txerror.Error) *txerror.Error {
	if cause == nil {
		return nil
	}
	if l.byteCount += len(cause.Reason) + len(cause.Message); l.byteCount <= maxCauseBytes {
		return cause
	}
	reason := cause.Reason[:min(len(cause.Reason), maxShortReasonBytes)]
	if l.last == nil || l.last.Code != cause.Code || l.last.Reason != reason {
		l.last = &txerror.Error{Code: cause.Code, Reason: reason, Message: cause.Code.String()}
	}
	return l.last
}
