package query_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestSlowIndexFunctionDelaysOnlyItsIndex(t *testing.T) {
	virtualtest.Run(t, testSlowIndexFunctionDelaysOnlyItsIndex)
}

func testSlowIndexFunctionDelaysOnlyItsIndex(t *testing.T) {
	const recordCount, callTime, checkpointWait = 180, 100 * time.Millisecond, 25 * time.Second
	ctx, registry, slowIndex, fastIndex := t.Context(), fencetx.NewRegistry(), fencetx.NewIndex("slow"), fencetx.NewIndex("fast")
	fastIndex.Register(registry, "order/", func(_, value []byte, emit func([]byte)) { emit(value) })
	slowIndex.Register(registry, "order/", func(_, value []byte, emit func([]byte)) {
		time.Sleep(callTime)
		emit(value)
	})
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
	client, operator := cluster.Dial(0), admin.NewClientWith(&http.Client{Transport: virtualtest.NewTransport(t)}, cluster.GetURL(0))
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		for number := 0; number < recordCount && err == nil; number++ {
			// Every sixtieth record has the term "0".
			err = tx.Put(ctx, fencetx.Key{Site: "site-01", Name: fmt.Sprint("order/", number)}, fmt.Append(nil, number%60))
		}
		return err
	}))
	readIndex := func(index *fencetx.Index) error {
		page, err := client.ReadIndex(ctx, index, fencetx.Lookup{Site: "site-01", Term: "0"}, fencetx.WithMaxAttempts(1))
		if err == nil && len(page.Records) != recordCount/60 {
			t.Errorf("the read has %d records, expected %d", len(page.Records), recordCount/60)
		}
		return err
	}
	checkFastIndex := func(stage string) {
		start := time.Now()
		if err := readIndex(fastIndex); err != nil || time.Since(start) > 5*callTime {
			t.Errorf("%s: the read of the fast index has taken %s, with the error %v", stage, time.Since(start), err)
		}
	}
	listProblems := func() string {
		status, err := operator.GetClusterStatus(ctx)
		fixture.RequireNoError(t, err)
		return strings.Join(status.DataProblems, "\n")
	}
	checkFastIndex("before a checkpoint")
	for start := time.Now(); !strings.Contains(listProblems(), `index "slow" takes 100ms`); time.Sleep(time.Second) {
		if time.Since(start) > checkpointWait {
			t.Fatalf("after the first checkpoint, the problems are %q", listProblems())
		}
	}
	checkFastIndex("during the backlog")
	if err := readIndex(slowIndex); !errors.Is(err, fencetx.ErrIndexBuilding) {
		t.Errorf("during the backlog, the read of the slow index has the error %v, expected ErrIndexBuilding", err)
	}
	// The backlog shrinks at nearly the speed of the function.
	time.Sleep(3 * recordCount * callTime / 2)
	if err, problems := readIndex(slowIndex), listProblems(); err != nil || problems != "" {
		t.Errorf("after the backlog, the read has the error %v, and the problems are %q", err, problems)
	}
}
