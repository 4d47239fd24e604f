package harness

import (
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// Call is a client's request to a node.
type Call struct {
	completion
	process  *process
	ticket   engine.Ticket
	response protocol.Response
	// isAbandoned reports that the client no longer waits for the node's response.
	isAbandoned bool
}

// Submit sends request to the node. A stopped or paused node refuses it with Unavailable. If the node
// crashes before it responds, the error is OutcomeUnknown.
func (n *Node) Submit(request *protocol.Request) *Call {
	call := &Call{completion: completion{cluster: n.cluster}, process: n.process}
	if !n.IsRunning() {
		call.finishCall(protocol.Response{Err: txerror.New(txerror.Unavailable, "node %d is not running", n.id)})
		return call
	}
	owner := n.process
	owner.callCount++
	number := n.cluster.GetEventCount()
	n.cluster.Tracef("node %d receives request %d, kind=%d handle=%s", n.id, number, request.Kind, request.Handle.Transaction)
	call.ticket = owner.engine.Submit(request, func(response protocol.Response) {
		owner.callCount--
		n.cluster.Tracef("node %d answers request %d", n.id, number)
		if owner.isCrashed {
			response = protocol.Response{Err: txerror.New(txerror.OutcomeUnknown, "node %d crashed", n.id)}
		}
		call.finishCall(response)
	})
	return call
}

func (c *Call) finishCall(response protocol.Response) {
	if c.isAbandoned {
		return
	}
	if c.isDone {
		c.cluster.Failf("a request received a second response %+v after %+v", response, c.response)
		return
	}
	c.response = response
	c.markDone()
}

// WaitForResponse returns the response. Unless IsDone, the caller must be a task.
func (c *Call) WaitForResponse() protocol.Response {
	c.Wait()
	return c.response
}

// Cancel abandons the request, unless it is done or its node is paused. The response still arrives.
func (c *Call) Cancel() {
	if !c.isDone && !c.process.isPaused {
		c.process.engine.Cancel(c.ticket)
	}
}

// Abandon ends the call with err, unless it is done, as a client does whose node is silent. The node learns nothing.
func (c *Call) Abandon(err *txerror.Error) {
	if !c.isDone {
		c.finishCall(protocol.Response{Err: err})
		c.isAbandoned = true
	}
}
