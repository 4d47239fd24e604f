package event_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestEventCommitsOnlyWithAllItsAncestors(t *testing.T) {
	virtualtest.Run(t, testEventCommitsOnlyWithAllItsAncestors)
}

func testEventCommitsOnlyWithAllItsAncestors(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	_, second, third := fixture.NewKeys(t)
	emitNested := func(text string, result error) fixture.TxFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			if err := fixture.CallAt(ctx, tx, third, fixture.EmitTexts(text)); err != nil {
				return err
			}
			return result
		}
	}
	body := func(ctx context.Context, tx *fencetx.Tx) error {
		canceled := tx.StartChild(ctx, emitNested("canceled", nil))
		errs := []error{fixture.EmitTexts("first")(ctx, tx), fixture.CallAt(ctx, tx, second, emitNested("remote", nil)),
			fixture.CallAt(ctx, tx, second, emitNested("failed-remote", fixture.ErrAfterEvent)),
			tx.RunChild(ctx, emitNested("failed-local", fixture.ErrAfterEvent)),
			tx.RunChild(ctx, fixture.EmitTexts("local")), fixture.EmitTexts("last")(ctx, tx)}
		canceled.Cancel()
		return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, fixture.ErrAfterEvent) })...)
	}
	failingBody := emitNested("failed-root", fixture.ErrAfterEvent)
	var cursor fencetx.Cursor
	for _, run := range []func(body fixture.TxFunc, key string) error{
		func(body fixture.TxFunc, _ string) error { return fixture.RunRoot(ctx, client, body) },
		func(body fixture.TxFunc, _ string) error { return client.RunTransaction(ctx, body) },
		func(body fixture.TxFunc, key string) error {
			id := fixture.StoreClosure(body)
			_, _ = fixture.ClosureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey(key))
			_, err := fixture.ClosureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey(key))
			return err
		},
	} {
		fixture.CheckError(t, run(failingBody, "failing"), fixture.ErrAfterEvent)
		fixture.RequireNoError(t, run(body, "succeeding"))
		cursor = fixture.CheckTexts(ctx, t, client, fencetx.FeedRequest{Cursor: cursor}, "first remote local last")
	}
}

func TestEventLimits(t *testing.T) { virtualtest.Run(t, testEventLimits) }

func testEventLimits(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	_, second, _ := fixture.NewKeys(t)
	emitLarge := func(ctx context.Context, tx *fencetx.Tx) error {
		return fixture.BlobTopic.Emit(ctx, tx, "", make([]byte, fencetx.MaxEventBytes-64))
	}
	callLarge := func(ctx context.Context, tx *fencetx.Tx) error { return fixture.CallAt(ctx, tx, second, emitLarge) }
	for _, emit := range []fixture.TxFunc{emitLarge, callLarge} {
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, emit))
		emitTwice := func(ctx context.Context, tx *fencetx.Tx) error { return errors.Join(emit(ctx, tx), emit(ctx, tx)) }
		fixture.CheckError(t, fixture.RunRoot(ctx, client, emitTwice), fencetx.ErrInvalidArgument)
	}
	fixture.CheckError(t, fixture.RunRoot(ctx, client, fixture.EmitTexts("snapshot"), fencetx.WithSnapshot()), fencetx.ErrInvalidArgument)
	fixture.CheckError(t, fixture.RunRoot(ctx, client, fixture.EmitTexts(strings.Repeat("k", fencetx.MaxKeyBytes+1))), fencetx.ErrInvalidArgument)

	changeCount := 0
	for page := (fencetx.FeedPage{HasMore: true}); page.HasMore; changeCount += len(page.Changes) {
		var err error
		page, err = cluster.GetClient(2).ReadFeed(ctx, fencetx.FeedRequest{Cursor: page.Cursor})
		if err != nil || len(page.Changes) > 1 {
			t.Fatalf("page has %d changes and the error %v, expected at most one change", len(page.Changes), err)
		}
	}
	if changeCount != 2 {
		t.Errorf("the feed has %d changes, expected 2", changeCount)
	}
	fixture.CheckTexts(ctx, t, client, fencetx.FeedRequest{})
}

func TestCursorsAndPartitions(t *testing.T) { virtualtest.Run(t, testCursorsAndPartitions) }

func testCursorsAndPartitions(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client, start := cluster.Dial(1), time.Now()
	var texts []string
	var timestamps []fencetx.Timestamp
	key, _, _ := fixture.NewKeys(t)
	for index := range 12 {
		var info fencetx.RunInfo
		texts = append(texts, fmt.Sprint("text-", index))
		fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.GetClient(index%3), func(ctx context.Context, tx *fencetx.Tx) error {
			return errors.Join(tx.PutCounter(ctx, key, 0), fixture.EmitTexts(fmt.Sprint("text-", index))(ctx, tx))
		}, fencetx.WithInfo(&info)))
		timestamps = append(timestamps, info.Timestamp)
	}
	cursor := fixture.CheckTexts(ctx, t, client, fencetx.FeedRequest{Limit: 1}, texts...)
	fixture.CheckTexts(ctx, t, client, fencetx.FeedRequest{After: timestamps[4]}, texts[5:]...)
	page, err := client.ReadFeed(ctx, fencetx.FeedRequest{Limit: 5, Wait: time.Minute}, fixture.TextTopic.GetName())
	fixture.RequireNoError(t, err)
	if first := page.Changes[0]; len(page.Changes) > 5 || !page.HasMore || first.Timestamp != timestamps[0] || first.Time.Sub(start).Abs() > time.Hour {
		t.Errorf("the first page is %+v, expected at most 5 changes from timestamp %d and about %s", page, timestamps[0], start)
	}
	fixture.CheckTexts(ctx, t, cluster.GetClient(2), fencetx.FeedRequest{Cursor: page.GetCursorAfter(0)}, texts[1:]...)

	var merged []string
	for partition := range uint32(3) {
		part, _ := fixture.ReadTexts(ctx, t, client, fencetx.FeedRequest{Partition: partition, PartitionCount: 3})
		if len(part) == 0 || !slices.IsSortedFunc(part, func(a, b string) int { return slices.Index(texts, a) - slices.Index(texts, b) }) {
			t.Errorf("partition %d has %q, expected a subsequence of %q", partition, part, texts)
		}
		merged = append(merged, part...)
	}
	if !slices.Equal(slices.Sorted(slices.Values(merged)), slices.Sorted(slices.Values(texts))) {
		t.Errorf("the partitions have %q, expected each of %q once", merged, texts)
	}

	for _, request := range []fencetx.FeedRequest{{Cursor: "text"}, {Cursor: cursor[:len(cursor)-1]}, {Cursor: cursor, PartitionCount: 2}} {
		_, err = client.ReadFeed(ctx, request, fixture.TextTopic.GetName())
		fixture.CheckError(t, err, fencetx.ErrCursorInvalid)
	}
	for _, request := range []fencetx.FeedRequest{{Limit: -1}, {Partition: 1}, {PartitionCount: 257}, {After: 1 << 62}, {Cursor: cursor}} {
		_, err = client.ReadFeed(ctx, request)
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	}
}

func TestCursorOfTopicWithEqualChecksumIsRefused(t *testing.T) {
	virtualtest.Run(t, testCursorOfTopicWithEqualChecksumIsRefused)
}

func testCursorOfTopicWithEqualChecksumIsRefused(t *testing.T) {
	// These names have one CRC-32.
	const first, second = "plumless", "buckeroo"
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.GetClient(0)
	page, err := client.ReadFeed(ctx, fencetx.FeedRequest{}, first)
	fixture.RequireNoError(t, err)
	_, err = client.ReadFeed(ctx, fencetx.FeedRequest{Cursor: page.Cursor}, first)
	fixture.RequireNoError(t, err)
	_, err = client.ReadFeed(ctx, fencetx.FeedRequest{Cursor: page.Cursor}, second)
	fixture.CheckError(t, err, fencetx.ErrCursorInvalid)
}
