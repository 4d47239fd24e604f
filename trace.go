package fencetx

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// ContextWithTraceParent returns a context whose transactions are traced as children of the span that traceParent
// names, in the syntax of the W3C traceparent header. An invalid value is ignored. On a node that exports traces,
// the context of an HTTP or gRPC request already has the request's header.
func ContextWithTraceParent(ctx context.Context, traceParent string) context.Context {
	return protocol.WithTraceParent(ctx, traceParent)
}

// ContextWithTraceState adds the value of a W3C tracestate header to a result of ContextWithTraceParent.
func ContextWithTraceState(ctx context.Context, traceState string) context.Context {
	return protocol.WithTraceState(ctx, traceState)
}
