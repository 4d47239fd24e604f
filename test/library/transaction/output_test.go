package transaction_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// The reads add up to more than a transaction's limit for outputs that it has not received.
func TestReceivedOutputsAreNotCharged(t *testing.T) {
	virtualtest.Run(t, testReceivedOutputsAreNotCharged)
}

func testReceivedOutputsAreNotCharged(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	session, err := cluster.GetClient(0).Begin(ctx)
	fixture.RequireNoError(t, err)
	fixture.RequireNoError(t, session.Put(ctx, key, make([]byte, 1<<20)))
	_, err = session.BeginChild(ctx)
	fixture.RequireNoError(t, err)
	for range 520 {
		_, err = session.Get(ctx, key)
		fixture.RequireNoError(t, err)
	}
	fixture.RequireNoError(t, session.Abort(ctx))
}
