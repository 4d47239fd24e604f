package fencetx_test

import (
	"context"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestInnerRunCommitsAlone(t *testing.T) { virtualtest.Run(t, testInnerRunCommitsAlone) }

func testInnerRunCommitsAlone(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.GetClient(0)
	doNothing := func(context.Context, *fencetx.Tx) error { return nil }
	checkContext := func(ctx context.Context, _ *fencetx.Tx) error {
		checkError(t, runRoot(ctx, client, doNothing), fencetx.ErrInvalidArgument)
		checkError(t, client.RunTransaction(context.WithoutCancel(ctx), doNothing), fencetx.ErrInvalidArgument)
		_, err := client.Begin(ctx)
		checkError(t, err, fencetx.ErrInvalidArgument)
		return errors.Join(runRoot(ctx, client, doNothing, fencetx.WithSnapshot()), runRoot(fencetx.DetachContext(ctx), client, doNothing))
	}
	body := func(ctx context.Context, tx *fencetx.Tx) error {
		return errors.Join(checkContext(ctx, tx), tx.RunChild(ctx, checkContext))
	}
	requireNoError(t, runRoot(ctx, client, body))
	requireNoError(t, client.RunTransaction(ctx, body))
}
