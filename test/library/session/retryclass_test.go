package session_test

import (
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestExpiryBeforeContextDeadline(t *testing.T) {
	virtualtest.Run(t, testExpiryBeforeContextDeadline)
}

func testExpiryBeforeContextDeadline(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	client := cluster.Dial(0)
	first, second, _ := fixture.NewKeys(t)
	waitForEnd := func(ctx context.Context, _ *fencetx.Tx) error { <-ctx.Done(); return ctx.Err() }
	virtualtest.RunStep(t, "deadline of the cluster", func(t *testing.T) {
		owner, err := client.Begin(ctx)
		fixture.RequireNoError(t, err)
		defer func() { _ = owner.Abort(ctx) }()
		handle, err := owner.DelegateChild(ctx)
		fixture.RequireNoError(t, err)
		service, err := cluster.Dial(1).Resume(handle)
		fixture.RequireNoError(t, err)
		fixture.CheckError(t, fixture.CallAt(ctx, service.Tx, first, waitForEnd), fencetx.ErrExpired)
	})
	virtualtest.RunStep(t, "timeout of a nested call", func(t *testing.T) {
		attemptCount := 0
		fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			if attemptCount++; attemptCount > 1 {
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return fixture.CallAt(ctx, tx, first, func(ctx context.Context, tx *fencetx.Tx) error {
				return fixture.CallAt(ctx, tx, second, waitForEnd, fencetx.WithTimeout(100*time.Millisecond))
			})
		}))
	})
}

func TestTimestampAheadOfIsolatedNode(t *testing.T) {
	virtualtest.Run(t, testTimestampAheadOfIsolatedNode)
}

// An isolated node cannot tell a foreign timestamp from one that the others have reached meanwhile.
func testTimestampAheadOfIsolatedNode(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{cluster.GetURL(0)}, DisableDiscovery: true})
	var info fencetx.RunInfo
	_, err := fixture.EchoProcedure.Run(ctx, client, nil, fencetx.WithInfo(&info))
	fixture.RequireNoError(t, err)
	timestamp := info.Timestamp + fencetx.Timestamp(time.Hour)
	checkRefusals := func(expected error) {
		t.Helper()
		_, err := fixture.EchoProcedure.Run(ctx, client, nil, fencetx.WithMinTimestamp(timestamp), fencetx.WithMaxAttempts(1))
		fixture.CheckError(t, err, expected)
		feedContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err = client.ReadFeed(feedContext, fencetx.FeedRequest{After: timestamp}, "topic")
		fixture.CheckError(t, err, expected)
	}
	checkRefusals(fencetx.ErrInvalidArgument)
	cluster.IsolateNode(0)
	checkRefusals(fencetx.ErrUnavailable)
}
