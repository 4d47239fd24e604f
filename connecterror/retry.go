package connecterror

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// HeaderMayRepeat is a request header of a client or a proxy. It is "true" if a proxy may repeat the request without
	// a mark, and "false" if none does.
	HeaderMayRepeat = "Fencetx-May-Repeat"
	// HeaderCopyCode accompanies an unknown outcome. It has the code with which this copy of the request failed.
	HeaderCopyCode = "Fencetx-Copy-Code"

	headerAttemptCount = "X-Envoy-Attempt-Count"
)

var forwardingHeaders = []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// IsTransportRetry reports whether ctx belongs to a handler's request that gRPC or Envoy marked as a retry. Its caller
// does not know of the earlier attempt, so a handler that is not idempotent must answer with an unknown outcome.
func IsTransportRetry(ctx context.Context) bool {
	call, isHandler := connect.CallInfoForHandlerContext(ctx)
	return isHandler && HasRetryMark(call.RequestHeader())
}

// HasRetryMark is IsTransportRetry for middleware, which has the request's header.
func HasRetryMark(header http.Header) bool {
	return cmp.Or(header.Get("Grpc-Previous-Rpc-Attempts"), "0") != "0" || cmp.Or(header.Get(headerAttemptCount), "1") != "1"
}

// MayHaveCopy reports whether header has a retry mark, or shows a proxy that may repeat the request without one.
func MayHaveCopy(header http.Header) bool {
	return HasRetryMark(header) || header.Get(HeaderMayRepeat) == "true" ||
		!excludesUnmarkedCopy(header) && slices.ContainsFunc(forwardingHeaders, func(name string) bool { return len(header[name]) > 0 })
}

func excludesUnmarkedCopy(header http.Header) bool {
	return header.Get(HeaderMayRepeat) == "false" || header.Get(headerAttemptCount) != ""
}

// EncodeUndecided is Encode for an error that proves only that this copy of an idempotent request did not commit. It
// reports an unknown outcome if the request MayHaveCopy. A proxy need not add a header, so it also does for the errors
// of a failover, unless a header excludes a copy.
func EncodeUndecided(ctx context.Context, err error) error {
	var header http.Header
	if call, isHandler := connect.CallInfoForHandlerContext(ctx); isHandler {
		header = call.RequestHeader()
	}
	failure := txerror.Convert(err)
	isFailover := failure != nil && (failure.Code == txerror.Unavailable && failure.Reason == "" || failure.Code == txerror.Canceled)
	return encodeAttempt(MayHaveCopy(header) || isFailover && !excludesUnmarkedCopy(header), false, failure)
}

// EncodeRefusal is EncodeUndecided for middleware, which has the request's header and does not know its method's effect.
// Without a retry mark the status stays that of err, so that a proxy takes no refused client for a failed node.
func EncodeRefusal(header http.Header, err error) error {
	return encodeAttempt(MayHaveCopy(header), !HasRetryMark(header), txerror.Convert(err))
}

func encodeAttempt(mayHaveCopy, keepsStatus bool, failure *txerror.Error) error {
	if failure == nil {
		return nil
	}
	if failure.Code == txerror.OutcomeUnknown || !mayHaveCopy {
		return Encode(failure)
	}
	unknown := txerror.New(txerror.OutcomeUnknown, "%v; that does not rule out another copy of the request", failure)
	unknown.Reason, unknown.RetryAfter = failure.Reason, failure.RetryAfter
	status := connect.CodeUnknown
	// The status of Unavailable lets the transport continue its retries.
	if keepsStatus || failure.Code == txerror.Unavailable {
		status = cmp.Or(connectCodes[failure.Code], status)
	}
	encoded := encodeWithCode(unknown, status)
	encoded.Meta().Set(HeaderCopyCode, failure.Code.String())
	return encoded
}
