package session_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestServiceKeepsParentWithoutKey(t *testing.T) {
	virtualtest.Run(t, testServiceKeepsParentWithoutKey)
}

func testServiceKeepsParentWithoutKey(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	httpClient := &http.Client{Transport: virtualtest.NewTransport(t)}
	owner, service := rpc.NewTransactionServiceClient(httpClient, cluster.GetURL(0)), rpc.NewTransactionServiceClient(httpClient, cluster.GetURL(1))
	for _, test := range []struct {
		ownerKey, abortKey  uint64
		keepParent, commits bool
	}{
		{0, 0, true, false},
		{0, 7, true, false},
		{7, 0, true, false},
		{7, 8, true, false},
		{7, 7, false, false},
		{7, 7, true, true},
	} {
		top, err := owner.Begin(ctx, connect.NewRequest(&rpc.BeginRequest{}))
		fixture.RequireNoError(t, err)
		begin := &rpc.BeginChildRequest{Handle: top.Msg.Handle, RollbackOnFailure: true, KeepParentKey: test.ownerKey}
		child, err := owner.BeginChild(ctx, connect.NewRequest(begin))
		fixture.RequireNoError(t, err)
		abort := &rpc.AbortRequest{Handle: child.Msg.Handle, KeepParent: test.keepParent, KeepParentKey: test.abortKey}
		_, err = service.Abort(ctx, connect.NewRequest(abort))
		fixture.RequireNoError(t, err)
		_, err = owner.Commit(ctx, connect.NewRequest(&rpc.CommitRequest{Handle: top.Msg.Handle}))
		if (err == nil) != test.commits || err != nil && connect.CodeOf(err) != connect.CodeAborted {
			t.Errorf("%+v: the owner's Commit returned %v", test, err)
		}
	}
}
