package service

import (
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

func (s *Service) authorizeProcedure(caller *auth.Caller, request *protocol.Request) error {
	name := request.Procedure
	if name == query.ProcedureName {
		return s.authorizeQuery(caller, request)
	}
	if name == topologyrecord.SitesProcedureName && request.Kind == protocol.RequestRunSnapshot {
		if caller.CheckRight(auth.RightOperator) == nil {
			return nil
		}
		return caller.CheckRight(auth.RightApplication)
	}
	if strings.HasPrefix(name, protocol.OperatorPrefix) {
		return caller.CheckRight(auth.RightOperator)
	}
	if err := caller.CheckRight(auth.RightApplication); err != nil || name == idempotency.DeleteProcedure {
		return err
	}
	name = request.GetProcedureName()
	switch isPublic, exists := s.policy.IsPublic[name]; {
	case isPublic && slices.Contains(s.policy.FaultProcedures, name):
		return caller.CheckRight(auth.RightOperator)
	case isPublic:
		return nil
	case exists:
		return txerror.New(txerror.PermissionDenied, "procedure %q is internal; only one that is registered with RegisterPublic accepts a client's call", name)
	default:
		// An upgraded node may host it, but only that node's policy could say whether it is public.
		return protocol.NewUnknownProcedureError(name, s.node.Name)
	}
}

func (s *Service) authorizeRecord(caller *auth.Caller, name string) error {
	if err := caller.CheckRight(auth.RightApplication); err != nil {
		return err
	}
	isPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	switch {
	case slices.ContainsFunc(s.policy.ReservedPrefixes, isPrefix):
		return txerror.New(txerror.PermissionDenied, "record %.64q is reserved for the application's procedures", name)
	case s.isDevelopment || slices.ContainsFunc(s.policy.PublicPrefixes, isPrefix):
		return nil
	default:
		return txerror.New(txerror.PermissionDenied, "record %.64q has none of the prefixes %q that the application passed to Registry.PublishRecords", name, s.policy.PublicPrefixes)
	}
}

func (s *Service) getTopicAccess(topic string) hosting.TopicAccess {
	if access, isRegistered := s.policy.Topics[topic]; isRegistered {
		return access
	}
	return hosting.TopicAccess{CanRead: s.isDevelopment, CanEmit: s.isDevelopment}
}

func (s *Service) authorizeEvent(caller *auth.Caller, arguments []byte) error {
	event, err := changefeed.ParseEvent(arguments)
	if err != nil {
		return err
	}
	if !s.getTopicAccess(string(event.Topic)).CanEmit {
		return txerror.New(txerror.PermissionDenied, "topic %.64q is not registered with CanEmit, so only a procedure may emit to it", event.Topic)
	}
	return caller.CheckRight(auth.RightApplication)
}

// authorizeFeed lets an operator read every topic, as a backup shows every record.
func (s *Service) authorizeFeed(caller *auth.Caller, arguments []byte) error {
	query, err := changefeed.ParseQuery(arguments)
	if err != nil {
		return err
	}
	if err := caller.CheckRight(auth.RightOperator); err == nil || len(query.Topics) == 0 {
		return err
	}
	for _, topic := range query.Topics {
		if !s.getTopicAccess(topic).CanRead {
			return txerror.New(txerror.PermissionDenied, "topic %.64q is not registered with CanRead, so only an operator may read it", topic)
		}
	}
	return caller.CheckRight(auth.RightApplication)
}
