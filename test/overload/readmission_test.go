package overload

import (
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestRetryWithoutCreditDoesNotRunItsProcedure(t *testing.T) {
	const capacity = 500
	f := startFixture(t, siteCount, false)
	f.retriesEveryRefusal = true
	for _, site := range []int{siteCount - 1, 0, 1} {
		f.getHomeNode(site).SetProcessor(harness.Processor{MessageCost: time.Microsecond, TaskCost: time.Second / capacity})
	}
	work := activity.Call{Shard: f.getShard(0), Procedure: "run",
		Arguments: f.registerBody(func(*activity.Activity) ([]byte, error) { return nil, nil })}
	var requestCount, runCount int
	load := f.startLoad(2*capacity, func() *txerror.Error {
		requestCount++
		return f.runTransaction(2+f.GetRandom().IntN(siteCount-3), "", func(a *activity.Activity) ([]byte, error) {
			runCount++
			return a.RunCall(context.Background(), work)
		})
	})
	f.RunFor(4 * time.Second)
	f.requireGoodput(f.measureLoads("overload", 3*time.Second, load)[0], 0.8*capacity)
	t.Logf("%d requests, %d runs of the procedure, %d refusals", requestCount, runCount, f.countRefusals())
	if limit := requestCount * 3 / 2; runCount > limit {
		t.Errorf("the procedure ran %d times for %d requests, expected at most %d", runCount, requestCount, limit)
	}
}
