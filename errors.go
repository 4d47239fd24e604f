package fencetx

import (
	"errors"
	"fmt"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// Error describes a failure. Every error that this package returns for a transaction is or wraps an
// *Error, which keeps its fields across calls and client interfaces. Treat it as immutable.
type Error = txerror.Error

// Code classifies an Error.
type Code = txerror.Code

// The error codes. Package txerror describes each.
const (
	CodeApplication      = txerror.Application
	CodeInvalidArgument  = txerror.InvalidArgument
	CodeNotFound         = txerror.NotFound
	CodeOutOfBounds      = txerror.OutOfBounds
	CodeConflict         = txerror.Conflict
	CodeExpired          = txerror.Expired
	CodeAborted          = txerror.Aborted
	CodeUnavailable      = txerror.Unavailable
	CodeOverloaded       = txerror.Overloaded
	CodeOutcomeUnknown   = txerror.OutcomeUnknown
	CodeCanceled         = txerror.Canceled
	CodeInternal         = txerror.Internal
	CodeUnauthenticated  = txerror.Unauthenticated
	CodePermissionDenied = txerror.PermissionDenied
	CodeUnimplemented    = txerror.Unimplemented
)

// RetryClass tells a caller what it may repeat after an error.
type RetryClass = txerror.RetryClass

// The retry classes. Package txerror describes each.
const (
	RetryNever             = txerror.RetryNever
	RetryRequest           = txerror.RetryRequest
	RetryTransaction       = txerror.RetryTransaction
	RetryAfterOutcomeQuery = txerror.RetryAfterOutcomeQuery
)

// Targets for errors.Is. Each matches every Error with its code.
var (
	ErrApplication      error = &Error{Code: CodeApplication, Message: "application error"}
	ErrInvalidArgument  error = &Error{Code: CodeInvalidArgument, Message: "invalid argument"}
	ErrNotFound         error = &Error{Code: CodeNotFound, Message: "not found"}
	ErrOutOfBounds      error = &Error{Code: CodeOutOfBounds, Message: "counter out of bounds"}
	ErrConflict         error = &Error{Code: CodeConflict, Message: "lock conflict"}
	ErrExpired          error = &Error{Code: CodeExpired, Message: "activity expired"}
	ErrAborted          error = &Error{Code: CodeAborted, Message: "activity aborted"}
	ErrUnavailable      error = &Error{Code: CodeUnavailable, Message: "unavailable"}
	ErrOverloaded       error = &Error{Code: CodeOverloaded, Message: "overloaded"}
	ErrOutcomeUnknown   error = &Error{Code: CodeOutcomeUnknown, Message: "outcome unknown"}
	ErrCanceled         error = &Error{Code: CodeCanceled, Message: "canceled"}
	ErrInternal         error = &Error{Code: CodeInternal, Message: "internal error"}
	ErrUnauthenticated  error = &Error{Code: CodeUnauthenticated, Message: "unauthenticated"}
	ErrPermissionDenied error = &Error{Code: CodePermissionDenied, Message: "permission denied"}
)

// Targets for errors.Is that match one code and one reason.
var (
	// ErrIdempotencyKeyReused reports a key that was used with another procedure or input.
	ErrIdempotencyKeyReused error = &Error{Code: CodeInvalidArgument, Reason: idempotency.ReasonKeyReused, Message: "idempotency key reused"}
	// ErrUnknownProcedure reports a call that did not start because its node lacks the procedure, as during an upgrade.
	ErrUnknownProcedure error = &Error{Code: CodeUnimplemented, Reason: protocol.ReasonUnknownProcedure, Message: "unknown procedure"}
	// ErrClusterReplaced reports that the cluster at a Client's URLs was created anew, as for a restore. Dial again.
	ErrClusterReplaced error = &Error{Code: CodeUnauthenticated, Reason: protocol.ReasonClusterReplaced, Message: "cluster replaced"}
	// ErrSkipped reports a record that an operation with SkipLocked has skipped.
	ErrSkipped error = &Error{Code: CodeConflict, Reason: protocol.ReasonSkipped, Message: "record is held by an open transaction"}
	// ErrWithdrawn reports an operation that stopped waiting, or did not start, because a Required one failed.
	// It says nothing about its record.
	ErrWithdrawn error = &Error{Code: CodeConflict, Reason: protocol.ReasonWithdrawn, Message: "another required operation failed"}
	// ErrOversubscribed reports a Required decrease that stopped waiting for a counter with far more requests than stock.
	// It says nothing about the counter's value. A Client does not retry it.
	ErrOversubscribed error = &Error{Code: CodeConflict, Reason: protocol.ReasonOversubscribed, Message: "counter is oversubscribed"}
	// ErrAlreadyCommitted reports an Abort, or another operation, on a Session that has committed.
	ErrAlreadyCommitted error = &Error{Code: CodeInvalidArgument, Reason: protocol.ReasonAlreadyCommitted, Message: "transaction has already committed"}
)

// NewError returns an error with CodeApplication. errors.Is matches two such errors that have the
// same reason, also after one of them has crossed the network.
func NewError(reason, format string, arguments ...any) *Error {
	return &Error{Code: CodeApplication, Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// GetRetryClass returns the retry class of the Error in err's chain, or RetryNever if there is none.
func GetRetryClass(err error) RetryClass {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.GetRetryClass()
	}
	return RetryNever
}

// toError converts failure to the error interface, in which a nil *Error would not be nil.
func toError(failure *Error) error {
	if failure == nil {
		return nil
	}
	return failure
}
