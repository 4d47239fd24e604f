package fencetx_test

import (
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestCalleeReportsTheDeadlineOfItsCallersContextAsCanceled(t *testing.T) {
	virtualtest.Run(t, testCalleeReportsTheDeadlineOfItsCallersContextAsCanceled)
}

func testCalleeReportsTheDeadlineOfItsCallersContextAsCanceled(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	key, causes := fencetx.Key{Site: "site-02", Name: "record"}, make(chan error, 1)
	err := runRoot(ctx, cluster.GetClient(0), func(ctx context.Context, tx *fencetx.Tx) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return callAt(ctx, tx, key, func(ctx context.Context, _ *fencetx.Tx) error {
			cluster.IsolateNode(0) // The caller's own cancellation must not arrive first.
			<-ctx.Done()
			causes <- context.Cause(ctx)
			return ctx.Err()
		}, fencetx.WithLongRunning())
	}, fencetx.WithMaxAttempts(1))
	if err == nil {
		t.Error("the call across a cut link succeeded")
	}
	cause := receiveValue(ctx, t, causes)
	checkError(t, cause, fencetx.ErrCanceled)
	checkError(t, cause, context.DeadlineExceeded)
}
