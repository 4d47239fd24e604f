// Package dispatch delivers a client's requests to a node: Local within a process, and Pool over the
// network with failover.
//
// Invariant: Dispatch submits a request at most once. If the request can change a transaction and its
// response is lost, the error is OutcomeUnknown; any other error comes from the node or proves that
// the request has no effect. The caller decides what to repeat.
package dispatch

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
	"github.com/galloway-freight/fencetx/txerror"
)

// cancelTimeout bounds the wait for the response to a cancelled request. It covers one wide-area
// round trip, after which most cancellations have a definite outcome.
const cancelTimeout = 250 * time.Millisecond

// waiter passes one response to the goroutine that waits for it.
type waiter struct {
	responses chan protocol.Response
	// deliver never blocks. It is a field so that passing it as a callback allocates nothing.
	deliver func(protocol.Response)
}

var waiterPool = sync.Pool{New: func() any { return allocateWaiter() }}

func allocateWaiter() *waiter {
	responses := make(chan protocol.Response, 1)
	return &waiter{responses: responses, deliver: func(response protocol.Response) { responses <- response }}
}

// newWaiter avoids waiterPool in virtual time, where a channel belongs to one bubble.
func newWaiter() *waiter {
	if virtualtime.IsActive() {
		return allocateWaiter()
	}
	return waiterPool.Get().(*waiter)
}

// awaitResponse returns the response, and calls cancel if ctx ends first. It consumes w.
func (w *waiter) awaitResponse(ctx context.Context, kind protocol.RequestKind, cancel func()) protocol.Response {
	select {
	case response := <-w.responses:
		if !virtualtime.IsActive() {
			waiterPool.Put(w)
		}
		return response
	case <-ctx.Done():
	}
	cancel()
	if !hasEffect(kind) {
		return newCanceledResponse(ctx)
	}
	timer := time.NewTimer(cancelTimeout)
	defer timer.Stop()
	select {
	case response := <-w.responses:
		response.Err = attributeToTimeout(ctx, response.Err)
		return response
	case <-timer.C:
		cause := txerror.ConvertContext(ctx)
		response := newErrorResponse(txerror.OutcomeUnknown, "outcome unknown: %s, and no response followed within %s",
			cause.Message, cancelTimeout)
		response.Err.Reason = cause.Reason
		return response
	}
}

// attributeToTimeout corrects err, which may be nil, if the deadline of ctx has caused the cancellation that it reports.
func attributeToTimeout(ctx context.Context, err *txerror.Error) *txerror.Error {
	if err == nil || err.Code != txerror.Canceled || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return err
	}
	wait, isCancellation := strings.CutPrefix(err.Message, protocol.ErrRequestCanceled.Message)
	if !isCancellation {
		return err
	}
	return txerror.NewTimeout(txerror.Canceled, "the request reached its timeout%s", wait)
}

// hasEffect reports whether a request of the given kind can change what a transaction commits.
func hasEffect(kind protocol.RequestKind) bool {
	switch kind {
	case protocol.RequestRunSnapshot, protocol.RequestBegin, protocol.RequestRenew, protocol.RequestGetOutcome, protocol.RequestAwaitRelease,
		protocol.RequestReadFeed:
		return false
	default:
		return true
	}
}

func newErrorResponse(code txerror.Code, format string, arguments ...any) protocol.Response {
	return protocol.Response{Err: txerror.New(code, format, arguments...)}
}

func newCanceledResponse(ctx context.Context) protocol.Response {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return protocol.Response{Err: txerror.NewTimeout(txerror.Canceled, "the request reached its timeout: %v", context.Cause(ctx))}
	}
	return newErrorResponse(txerror.Canceled, "request canceled: %v", context.Cause(ctx))
}
