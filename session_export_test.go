package fencetx

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// guardMarkRemover sends a guard as an ordinary subtransaction, which is how a coordinator of release 57c3b73 treats it.
type guardMarkRemover struct{ hosting.Dispatcher }

func (r guardMarkRemover) Dispatch(ctx context.Context, request protocol.Request) protocol.Response {
	if request.Kind == protocol.RequestBeginChild {
		request.Arguments = nil
	}
	return r.Dispatcher.Dispatch(ctx, request)
}

// RemoveGuardMarks must precede the first session of c.
func (c *Client) RemoveGuardMarks() { c.dispatcher = guardMarkRemover{c.dispatcher} }
