package query_test

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestIndexPanicFailsRead(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) { checkIndexFailure(t, func() { panic("injected fault") }) })
}

func TestEndlessIndexFunctionFailsOnlyItsReads(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		var callCount atomic.Int64
		checkIndexFailure(t, func() {
			callCount.Add(1)
			<-t.Context().Done()
		})
		// The leader's checkpoint can coincide with the first read.
		if count := callCount.Load(); count > 4 {
			t.Errorf("%d calls of the function are blocked, expected one for each of 3 replicas and at most one more", count)
		}
	})
}

func TestIndexGoexitFailsRead(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) { checkIndexFailure(t, runtime.Goexit) })
}

// checkIndexFailure uses an index whose function calls injectFault for one record.
func checkIndexFailure(t *testing.T, injectFault func()) {
	const checkpointWait = 25 * time.Second
	ctx, registry, index := t.Context(), fencetx.NewRegistry(), fencetx.NewIndex("by_second_byte")
	index.Register(registry, "order/", func(_, value []byte, emit func([]byte)) {
		if len(value) < 2 {
			injectFault()
			return
		}
		emit(value[1:2])
	})
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	putOrder := func(name, value string) {
		fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			return tx.Put(ctx, fencetx.Key{Site: "site-01", Name: "order/" + name}, []byte(value))
		}))
	}
	checkStatus := func(stage string, hasProblem bool) {
		status, err := admin.NewClientWith(&http.Client{Transport: virtualtest.NewTransport(t)}, cluster.GetURL(0)).GetClusterStatus(ctx)
		fixture.RequireNoError(t, err)
		if strings.Contains(strings.Join(status.DataProblems, "\n"), `"order/short"`) != hasProblem || hasProblem && status.IsHealthy {
			t.Errorf("%s: the data problems are %q, and is_healthy is %t", stage, status.DataProblems, status.IsHealthy)
		}
	}
	checkFailure := func(stage string) {
		page, err := client.ReadIndex(ctx, index, fencetx.Lookup{Site: "site-01", Term: "b"})
		if failure, _ := errors.AsType[*fencetx.Error](err); failure == nil || failure.Code != fencetx.CodeInternal || !strings.Contains(failure.Message, `"order/short"`) {
			t.Errorf("%s: the read has %d records and the error %v, expected one that names the record", stage, len(page.Records), err)
		}
		checkStatus(stage, true)
	}
	putOrder("valid", "ab")
	putOrder("short", "a")
	checkFailure("before a checkpoint")
	time.Sleep(checkpointWait)
	checkStatus("after a checkpoint, without a read", true)
	checkFailure("after a checkpoint")

	putOrder("short", "bb")
	if page, err := client.ReadIndex(ctx, index, fencetx.Lookup{Site: "site-01", Term: "b"}); err != nil || len(page.Records) != 2 {
		t.Errorf("after the repair the read has %d records and the error %v, expected 2", len(page.Records), err)
	}
	time.Sleep(checkpointWait)
	checkStatus("after the repair", false)
}
