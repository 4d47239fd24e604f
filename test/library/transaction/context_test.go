package transaction_test

import (
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestCalleeReportsTheDeadlineOfItsCallersContextAsCanceled(t *testing.T) {
	virtualtest.Run(t, testCalleeReportsTheDeadlineOfItsCallersContextAsCanceled)
}

func testCalleeReportsTheDeadlineOfItsCallersContextAsCanceled(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	key, causes := fencetx.Key{Site: "site-02", Name: "record"}, make(chan error, 1)
	err := fixture.RunRoot(ctx, cluster.GetClient(0), func(ctx context.Context, tx *fencetx.Tx) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return fixture.CallAt(ctx, tx, key, func(ctx context.Context, _ *fencetx.Tx) error {
			cluster.IsolateNode(0) // The caller's own cancellation must not arrive first.
			<-ctx.Done()
			causes <- context.Cause(ctx)
			return ctx.Err()
		}, fencetx.WithLongRunning())
	}, fencetx.WithMaxAttempts(1))
	if err == nil {
		t.Error("the call across a cut link succeeded")
	}
	cause := fixture.ReceiveValue(ctx, t, causes)
	fixture.CheckError(t, cause, fencetx.ErrCanceled)
	fixture.CheckError(t, cause, context.DeadlineExceeded)
}
