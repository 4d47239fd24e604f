package dispatch

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Submitter is the part of a node that accepts requests. engine.Engine documents the methods. Ticket is
// a type parameter so that a client does not link the engine.
type Submitter[Ticket any] interface {
	Submit(request *protocol.Request, done func(protocol.Response)) Ticket
	Cancel(ticket Ticket)
}

// Local dispatches requests to a node in the same process.
type Local[Ticket any] struct{ Submitter Submitter[Ticket] }

// Dispatch submits request and returns the response.
func (l Local[Ticket]) Dispatch(ctx context.Context, request protocol.Request) protocol.Response {
	if ctx.Err() != nil {
		return newCanceledResponse(ctx)
	}
	w := newWaiter()
	ticket := l.Submitter.Submit(&request, w.deliver)
	return w.awaitResponse(ctx, request.Kind, func() { l.Submitter.Cancel(ticket) })
}
