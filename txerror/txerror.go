// Package txerror defines the error type that every fencetx interface returns. Package fencetx
// re-exports its names, so an application rarely imports it.
package txerror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// Code classifies an error. The values and their names are stable.
type Code uint8

// The error codes.
const (
	// Application is an error that a procedure returned. Error.Reason may classify it further.
	Application Code = iota + 1
	// InvalidArgument is a request that can never succeed, including one past a documented limit.
	InvalidArgument
	// NotFound is an operation on a record or handle that does not exist.
	NotFound
	// OutOfBounds is an Add whose result would be below its floor or above its ceiling.
	OutOfBounds
	// Conflict is a refusal because of another transaction's lock. It says nothing about the data.
	Conflict
	// Expired means that the activity reached its deadline.
	Expired
	// Aborted means that the activity or one of its ancestors was aborted or revoked.
	Aborted
	// Unavailable means that a leader or a connection was lost. The transaction did not commit.
	Unavailable
	// Overloaded is a refusal by admission control. The request did not start.
	Overloaded
	// OutcomeUnknown means that the transaction may or may not have committed.
	OutcomeUnknown
	// Canceled means that the caller's context ended. The transaction did not commit.
	Canceled
	// Internal is a panic in a procedure or a fault in fencetx.
	Internal
	// Unauthenticated is a request without valid credentials.
	Unauthenticated
	// PermissionDenied is a request that the caller's credentials do not allow.
	PermissionDenied
	// Unimplemented is a call of a procedure that the node lacks, as during an upgrade. It did not start.
	Unimplemented
)

var codeNames = [...]string{"unspecified", "application", "invalid_argument", "not_found", "out_of_bounds", "conflict",
	"expired", "aborted", "unavailable", "overloaded", "outcome_unknown", "canceled", "internal", "unauthenticated", "permission_denied",
	"unimplemented"}

// String returns the code's name in snake case.
func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return fmt.Sprintf("code_%d", uint8(c))
}

// RetryClass tells a caller what it may repeat after an error.
type RetryClass uint8

// The retry classes.
const (
	// RetryNever means that repeating the request gives the same error.
	RetryNever RetryClass = iota
	// RetryRequest means that the request did not start and may be sent again.
	RetryRequest
	// RetryTransaction means that the failed work has no effect and may run again from its start.
	RetryTransaction
	// RetryAfterOutcomeQuery means that only an idempotent transaction may run again before its
	// outcome has been looked up.
	RetryAfterOutcomeQuery
)

// String returns the class's name in snake case.
func (c RetryClass) String() string {
	return [...]string{"never", "request", "transaction", "after_outcome_query"}[c]
}

// Error is the error type of fencetx. It keeps its fields across calls and across every client
// interface. Treat a returned Error as immutable: several callers may share it.
type Error struct {
	Code Code
	// Reason is an identifier that the application chooses, such as "sold_out". It may be empty.
	Reason  string
	Message string
	// RetryAfter is the minimum delay that the node suggests before a retry. It may be 0.
	RetryAfter time.Duration
}

// errNilPointer stands for a nil *Error in a non-nil error. Its caller sees err != nil, so it is a failure.
var errNilPointer = New(InvalidArgument, "a function returned a nil *fencetx.Error as a non-nil error; return nil for success")

// New returns an Error with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error returns the message.
func (e *Error) Error() string {
	if e == nil {
		return "<nil>"
	}
	return e.Message
}

// Is matches a target Error that has the same Code and either no Reason or the same Reason. It also matches
// context.DeadlineExceeded after a timeout, and context.Canceled after any other cancellation.
func (e *Error) Is(target error) bool {
	e = cmp.Or(e, errNilPointer)
	switch target {
	case context.DeadlineExceeded:
		return e.Reason == ReasonDeadlineExceeded
	case context.Canceled:
		return e.Code == Canceled && e.Reason != ReasonDeadlineExceeded
	}
	other, ok := target.(*Error)
	return ok && other != nil && other.Code == e.Code && (other.Reason == "" || other.Reason == e.Reason)
}

// GetRetryClass returns the retry class of e.Code.
func (e *Error) GetRetryClass() RetryClass {
	switch cmp.Or(e, errNilPointer).Code {
	case Overloaded:
		return RetryRequest
	case Conflict, Expired, Aborted, Unavailable:
		return RetryTransaction
	case OutcomeUnknown:
		return RetryAfterOutcomeQuery
	default:
		return RetryNever
	}
}

// Convert returns err as an Error, or nil for nil. An error that wraps an Error keeps that code and
// reason with the outer message, a context error becomes Canceled, and any other becomes Application.
func Convert(err error) *Error {
	if err == nil {
		return nil
	}
	if inner, ok := errors.AsType[*Error](err); ok {
		if inner == nil {
			return errNilPointer
		}
		if error(inner) == err {
			return inner
		}
		outer := *inner
		outer.Message = err.Error()
		return &outer
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return NewTimeout(Canceled, "%v", err)
	}
	if errors.Is(err, context.Canceled) {
		return &Error{Code: Canceled, Message: err.Error()}
	}
	return &Error{Code: Application, Message: err.Error()}
}

// ReplaceNilPointer returns err, or an error with the code InvalidArgument if err holds a nil *Error.
func ReplaceNilPointer(err error) error {
	if Convert(err) == errNilPointer {
		return errNilPointer
	}
	return err
}
