package service

import (
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

func (s *Service) authorizeProcedure(caller sender, request *protocol.Request) error {
	name := request.Procedure
	if name == query.ProcedureName {
		return s.authorizeQuery(caller, request)
	}
	if name == topologyrecord.SitesProcedureName && request.Kind == protocol.RequestRunSnapshot {
		return caller.CheckRight(auth.RightApplication, auth.RightBackup)
	}
	if err := caller.CheckProcedure(request.GetProcedureName()); err != nil {
		return err
	}
	if strings.HasPrefix(name, protocol.OperatorPrefix) {
		return s.authorizeCommand(caller, request)
	}
	if err := caller.CheckRight(auth.RightApplication); err != nil || name == idempotency.DeleteProcedure {
		return err
	}
	name = request.GetProcedureName()
	switch isPublic, exists := s.policy.IsPublic[name]; {
	case isPublic && slices.Contains(s.policy.FaultProcedures, name):
		return s.authorizeCommand(caller, request)
	case isPublic:
		return nil
	case exists:
		return txerror.New(txerror.PermissionDenied, "procedure %q is internal; only one that is registered with RegisterPublic accepts a client's call", name)
	default:
		// An upgraded node may host it, but only that node's policy could say whether it is public.
		return protocol.NewUnknownProcedureError(name, s.node.Name)
	}
}

// authorizeCommand returns nil for an operator's procedure once the audit log has it.
func (s *Service) authorizeCommand(caller sender, request *protocol.Request) error {
	right := auth.RightOperator
	if backup.IsBackupRequest(request) {
		right = auth.RightBackup
	}
	if err := caller.CheckRight(right); err != nil {
		return err
	}
	s.auditRequest(caller, audit.KindCommand, request, "")
	return nil
}

func (s *Service) authorizeRecord(caller sender, name string) error {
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
		return txerror.New(txerror.PermissionDenied,
			"record %.64q has none of the prefixes %q that the application passed to Registry.PublishRecords", name, s.policy.PublicPrefixes)
	}
}

func (s *Service) getTopicAccess(topic string) nodeapi.TopicAccess {
	if access, isRegistered := s.policy.Topics[topic]; isRegistered {
		return access
	}
	return nodeapi.TopicAccess{CanRead: s.isDevelopment, CanEmit: s.isDevelopment}
}

func (s *Service) authorizeEvent(caller sender, arguments []byte) error {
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
func (s *Service) authorizeFeed(caller sender, request *protocol.Request) error {
	query, err := changefeed.ParseQuery(request.Arguments)
	if err != nil {
		return err
	}
	if caller.HasRight(auth.RightOperator) {
		s.auditRequest(caller, audit.KindRead, request, "")
		return nil
	} else if len(query.Topics) == 0 {
		return caller.CheckRight(auth.RightOperator)
	}
	for _, topic := range query.Topics {
		if !s.getTopicAccess(topic).CanRead {
			return txerror.New(txerror.PermissionDenied, "topic %.64q is not registered with CanRead, so only an operator may read it", topic)
		}
	}
	return caller.CheckRight(auth.RightApplication)
}
