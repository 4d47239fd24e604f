// Package connecterror converts between fencetx errors and the errors of Connect and gRPC services.
//
// Invariant: Decode(Encode(err)) has the code, reason, message and retry class of err, up to a length limit. A service
// that returns Encode's result therefore reports errors exactly as the transaction service does.
package connecterror

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

// The response headers (trailers in gRPC) that repeat an error's fields for clients that do not
// decode error details.
const (
	HeaderCode       = "Fencetx-Code"
	HeaderRetryClass = "Fencetx-Retry-Class"
	// HeaderRetryAfter is in milliseconds. It is absent if the node suggests no delay.
	HeaderRetryAfter = "Fencetx-Retry-After-Ms"
)

// gRPC sends an error in trailers, and by default a client replaces the status if they exceed 8 KiB. Percent-encoding
// can triple the status message, and base64 adds a third to all three texts.
const (
	maxStatusMessageBytes = 512
	maxDetailMessageBytes = 3072
	maxReasonBytes        = 256
)

// OutcomeUnknown maps to CodeUnknown because proxies and retry policies repeat CodeUnavailable.
var connectCodes = map[txerror.Code]connect.Code{
	txerror.Application:      connect.CodeFailedPrecondition,
	txerror.InvalidArgument:  connect.CodeInvalidArgument,
	txerror.NotFound:         connect.CodeNotFound,
	txerror.OutOfBounds:      connect.CodeOutOfRange,
	txerror.Conflict:         connect.CodeAborted,
	txerror.Expired:          connect.CodeAborted,
	txerror.Aborted:          connect.CodeAborted,
	txerror.Unavailable:      connect.CodeUnavailable,
	txerror.Overloaded:       connect.CodeResourceExhausted,
	txerror.OutcomeUnknown:   connect.CodeUnknown,
	txerror.Canceled:         connect.CodeCanceled,
	txerror.Internal:         connect.CodeInternal,
	txerror.Unauthenticated:  connect.CodeUnauthenticated,
	txerror.PermissionDenied: connect.CodePermissionDenied,
	txerror.Unimplemented:    connect.CodeUnimplemented,
}

// Encode returns err as a *connect.Error with a fencetx.v1.Error detail, or nil for nil.
func Encode(err error) error {
	failure := txerror.Convert(err)
	if failure == nil {
		return nil
	}
	code, isKnown := connectCodes[failure.Code]
	if !isKnown {
		code = connect.CodeInternal
	}
	return encodeWithCode(failure, code)
}

func encodeWithCode(failure *txerror.Error, code connect.Code) *connect.Error {
	message := NewDetail(failure)
	encoded := connect.NewError(code, errors.New(protocol.TruncateText(message.Message, maxStatusMessageBytes)))
	// NewErrorDetail fails only for invalid UTF-8, which NewDetail has replaced.
	if detail, err := connect.NewErrorDetail(message); err == nil {
		encoded.AddDetail(detail)
	}
	encoded.Meta().Set(HeaderCode, message.Code)
	encoded.Meta().Set(HeaderRetryClass, message.RetryClass)
	if message.RetryAfterMs > 0 {
		encoded.Meta().Set(HeaderRetryAfter, strconv.FormatUint(uint64(message.RetryAfterMs), 10))
	}
	return encoded
}

// NewDetail returns failure as a fencetx.v1.Error message, or nil for nil.
func NewDetail(failure *txerror.Error) *rpc.Error {
	if failure == nil {
		return nil
	}
	retryAfter := (failure.RetryAfter + time.Millisecond - 1).Milliseconds()
	return &rpc.Error{
		Code:         failure.Code.String(),
		Reason:       protocol.TruncateText(failure.Reason, maxReasonBytes),
		RetryClass:   failure.GetRetryClass().String(),
		RetryAfterMs: uint32(min(max(retryAfter, 0), math.MaxUint32)),
		Message:      protocol.TruncateText(failure.Message, maxDetailMessageBytes),
	}
}

// DecodeCall is Decode for a call that used ctx. It also recognizes a cause of ctx that is the undecoded error of
// another call, which Connect returns as if it were this call's own.
func DecodeCall(ctx context.Context, err error, mayCommit bool) error {
	if cause := context.Cause(ctx); cause != nil && errors.Is(err, cause) {
		err = errors.New(err.Error())
	}
	return Decode(err, mayCommit)
}

// Decode returns the error of a Connect or gRPC call as a *txerror.Error, or nil for nil.
//
// An error without a fencetx.v1.Error detail comes from the transport. Unless it proves that the
// handler did not run, it becomes OutcomeUnknown for a call that mayCommit and Unavailable otherwise.
func Decode(err error, mayCommit bool) error {
	if err == nil {
		return nil
	}
	if failure := findDetail(err); failure != nil {
		return failure
	}
	// Any other *txerror.Error in the chain is the cause of the call's context, which says nothing about the call.
	if refusal, isUnsent := errors.AsType[auth.CredentialsError](err); isUnsent {
		return refusal.Failure
	}
	failure := &txerror.Error{Code: txerror.Unavailable, Message: err.Error()}
	switch code := connect.CodeOf(err); {
	case code == connect.CodeUnauthenticated:
		failure.Code = txerror.Unauthenticated
	case code == connect.CodePermissionDenied:
		failure.Code = txerror.PermissionDenied
	case code == connect.CodeUnimplemented,
		connect.IsWireError(err) && (code == connect.CodeInvalidArgument || code == connect.CodeResourceExhausted):
		failure.Code = txerror.InvalidArgument
	case mayCommit && !isDialError(err):
		failure.Code = txerror.OutcomeUnknown
	}
	return failure
}

func isDialError(err error) bool {
	netError, ok := errors.AsType[*net.OpError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || ok && netError.Op == "dial"
}

func findDetail(err error) *txerror.Error {
	encoded, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range encoded.Details() {
		value, _ := detail.Value() // A detail of an unregistered type gives nil.
		message, ok := value.(*rpc.Error)
		if !ok {
			continue
		}
		for code := range connectCodes {
			if code.String() == message.Code {
				retryAfter := time.Duration(message.RetryAfterMs) * time.Millisecond
				return &txerror.Error{Code: code, Reason: message.Reason, Message: message.Message, RetryAfter: retryAfter}
			}
		}
	}
	return nil
}
