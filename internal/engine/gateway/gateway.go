// Package gateway takes clients' requests at any node to the node that can execute them.
//
// A snapshot transaction runs where it arrives or, with relays, at a coordinator's leader. That node proves its result fresh (rule N1).
// Every other request runs at a coordinator's leader, which holds the transaction's deadlines (rule F3).
// A slow or busy node offloads new transactions of both kinds to its neighbours.
// A forwarded request whose answer is lost fails with txerror.OutcomeUnknown, unless it can have no lasting effect.
package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/feed"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxClockWait is how long a snapshot waits for the clock to pass its MinTimestamp.
	maxClockWait = time.Second
	// maxRenewHandles bounds the handles of one request.
	maxRenewHandles = 1 << 18
)

var errAbandoned = txerror.New(txerror.Unavailable, "the request was abandoned while it waited")

// Gateway is the entry of one node's clients.
type Gateway struct {
	env     *environment.Environment
	runtime *activity.Runtime
	// coordinators has the node's coordinator replicas, those of its own site first.
	coordinators []*coordinator.Replica
	rotation     int
	offloader    offloader

	nextID   uint64
	outbound map[uint64]*forward
	inbound  map[inboundID]activity.Ticket
	// waiting has the requests that the runtime does not know, for Close.
	waiting container.List[activity.Ticket]

	queries *commitQueries
	// margins has an element for each procedure whose snapshots have needed one.
	margins map[string]*margin
	// repeats has the snapshots that Advance runs again.
	repeats container.List[*freshSnapshot]

	feed *feed.Merger
}

// New returns a gateway of a node without coordinator replicas.
func New(env *environment.Environment, runtime *activity.Runtime) *Gateway {
	g := &Gateway{env: env, runtime: runtime, nextID: env.Random.Uint64(), queries: newCommitQueries(env), margins: map[string]*margin{},
		outbound: map[uint64]*forward{}, inbound: map[inboundID]activity.Ticket{}}
	g.feed = feed.NewMerger(env, g.submitFeedRequest, g.refuseFeedStart)
	return g
}

// SetCoordinators replaces the node's coordinator replicas. Those whose home is the node's site come first.
func (g *Gateway) SetCoordinators(coordinators []*coordinator.Replica) { g.coordinators = coordinators }

func (g *Gateway) validateRequest(request *protocol.Request) *txerror.Error {
	switch {
	case request.Kind < protocol.RequestRun || request.Kind >= protocol.RequestFetchChanges:
		return txerror.New(txerror.InvalidArgument, "request kind %d is unknown", request.Kind)
	case len(request.Procedure) > protocol.MaxKeyBytes:
		return txerror.New(txerror.InvalidArgument, "procedure name has %d bytes, above the limit %d", len(request.Procedure), protocol.MaxKeyBytes)
	case len(request.Arguments) > protocol.MaxPayloadBytes && request.GetInputLength() > protocol.MaxPayloadBytes:
		return txerror.New(txerror.InvalidArgument, "arguments have %d bytes, above the limit %d", request.GetInputLength(), protocol.MaxPayloadBytes)
	case request.Timeout < 0 || request.MaxStaleness < 0:
		return txerror.New(txerror.InvalidArgument, "timeout %s or maximum staleness %s is negative", request.Timeout, request.MaxStaleness)
	case len(request.Handles) > maxRenewHandles:
		return txerror.New(txerror.InvalidArgument, "handle count %d is above the limit %d", len(request.Handles), maxRenewHandles)
	case request.Kind == protocol.RequestAccess:
		return request.Operation.Validate()
	case request.Kind == protocol.RequestEmit:
		_, err := changefeed.ParseEvent(request.Arguments)
		return err
	default:
		return nil
	}
}

// Submit starts request and calls done exactly once. The result may be nil.
func (g *Gateway) Submit(request *protocol.Request, done func(protocol.Response)) activity.Ticket {
	if err := g.validateRequest(request); err != nil {
		done(protocol.Response{Err: err})
		return nil
	}
	if self := g.env.Topology.GetNode(g.env.Self); self.IsRemoved {
		done(protocol.Response{Err: protocol.NewRemovedNodeError(self.Name)})
		return nil
	}
	switch request.Kind {
	case protocol.RequestRun, protocol.RequestRunSnapshot, protocol.RequestBegin:
		return g.submitTransaction(request, done, true)
	case protocol.RequestReadFeed:
		return g.feed.ReadPage(request.Arguments, done)
	case protocol.RequestRenew:
		g.submitRenew(request, done)
		return nil
	default:
		return g.submitTo(request.Handle.Transaction.Coordinator, request, done)
	}
}

// chooseCoordinator prefers one that this node leads. An interactive transaction goes to a leader at
// its home, if possible of the node's own site, because it would delay any other leader's handover.
func (g *Gateway) chooseCoordinator(request *protocol.Request) ident.GroupID {
	site := g.env.Topology.GetNode(g.env.Self).Site
	for _, replica := range g.coordinators {
		if leader := replica.GetLeader(); leader != nil && isAccepted(leader, request) &&
			(request.Kind == protocol.RequestRun || g.env.Topology.GetGroup(leader.GetGroup()).Site == site) {
			return leader.GetGroup()
		}
	}
	g.rotation++
	if request.Kind == protocol.RequestBegin {
		if group := g.findSettledCoordinator(nil); group != 0 {
			return group
		}
	}
	candidates := g.env.Topology.Sites[site].Coordinators
	group := candidates[g.rotation%len(candidates)]
	if !g.env.Routes.IsRefusing(group) {
		return group
	}
	g.env.Routes.Probe(group)
	return cmp.Or(g.findSettledCoordinator([]ident.GroupID{group}), group)
}

// findSettledCoordinator returns a coordinator, not in excluded, that another node leads at its home, or
// 0. It searches this node's site and then the nearest ones. A leader elsewhere is temporary, and
// a leader on this node has already refused the request.
func (g *Gateway) findSettledCoordinator(excluded []ident.GroupID) ident.GroupID {
	layout := g.env.Topology
	home := &layout.Sites[layout.GetNode(g.env.Self).Site]
	for _, replica := range layout.GetGroup(home.Coordinators[0]).Replicas {
		candidates := layout.Sites[layout.GetNode(replica).Site].Coordinators
		for index := range candidates {
			group := layout.GetGroup(candidates[(g.rotation+index)%len(candidates)])
			switch {
			case group.Replicas[0] == g.env.Self || slices.Contains(excluded, group.ID):
			case g.env.Routes.GetLeader(group.ID) == group.Replicas[0]:
				return group.ID
			default:
				// No request would otherwise reveal that the leadership has returned.
				g.env.Routes.Probe(group.ID)
			}
		}
	}
	return 0
}

func isAccepted(leader *coordinator.Leader, request *protocol.Request) bool {
	switch request.Kind {
	case protocol.RequestRun, protocol.RequestBegin:
		return leader.IsAccepting(request.Kind == protocol.RequestBegin)
	case protocol.RequestRunSnapshot, protocol.RequestFetchChanges, protocol.RequestAnnounce:
		return true
	default:
		// An interim leader would report a transaction of the reserved term as aborted.
		return !leader.IsInterim()
	}
}

// findLeader returns the leader of group if it is on this node and accepts request.
func (g *Gateway) findLeader(group ident.GroupID, request *protocol.Request) *coordinator.Leader {
	for _, replica := range g.coordinators {
		if leader := replica.GetLeader(); leader != nil && leader.GetGroup() == group && isAccepted(leader, request) {
			return leader
		}
	}
	return nil
}

func (g *Gateway) submitTo(group ident.GroupID, request *protocol.Request, done func(protocol.Response)) activity.Ticket {
	if err := keyspace.CheckGroupIsKnown(g.env.Topology, group); err != nil && g.runtime.MayHaveIssuedHandle(request) {
		done(protocol.Response{Err: err})
		return nil
	}
	if !g.env.HasRole(group, topology.RoleCoordinator) {
		done(g.runtime.RefuseCoordinator(group, request))
		return nil
	}
	if leader := g.findLeader(group, request); leader != nil {
		return g.runtime.Execute(leader, request, done)
	}
	return g.startForward(group, request, done)
}

// submitRenew sends one request to each coordinator of the handles and merges the responses.
func (g *Gateway) submitRenew(request *protocol.Request, done func(protocol.Response)) {
	var groups []ident.GroupID
	indexes := map[ident.GroupID][]int{}
	for index, handle := range request.Handles {
		group := handle.Transaction.Coordinator
		if indexes[group] == nil {
			groups = append(groups, group)
		}
		indexes[group] = append(indexes[group], index)
	}
	merged := protocol.Response{Deadline: g.env.Settings.Deadline}
	remaining := len(groups) + 1
	countResponse := func() {
		if remaining--; remaining == 0 {
			done(merged)
		}
	}
	for _, group := range groups {
		part := &protocol.Request{Kind: protocol.RequestRenew, Principal: request.Principal}
		for _, index := range indexes[group] {
			part.Handles = append(part.Handles, request.Handles[index])
		}
		g.submitTo(group, part, func(response protocol.Response) {
			merged.Ended = appendEnded(merged.Ended, &response, indexes[group])
			countResponse()
		})
	}
	countResponse()
}

// appendEnded appends the result of renewing the handles at indexes.
func appendEnded(merged []protocol.Ended, response *protocol.Response, indexes []int) []protocol.Ended {
	if response.Err != nil {
		outcome := protocol.OutcomeOpen
		if response.Err.Code == txerror.NotFound || response.Err.Reason == protocol.ReasonUnknownHandle {
			outcome = protocol.OutcomeUnknown
		}
		for _, index := range indexes {
			merged = append(merged, protocol.Ended{Index: index, Outcome: outcome, Cause: response.Err})
		}
	}
	for _, ended := range response.Ended {
		if ended.Index < len(indexes) {
			ended.Index = indexes[ended.Index]
			merged = append(merged, ended)
		}
	}
	return merged
}

// clockWait is a snapshot request that waits for the clock. A client never advances it (rule F1).
type clockWait struct {
	gateway *Gateway
	request *protocol.Request
	done    func(protocol.Response)
	timer   timer.Timer
	link    container.Link[activity.Ticket]
	ticket  activity.Ticket
}

// isClockReady is false for a stale snapshot until the clock has caught up after a restart, because only the clock bounds its age.
func (g *Gateway) isClockReady(request *protocol.Request) bool {
	return (request.MaxStaleness == 0 || g.env.Clock.IsConfirmed()) && request.MinTimestamp <= g.env.Clock.GetNow()
}

func (g *Gateway) submitSnapshot(request *protocol.Request, done func(protocol.Response)) activity.Ticket {
	if g.isClockReady(request) {
		return g.executeSnapshot(request, done)
	}
	wait := &clockWait{gateway: g, request: request, done: done}
	g.waiting.PushBack(&wait.link, wait)
	g.env.Timers.Set(&wait.timer, min(request.MinTimestamp, g.env.Clock.GetNow().Add(maxClockWait)), wait)
	return wait
}

func (w *clockWait) HandleTimer() {
	g := w.gateway
	w.link.Remove()
	if g.isClockReady(w.request) {
		w.ticket = g.executeSnapshot(w.request, w.done)
		return
	}
	if !g.env.Clock.IsConfirmed() {
		w.done(protocol.Response{Err: txerror.New(txerror.Unavailable, "node %s has not recovered since its start", g.env.Topology.GetNode(g.env.Self).Name)})
		return
	}
	g.refuseTimestamp(w.request.MinTimestamp, w.done)
}

func (w *clockWait) Cancel() {
	if w.link.IsLinked() {
		w.failRequest(protocol.ErrRequestCanceled)
	} else if w.ticket != nil {
		w.ticket.Cancel()
	}
}

func (w *clockWait) failRequest(err *txerror.Error) {
	w.link.Remove()
	w.timer.Stop()
	w.done(protocol.Response{Err: err})
}

// Close fails the requests that wait for another node or for the clock.
func (g *Gateway) Close() {
	g.feed.Close(errAbandoned)
	for g.waiting.GetLength() > 0 {
		switch request := g.waiting.GetFront().(type) {
		case *forward:
			request.failRequest()
		case *clockWait:
			request.failRequest(errAbandoned)
		case *freshSnapshot:
			request.finishRequest(protocol.Response{Err: errAbandoned})
		default:
			invariant.Fail("a waiting request has the unexpected type %T", request)
		}
	}
}
