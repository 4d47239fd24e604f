package session_test

import (
	"errors"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestServiceKeepsParentWithoutKey(t *testing.T) {
	virtualtest.Run(t, testServiceKeepsParentWithoutKey)
}

func testServiceKeepsParentWithoutKey(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	httpClient := &http.Client{Transport: virtualtest.NewTransport(t)}
	owner, service := rpc.NewTransactionServiceClient(httpClient, cluster.GetURL(0)), rpc.NewTransactionServiceClient(httpClient, cluster.GetURL(1))
	top, err := owner.Begin(ctx, connect.NewRequest(&rpc.BeginRequest{}))
	fixture.RequireNoError(t, err)
	child, err := owner.BeginChild(ctx, connect.NewRequest(&rpc.BeginChildRequest{Handle: top.Msg.Handle, RollbackOnFailure: true}))
	fixture.RequireNoError(t, err)
	_, err = service.Abort(ctx, connect.NewRequest(&rpc.AbortRequest{Handle: child.Msg.Handle, KeepParent: true}))
	fixture.RequireNoError(t, err)
	var violation error
	if _, err = owner.Commit(ctx, connect.NewRequest(&rpc.CommitRequest{Handle: top.Msg.Handle})); err == nil {
		violation = errors.New("the owner has committed without the child that its service aborted")
	}
	knownbug.ExpectFailure(t, "service-keeps-parent-without-key", violation)
}
