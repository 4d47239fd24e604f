package txerror

import (
	"context"
	"errors"
)

// ReasonDeadlineExceeded is the Reason of an error that a timeout or a context's deadline has caused.
const ReasonDeadlineExceeded = "deadline_exceeded"

// NewTimeout returns an Error that matches context.DeadlineExceeded.
func NewTimeout(code Code, format string, arguments ...any) *Error {
	err := New(code, format, arguments...)
	err.Reason = ReasonDeadlineExceeded
	return err
}

// ConvertContext returns an Error with the code Canceled if ctx has ended, and otherwise nil. The context's
// cause supplies only the message, because it may be the error of other work.
func ConvertContext(ctx context.Context) *Error {
	switch err := ctx.Err(); {
	case err == nil:
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		return NewTimeout(Canceled, "%v", context.Cause(ctx))
	default:
		return New(Canceled, "%v", context.Cause(ctx))
	}
}
