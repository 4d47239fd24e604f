package service

import (
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

func (s *Service) authorizeProcedure(caller *auth.Caller, request *protocol.Request) error {
	name := request.Procedure
	if strings.HasPrefix(name, protocol.OperatorPrefix) {
		return caller.CheckRight(auth.RightOperator)
	}
	if err := caller.CheckRight(auth.RightApplication); err != nil || name == idempotency.DeleteProcedure {
		return err
	}
	name = request.GetProcedureName()
	switch isPublic, exists := s.policy.IsPublic[name]; {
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
