package transaction_test

import (
	"context"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestInnerRunCommitsAlone(t *testing.T) { virtualtest.Run(t, testInnerRunCommitsAlone) }

func testInnerRunCommitsAlone(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.GetClient(0)
	doNothing := func(context.Context, *fencetx.Tx) error { return nil }
	checkContext := func(ctx context.Context, _ *fencetx.Tx) error {
		fixture.CheckError(t, fixture.RunRoot(ctx, client, doNothing), fencetx.ErrInvalidArgument)
		fixture.CheckError(t, client.RunTransaction(context.WithoutCancel(ctx), doNothing), fencetx.ErrInvalidArgument)
		_, err := client.Begin(ctx)
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
		return errors.Join(fixture.RunRoot(ctx, client, doNothing, fencetx.WithSnapshot()), fixture.RunRoot(fencetx.DetachContext(ctx), client, doNothing))
	}
	body := func(ctx context.Context, tx *fencetx.Tx) error {
		return errors.Join(checkContext(ctx, tx), tx.RunChild(ctx, checkContext))
	}
	fixture.RequireNoError(t, fixture.RunRoot(ctx, client, body))
	fixture.RequireNoError(t, client.RunTransaction(ctx, body))
}
