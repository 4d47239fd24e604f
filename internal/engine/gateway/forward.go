package gateway

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/network/route"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// checkInterval separates the checks of a forwarded request. An unsent one fails at the first.
	checkInterval = 1500 * time.Millisecond
	// cancelTimeout is how long the leader has to answer a cancelled request.
	cancelTimeout = 500 * time.Millisecond
)

// forward is a request on its way to a coordinator's leader.
type forward struct {
	gateway    *Gateway
	message    protocol.Forward
	done       func(protocol.Response)
	isCanceled bool
	// isOffloaded reports that the request could run without this coordinator. resubmitted is its ticket once it does.
	isOffloaded bool
	resubmitted activity.Ticket
	// refusals has the coordinators that refused to begin the transaction.
	refusals []ident.GroupID
	delivery route.Delivery
	timer    timer.Timer
	link     container.Link[activity.Ticket]
	// creditWaiter is nil unless the request has waited for credit. creditSequence is the result of admission.Gate.ChargeCall.
	creditWaiter   *admission.Waiter
	creditSequence uint32
}

type inboundID struct {
	from ident.NodeID
	id   uint64
}

func (g *Gateway) startForward(group ident.GroupID, request *protocol.Request, done func(protocol.Response)) *forward {
	g.nextID++
	f := &forward{gateway: g, message: protocol.Forward{ID: g.nextID, Coordinator: group, Request: request}, done: done}
	g.outbound[g.nextID] = f
	g.waiting.PushBack(&f.link, f)
	f.setTimer(checkInterval)
	f.dispatchWithCredit()
	return f
}

func (f *forward) setTimer(delay time.Duration) {
	f.gateway.env.Timers.Set(&f.timer, f.gateway.env.Clock.GetNow().Add(delay), f)
}

func (f *forward) stopTracking() {
	delete(f.gateway.outbound, f.message.ID)
	f.link.Remove()
	f.timer.Stop()
	f.delivery.Finish()
	if f.creditWaiter != nil {
		f.creditWaiter.Withdraw()
	}
}

func (f *forward) finishRequest(response protocol.Response) {
	f.stopTracking()
	f.done(response)
}

// Transmit implements route.Owner.
func (f *forward) Transmit(node ident.NodeID) {
	f.creditSequence = f.gateway.env.Gate.ChargeCall(f.message.Coordinator, node, len(f.message.Request.Arguments))
	f.gateway.env.Links.Send(node, &f.message)
}

// HandleLoss implements route.Owner. It also handles a request that was never sent.
func (f *forward) HandleLoss() {
	if f.isOffloaded && f.delivery.Node == 0 && !f.isCanceled {
		f.resubmitRequest()
	} else {
		f.failRequest()
	}
}

func (f *forward) failRequest() {
	request, name := f.message.Request, f.gateway.env.Topology.GetGroup(f.message.Coordinator).Name
	err := txerror.New(txerror.OutcomeUnknown, "the leader of coordinator %s did not answer, and may have executed the request", name)
	switch {
	case f.delivery.Node == 0 && f.isCanceled:
		err = txerror.New(txerror.Canceled, "%s while waiting for a leader of coordinator %s",
			protocol.ErrRequestCanceled.Message, name)
	case f.delivery.Node == 0:
		err = txerror.New(txerror.Unavailable, "coordinator %s has no reachable leader", name)
	case request.Kind == protocol.RequestBegin || request.Kind == protocol.RequestRenew || request.Kind == protocol.RequestGetOutcome,
		request.Kind == protocol.RequestAwaitRelease || request.Kind == protocol.RequestFetchChanges,
		request.Kind == protocol.RequestRunSnapshot:
		err = txerror.New(txerror.Unavailable, "the leader of coordinator %s did not answer", name)
	}
	// A silent leader is cut off, or has lost its machine. The request has caused neither.
	if node := f.delivery.Node; node != 0 && !f.isCanceled && !f.isLeaderSilent() {
		err.Message += protocol.DescribeNodeLoss(f.gateway.env.Topology.GetNode(node).Name)
	}
	f.finishRequest(protocol.Response{Err: err, Age: request.Age})
}

func (f *forward) isLeaderSilent() bool {
	env := f.gateway.env
	return env.Clock.GetElapsed()-env.Links.GetLastHeard(f.delivery.Node) > checkInterval
}

// HandleTimer fails a request whose leader is unknown or silent. The route table probes a leader
// that owes an answer, so a reachable one is never silent for long.
func (f *forward) HandleTimer() {
	env := f.gateway.env
	if f.isCanceled || f.delivery.Node == 0 || f.isLeaderSilent() {
		f.HandleLoss()
		return
	}
	// The probe also reveals a lost frame on a link that carries nothing else.
	env.Routes.Probe(f.message.Coordinator)
	f.setTimer(checkInterval)
}

// Cancel implements activity.Ticket.
func (f *forward) Cancel() {
	if f.resubmitted != nil {
		f.resubmitted.Cancel()
	}
	if !f.link.IsLinked() || f.isCanceled {
		return
	}
	if f.isCanceled = true; f.delivery.Node == 0 {
		f.HandleLoss()
		return
	}
	f.gateway.env.Links.Send(f.delivery.Node,
		&protocol.Forward{ID: f.message.ID, Coordinator: f.message.Coordinator, Transaction: f.message.Request.Handle.Transaction})
	f.setTimer(cancelTimeout)
}

// HandleForward executes or cancels another node's request. It reports false if this node does not
// lead the coordinator, and the caller must then refuse the request.
func (g *Gateway) HandleForward(from ident.NodeID, message *protocol.Forward) (isHandled bool) {
	id := inboundID{from: from, id: message.ID}
	if message.Request == nil {
		if ticket := g.inbound[id]; ticket != nil {
			ticket.Cancel()
		}
		return true
	}
	leader := g.findLeader(message.Coordinator, message.Request)
	if leader == nil {
		return false
	}
	isDone := false
	sendResult := func(response protocol.Response) {
		isDone = true
		delete(g.inbound, id)
		g.env.Links.Send(from, &protocol.ForwardResult{ID: id.id, Response: response})
	}
	var ticket activity.Ticket
	if message.Request.Kind == protocol.RequestRunSnapshot {
		ticket = g.submitSnapshot(message.Request, sendResult)
	} else {
		ticket = g.runtime.Execute(leader, message.Request, sendResult)
	}
	if !isDone && ticket != nil {
		g.inbound[id] = ticket
	}
	return true
}

// HandleResult finishes or redirects a forwarded request.
func (g *Gateway) HandleResult(from ident.NodeID, result *protocol.ForwardResult) {
	f := g.outbound[result.ID]
	if f == nil || f.delivery.Node != from {
		return
	}
	g.env.Gate.Acknowledge(f.message.Coordinator, f.creditSequence)
	switch {
	case !result.IsRefused:
		f.finishRequest(result.Response)
	case f.isCanceled:
		f.delivery.Node = 0
		f.HandleLoss()
	case f.isOffloaded:
		g.env.Routes.RecordRefusal(&f.delivery)
		f.resubmitRequest()
	case f.message.Request.Kind == protocol.RequestBegin:
		f.redirectTransaction()
	case f.message.Request.Kind == protocol.RequestRun && g.env.Routes.GetLeader(f.message.Coordinator) == from:
		g.env.Routes.RecordRefusal(&f.delivery)
		f.redirectTransaction()
	default:
		g.env.Routes.Redispatch(&f.delivery)
	}
}

// redirectTransaction tries another coordinator, because a draining one refuses until its open transactions end, and
// an interim leader for up to a second.
func (f *forward) redirectTransaction() {
	routes := f.gateway.env.Routes
	if !slices.Contains(f.refusals, f.message.Coordinator) {
		f.refusals = append(f.refusals, f.message.Coordinator)
	}
	group := f.gateway.findSettledCoordinator(f.refusals)
	if group == 0 {
		routes.Redispatch(&f.delivery)
		return
	}
	routes.Probe(f.message.Coordinator)
	f.message.Coordinator = group
	routes.Dispatch(&f.delivery, group, f)
}
