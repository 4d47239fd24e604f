package fencetx_test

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
)

var (
	textTopic = fencetx.NewTopic[string]("test.text")
	blobTopic = fencetx.NewTopic[[]byte]("test.blob")

	errAfterEvent = fencetx.NewError("after_event", "planned failure")
)

// emitTexts returns a body that emits each text as its own key.
func emitTexts(texts ...string) txFunc {
	return func(ctx context.Context, tx *fencetx.Tx) (err error) {
		for _, text := range texts {
			err = errors.Join(err, textTopic.Emit(ctx, tx, text, text))
		}
		return err
	}
}

// readTexts reads to the end of the feed, and returns the texts of each change, separated by spaces.
func readTexts(ctx context.Context, t *testing.T, client *fencetx.Client, request fencetx.FeedRequest) ([]string, fencetx.Cursor) {
	t.Helper()
	var changes []string
	for hasMore := true; hasMore; {
		page, err := client.ReadFeed(ctx, request, textTopic.GetName())
		requireNoError(t, err)
		for _, change := range page.Changes {
			texts := make([]string, len(change.Events))
			for index, event := range change.Events {
				texts[index], err = textTopic.Decode(event)
				requireNoError(t, err)
			}
			changes = append(changes, strings.Join(texts, " "))
		}
		request.Cursor, hasMore = page.Cursor, page.HasMore
	}
	return changes, request.Cursor
}

func checkTexts(ctx context.Context, t *testing.T, client *fencetx.Client, request fencetx.FeedRequest, expected ...string) fencetx.Cursor {
	t.Helper()
	actual, cursor := readTexts(ctx, t, client, request)
	if !slices.Equal(actual, expected) {
		t.Errorf("changes for %+v are %q, expected %q", request, actual, expected)
	}
	return cursor
}

func TestEventCommitsOnlyWithAllItsAncestors(t *testing.T) {
	virtualtest.Run(t, testEventCommitsOnlyWithAllItsAncestors)
}

func testEventCommitsOnlyWithAllItsAncestors(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	_, second, third := newKeys(t)
	emitNested := func(text string, result error) txFunc {
		return func(ctx context.Context, tx *fencetx.Tx) error {
			if err := callAt(ctx, tx, third, emitTexts(text)); err != nil {
				return err
			}
			return result
		}
	}
	body := func(ctx context.Context, tx *fencetx.Tx) error {
		canceled := tx.StartChild(ctx, emitNested("canceled", nil))
		errs := []error{emitTexts("first")(ctx, tx), callAt(ctx, tx, second, emitNested("remote", nil)),
			callAt(ctx, tx, second, emitNested("failed-remote", errAfterEvent)), tx.RunChild(ctx, emitNested("failed-local", errAfterEvent)),
			tx.RunChild(ctx, emitTexts("local")), emitTexts("last")(ctx, tx)}
		canceled.Cancel()
		return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, errAfterEvent) })...)
	}
	failingBody := emitNested("failed-root", errAfterEvent)
	var cursor fencetx.Cursor
	for _, run := range []func(body txFunc, key string) error{
		func(body txFunc, _ string) error { return runRoot(ctx, client, body) },
		func(body txFunc, _ string) error { return client.RunTransaction(ctx, body) },
		func(body txFunc, key string) error {
			id := storeClosure(body)
			_, _ = closureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey(key))
			_, err := closureProcedure.Run(ctx, client, id, fencetx.WithIdempotencyKey(key))
			return err
		},
	} {
		checkError(t, run(failingBody, "failing"), errAfterEvent)
		requireNoError(t, run(body, "succeeding"))
		cursor = checkTexts(ctx, t, client, fencetx.FeedRequest{Cursor: cursor}, "first remote local last")
	}
}

func TestEventLimits(t *testing.T) { virtualtest.Run(t, testEventLimits) }

func testEventLimits(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	_, second, _ := newKeys(t)
	emitLarge := func(ctx context.Context, tx *fencetx.Tx) error {
		return blobTopic.Emit(ctx, tx, "", make([]byte, fencetx.MaxEventBytes-64))
	}
	callLarge := func(ctx context.Context, tx *fencetx.Tx) error { return callAt(ctx, tx, second, emitLarge) }
	for _, emit := range []txFunc{emitLarge, callLarge} {
		requireNoError(t, runRoot(ctx, client, emit))
		emitTwice := func(ctx context.Context, tx *fencetx.Tx) error { return errors.Join(emit(ctx, tx), emit(ctx, tx)) }
		checkError(t, runRoot(ctx, client, emitTwice), fencetx.ErrInvalidArgument)
	}
	checkError(t, runRoot(ctx, client, emitTexts("snapshot"), fencetx.WithSnapshot()), fencetx.ErrInvalidArgument)
	checkError(t, runRoot(ctx, client, emitTexts(strings.Repeat("k", fencetx.MaxKeyBytes+1))), fencetx.ErrInvalidArgument)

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
	checkTexts(ctx, t, client, fencetx.FeedRequest{})
}

func TestCursorsAndPartitions(t *testing.T) { virtualtest.Run(t, testCursorsAndPartitions) }

func testCursorsAndPartitions(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client, start := cluster.Dial(1), time.Now()
	var texts []string
	var timestamps []fencetx.Timestamp
	key, _, _ := newKeys(t)
	for index := range 12 {
		var info fencetx.RunInfo
		texts = append(texts, fmt.Sprint("text-", index))
		requireNoError(t, runRoot(ctx, cluster.GetClient(index%3), func(ctx context.Context, tx *fencetx.Tx) error {
			return errors.Join(tx.PutCounter(ctx, key, 0), emitTexts(fmt.Sprint("text-", index))(ctx, tx))
		}, fencetx.WithInfo(&info)))
		timestamps = append(timestamps, info.Timestamp)
	}
	cursor := checkTexts(ctx, t, client, fencetx.FeedRequest{Limit: 1}, texts...)
	checkTexts(ctx, t, client, fencetx.FeedRequest{After: timestamps[4]}, texts[5:]...)
	page, err := client.ReadFeed(ctx, fencetx.FeedRequest{Limit: 5, Wait: time.Minute}, textTopic.GetName())
	requireNoError(t, err)
	if first := page.Changes[0]; len(page.Changes) > 5 || !page.HasMore || first.Timestamp != timestamps[0] || first.Time.Sub(start).Abs() > time.Hour {
		t.Errorf("the first page is %+v, expected at most 5 changes from timestamp %d and about %s", page, timestamps[0], start)
	}
	checkTexts(ctx, t, cluster.GetClient(2), fencetx.FeedRequest{Cursor: page.GetCursorAfter(0)}, texts[1:]...)

	var merged []string
	for partition := range uint32(3) {
		part, _ := readTexts(ctx, t, client, fencetx.FeedRequest{Partition: partition, PartitionCount: 3})
		if len(part) == 0 || !slices.IsSortedFunc(part, func(a, b string) int { return slices.Index(texts, a) - slices.Index(texts, b) }) {
			t.Errorf("partition %d has %q, expected a subsequence of %q", partition, part, texts)
		}
		merged = append(merged, part...)
	}
	if !slices.Equal(slices.Sorted(slices.Values(merged)), slices.Sorted(slices.Values(texts))) {
		t.Errorf("the partitions have %q, expected each of %q once", merged, texts)
	}

	for _, request := range []fencetx.FeedRequest{{Cursor: "text"}, {Cursor: cursor[:len(cursor)-1]}, {Cursor: cursor, PartitionCount: 2}} {
		_, err = client.ReadFeed(ctx, request, textTopic.GetName())
		checkError(t, err, fencetx.ErrCursorInvalid)
	}
	for _, request := range []fencetx.FeedRequest{{Limit: -1}, {Partition: 1}, {PartitionCount: 257}, {After: 1 << 62}, {Cursor: cursor}} {
		_, err = client.ReadFeed(ctx, request)
		checkError(t, err, fencetx.ErrInvalidArgument)
	}
}

func TestCursorOfTopicWithEqualChecksumIsRefused(t *testing.T) {
	virtualtest.Run(t, testCursorOfTopicWithEqualChecksumIsRefused)
}

func testCursorOfTopicWithEqualChecksumIsRefused(t *testing.T) {
	// These names have one CRC-32.
	const first, second = "plumless", "buckeroo"
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.GetClient(0)
	page, err := client.ReadFeed(ctx, fencetx.FeedRequest{}, first)
	requireNoError(t, err)
	_, err = client.ReadFeed(ctx, fencetx.FeedRequest{Cursor: page.Cursor}, first)
	requireNoError(t, err)
	_, err = client.ReadFeed(ctx, fencetx.FeedRequest{Cursor: page.Cursor}, second)
	checkError(t, err, fencetx.ErrCursorInvalid)
}
