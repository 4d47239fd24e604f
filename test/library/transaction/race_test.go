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

// The race detector must accept memory that only a call and its reply order.
func TestCallOrdersMemoryBetweenNodesOfOneProcess(t *testing.T) {
	virtualtest.Run(t, testCallOrdersMemoryBetweenNodesOfOneProcess)
}

func testCallOrdersMemoryBetweenNodesOfOneProcess(t *testing.T) {
	const callCount = 20
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: time.Minute, StableLeaders: true})
	_, remote, _ := fixture.NewKeys(t)
	count := 0
	incrementCount := func(context.Context, *fencetx.Tx) error {
		count++
		return nil
	}
	fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.GetClient(0), func(ctx context.Context, tx *fencetx.Tx) (err error) {
		for count < callCount && err == nil {
			err = fixture.CallAt(ctx, tx, remote, incrementCount)
		}
		return err
	}))
	if count != callCount {
		t.Errorf("count is %d, expected %d", count, callCount)
	}
}
