package service

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestQueryReachesOnlyPublishedRecords(t *testing.T) {
	s := &Service{policy: nodeapi.Policy{PublicPrefixes: []string{"p/"}, ReservedPrefixes: []string{"p/r"},
		Indexes: []protocol.IndexDefinition{{Name: "public", Prefix: "p/a"}, {Name: "private", Prefix: "q/"}}}}
	for selection, isAllowed := range map[query.Request]bool{
		{Prefix: "p/a"}: true, {Start: "p/", End: "p/r"}: true, {Prefix: "p/", Start: "p/s"}: true, {Affinity: "q", Prefix: "p/a"}: true,
		{}: false, {Prefix: "p/"}: false, {Prefix: "p/r1"}: false, {Start: "p/s"}: false, {Affinity: "p/a"}: false,
		{Index: "public"}: true, {Index: "private", Prefix: "p/a"}: false,
	} {
		request := protocol.Request{Kind: protocol.RequestCall, Procedure: query.ProcedureName, Arguments: selection.Encode()}
		err := txerror.Convert(s.admitRequest(sender{Caller: auth.Anonymous}, &request))
		if (err == nil) != isAllowed || err != nil && err.Code != txerror.PermissionDenied {
			t.Errorf("request %+v has error %v, expected isAllowed=%t", selection, err, isAllowed)
		}
	}
	access := protocol.Request{Kind: protocol.RequestAccess, Operation: protocol.Operation{Key: protocol.NewApplicationKey("", "p/a", "q")}}
	if err := txerror.Convert(s.admitRequest(sender{Caller: auth.Anonymous}, &access)); err == nil || err.Code != txerror.PermissionDenied {
		t.Errorf("an unpublished name with a published affinity has error %v", err)
	}
}
