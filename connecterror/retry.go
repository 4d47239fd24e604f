package connecterror

import (
	"cmp"
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/txerror"
)

// IsTransportRetry reports whether ctx belongs to a handler's request that gRPC or Envoy marked as a retry. Its caller
// does not know of the earlier attempt, so a handler that is not idempotent must answer with an unknown outcome.
func IsTransportRetry(ctx context.Context) bool {
	call, isHandler := connect.CallInfoForHandlerContext(ctx)
	return isHandler && HasRetryMark(call.RequestHeader())
}

// HasRetryMark is IsTransportRetry for middleware, which has the request's header.
func HasRetryMark(header http.Header) bool {
	return cmp.Or(header.Get("Grpc-Previous-Rpc-Attempts"), "0") != "0" || cmp.Or(header.Get("X-Envoy-Attempt-Count"), "1") != "1"
}

// EncodeUndecided is Encode for an error that proves only that this attempt did not commit. After a transport's retry
// it reports an unknown outcome.
func EncodeUndecided(ctx context.Context, err error) error {
	return encodeAttempt(IsTransportRetry(ctx), err)
}

// EncodeRefusal is EncodeUndecided for middleware, which has the request's header.
func EncodeRefusal(header http.Header, err error) error {
	return encodeAttempt(HasRetryMark(header), err)
}

func encodeAttempt(isRetry bool, err error) error {
	failure := txerror.Convert(err)
	if failure == nil || failure.Code == txerror.OutcomeUnknown || !isRetry {
		return Encode(err)
	}
	unknown := txerror.New(txerror.OutcomeUnknown, "an earlier attempt of the transport may commit; its retry failed with: %v", err)
	unknown.RetryAfter = failure.RetryAfter
	if failure.Code == txerror.Unavailable {
		// This status lets the transport continue its retries.
		return encodeWithCode(unknown, connect.CodeUnavailable)
	}
	return Encode(unknown)
}
