package service

import (
	"cmp"
	"context"
	"path"

	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

// sender is the network client of a request.
type sender struct {
	*auth.Caller
	origin audit.Origin
}

func getSender(ctx context.Context) sender {
	return sender{Caller: auth.GetCaller(ctx), origin: audit.GetContextOrigin(ctx)}
}

// operationPaths has the method of the transaction service for each operation.
var operationPaths = map[protocol.OperationKind]string{
	protocol.OperationGet:          rpc.TransactionServiceGetProcedure,
	protocol.OperationGetForUpdate: rpc.TransactionServiceGetProcedure,
	protocol.OperationAdd:          rpc.TransactionServiceAddProcedure,
}

// getMethodPath returns the method by which a token's list names request, or "" unless that accesses a record or a topic.
func getMethodPath(request *protocol.Request) string {
	switch operation := &request.Operation; {
	case request.Kind == protocol.RequestEmit:
		return rpc.TransactionServiceEmitProcedure
	case request.Kind == protocol.RequestReadFeed:
		return rpc.TransactionServiceReadFeedProcedure
	case request.Kind != protocol.RequestAccess:
		return ""
	case operation.Kind == protocol.OperationPut && operation.Value.Kind == protocol.ValueAbsent:
		return rpc.TransactionServiceDeleteProcedure
	default:
		return cmp.Or(operationPaths[operation.Kind], rpc.TransactionServicePutProcedure)
	}
}

// startsWork is false for the requests that renew or end a transaction. A rate limit would only prolong its locks.
func startsWork(kind protocol.RequestKind) bool {
	switch kind {
	case protocol.RequestCommit, protocol.RequestAbort, protocol.RequestRenew, protocol.RequestGetOutcome,
		protocol.RequestAwaitRelease, protocol.RequestCancelChild:
		return false
	default:
		return true
	}
}

// describeAction returns the audit.Event.Action of request.
func describeAction(request *protocol.Request) string {
	if request.Procedure != "" {
		return request.GetProcedureName()
	}
	return path.Base(cmp.Or(getMethodPath(request), rpc.TransactionServiceName))
}

func (s *Service) auditRequest(from sender, kind audit.Kind, request *protocol.Request, detail string) {
	if from.GetIdentity() != nil {
		s.Audit.Record(audit.Event{Origin: from.origin, Kind: kind, Token: from.Name, Action: describeAction(request), Detail: detail})
	}
}

// auditFailure records a procedure's refusal of its caller. It does not block.
func (s *Service) auditFailure(from sender, request *protocol.Request, err *txerror.Error) {
	if err != nil && err.Code == txerror.PermissionDenied {
		s.auditRequest(from, audit.KindRefusal, request, err.Message)
	}
}

// NewLocalDispatcher returns the dispatcher of the node's own client. Its requests need no right, but they run on
// behalf of the caller of their context.
func (s *Service) NewLocalDispatcher() nodeapi.Dispatcher { return localDispatcher{s} }

type localDispatcher struct{ service *Service }

func (d localDispatcher) Dispatch(ctx context.Context, request protocol.Request) protocol.Response {
	caller := protocol.GetCaller(ctx)
	if request.Principal == "" {
		request.Principal = caller.GetPrincipal()
	}
	if request.Principal != "" {
		request.ClientAddress = audit.GetContextOrigin(ctx).Address
	}
	response := dispatch.Local[engine.Ticket]{Submitter: d.service.submitter}.Dispatch(ctx, request)
	if response.Err != nil {
		d.service.auditFailure(getSender(ctx), &request, response.Err)
	} else if request.Kind == protocol.RequestReadFeed {
		response.Result = d.service.filterPage(caller, response.Result)
	}
	return response
}

// filterPage removes the events that caller, which may be nil, must not read from an encoded page of the feed.
func (s *Service) filterPage(caller *protocol.Caller, encoded []byte) []byte {
	if caller == nil || len(encoded) == 0 {
		return encoded
	}
	filters := map[string]nodeapi.EventFilter{}
	for topic, newFilter := range s.policy.EventFilters {
		if filter := newFilter(caller); filter != nil {
			filters[topic] = filter
		}
	}
	if len(filters) == 0 {
		return encoded
	}
	page := changefeed.ReadPage(&wire.Reader{Data: encoded})
	var changes, events wire.Writer
	for coordinator, change := range page.IterateChanges() {
		events.Reset()
		for event := range change.IterateEvents() {
			if isVisible := filters[string(event.Topic)]; isVisible == nil || isVisible(event.Key, event.Value) {
				changefeed.PutEvent(&events, string(event.Topic), string(event.Key), event.Value)
			}
		}
		if change.Events = events.Data; len(change.Events) > 0 {
			protocol.PutGroup(&changes, coordinator)
			changefeed.PutChange(&changes, change)
		}
	}
	page.Changes = changes.Data
	return page.Encode()
}
