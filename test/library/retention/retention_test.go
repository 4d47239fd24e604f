package retention_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// testEpoch is the creation time of the results of newOldID.
var testEpoch = time.UnixMilli(0x0150_0000_0000)

func newOldID(number int) string { return fmt.Sprintf("01500000-0000-7000-8000-%012X", number) }

// retentionFixture is a cluster with fixture.OrderRule, and the directory of its archive.
type retentionFixture struct {
	*testing.T
	ctx       context.Context
	cluster   *fencetxtest.Cluster
	client    *fencetx.Client
	directory string
}

func newRetentionFixture(t *testing.T, options fencetxtest.Options) *retentionFixture {
	options.StableLeaders = true
	ctx, cluster := fixture.StartCluster(t, options)
	return &retentionFixture{T: t, ctx: ctx, cluster: cluster, client: cluster.Dial(), directory: t.TempDir()}
}

func (f *retentionFixture) insertOrder(id, value string) (exists bool, err error) {
	err = fixture.RunRoot(f.ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		insertion, err := tx.Insert(ctx, fencetx.Key{Name: fixture.OrderPrefix + id}, []byte(value))
		if insertion.Exists {
			return fixture.ErrSoldOut
		}
		return err
	})
	if errors.Is(err, fixture.ErrSoldOut) {
		return true, nil
	}
	return false, err
}

func (f *retentionFixture) putOrder(id, value string) error {
	return f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.Put(ctx, fencetx.Key{Name: fixture.OrderPrefix + id}, []byte(value))
	})
}

func (f *retentionFixture) checkInsert(id string, expectedExists bool) {
	f.Helper()
	if exists, err := f.insertOrder(id, "done"); err != nil || exists != expectedExists {
		f.Fatalf("the insert of %s has exists=%t and error %v, expected exists=%t", id, exists, err, expectedExists)
	}
}

// checkExpired tries a one-shot insert, which gets a slot, and an interactive write, which goes through the lock table.
func (f *retentionFixture) checkExpired(id string) {
	f.Helper()
	_, err := f.insertOrder(id, "again")
	fixture.CheckError(f.T, err, fencetx.ErrIDExpired)
	fixture.CheckError(f.T, f.putOrder(id, "again"), fencetx.ErrIDExpired)
}

func (f *retentionFixture) archiveOrders(before time.Time, onProgress fencetx.ProgressFunc) fencetx.RetentionSummary {
	f.Helper()
	summary, err := f.client.FreeFinished(f.ctx,
		fencetx.RetentionRequest{Rule: fixture.OldOrderRule.Name, Before: before, Directory: f.directory, OnProgress: onProgress})
	fixture.RequireNoError(f.T, err)
	return summary
}

func (f *retentionFixture) checkDocuments(expectedStates map[string]string) {
	f.Helper()
	var expected, actual []string
	for id, state := range expectedStates {
		expected = append(expected, fmt.Sprintf(`{"id":%q,"state":%q}`, id, state))
	}
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*"))
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == "archive-index.txt" }) {
		content, err := os.ReadFile(path)
		fixture.RequireNoError(f.T, err)
		actual = append(actual, strings.Fields(string(content))...)
	}
	slices.Sort(expected)
	slices.Sort(actual)
	if !slices.Equal(actual, expected) {
		f.Fatalf("the archive has %q, expected %q", actual, expected)
	}
}

func TestSlotIgnoresFloor(t *testing.T) { virtualtest.Run(t, testSlotIgnoresFloor) }

func testSlotIgnoresFloor(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	old, recent := newOldID(0xab), fencetx.NewID()
	for _, id := range []string{old, recent, "plain"} {
		f.checkInsert(id, false)
	}
	fixture.RequireNoError(t, f.putOrder(newOldID(1), "open"))
	if summary := f.archiveOrders(testEpoch, nil); summary.TombstoneCount != 1 || summary.DeletedCount != 0 {
		t.Errorf("summary is %+v, expected only a tombstone, because an epoch at the cutoff is not below it", summary)
	}
	f.checkInsert(newOldID(2), false)
	f.archiveOrders(testEpoch.Add(time.Millisecond), nil)
	f.checkDocuments(map[string]string{old: "done", newOldID(2): "done", "plain": "done"})
	f.checkExpired(old)
	f.checkExpired(newOldID(3))
	for _, id := range []string{recent, "plain", newOldID(1)} {
		f.checkInsert(id, true)
	}
	fixture.RequireNoError(t, f.putOrder(newOldID(1), "changed"))
	f.checkInsert("other-prefix/"+old, false)
}

func TestFloorFalls(t *testing.T) { virtualtest.Run(t, testFloorFalls) }

func testFloorFalls(t *testing.T) {
	f := checkArchivedOrderExpires(t)
	f.checkInsert("plain", false)
	f.archiveOrders(testEpoch.Add(-time.Hour), nil)
	f.checkExpired(newOldID(0))
}

// checkArchivedOrderExpires archives an ID whose floor the leader has read before.
func checkArchivedOrderExpires(t *testing.T) *retentionFixture {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.checkInsert(newOldID(0), false)
	f.archiveOrders(testEpoch.Add(time.Hour), nil)
	f.checkExpired(newOldID(0))
	return f
}

func TestLockIgnoresFloor(t *testing.T) { virtualtest.Run(t, testLockIgnoresFloor) }

func testLockIgnoresFloor(t *testing.T) { checkArchivedOrderExpires(t) }

func TestDeletionPrecedesFloor(t *testing.T) { virtualtest.Run(t, testDeletionPrecedesFloor) }

func testDeletionPrecedesFloor(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.checkInsert(newOldID(0), false)
	transport := virtualtest.NewTransport(t)
	transport.Protocols.SetUnencryptedHTTP2(true)
	service := rpc.NewTransactionServiceClient(&http.Client{Transport: transport}, f.cluster.GetGRPCURL(0), connect.WithGRPC(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(retryRequests)))
	criteria := &rpc.RetentionCriteria{Rule: fixture.OrderRule.Name, Before: timestamppb.New(testEpoch.Add(time.Hour))}
	plan, err := service.RaiseFloor(f.ctx, connect.NewRequest(&rpc.RaiseFloorRequest{Criteria: criteria, DryRun: true}))
	fixture.RequireNoError(t, err)
	free := &rpc.FreeFinishedRequest{Criteria: criteria}
	for _, cursor := range plan.Msg.Cursors {
		page, err := service.ListFinished(f.ctx, connect.NewRequest(&rpc.ListFinishedRequest{Criteria: criteria, Cursor: cursor}))
		fixture.RequireNoError(t, err)
		for _, record := range page.Msg.Records {
			free.Tokens = append(free.Tokens, record.Token)
		}
	}
	_, err = service.FreeFinished(f.ctx, connect.NewRequest(free))
	fixture.CheckError(t, connecterror.Decode(err, true), fencetx.ErrInvalidArgument)
	f.checkInsert(newOldID(0), true)
}

// retryRequests repeats an idempotent request until it has an answer.
func retryRequests(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		for {
			response, err := next(ctx, request)
			if err == nil || ctx.Err() != nil || fencetx.GetRetryClass(connecterror.Decode(err, true)) == fencetx.RetryNever {
				return response, err
			}
		}
	}
}

// An insert from before the floor may still commit, so a repeat must not learn that the ID has expired.
func TestExpiryPrecedesPendingInsert(t *testing.T) {
	virtualtest.Run(t, testExpiryPrecedesPendingInsert)
}

func testExpiryPrecedesPendingInsert(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{Deadline: time.Minute})
	session, err := f.client.Begin(f.ctx)
	fixture.RequireNoError(t, err)
	_, err = session.Insert(f.ctx, fencetx.Key{Name: fixture.OrderPrefix + newOldID(0)}, []byte("open"))
	fixture.RequireNoError(t, err)
	f.checkInsert(newOldID(1), false)
	f.archiveOrders(testEpoch.Add(time.Hour), nil)
	fixture.CheckError(t, fixture.RunRoot(f.ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.Put(ctx, fencetx.Key{Name: fixture.OrderPrefix + newOldID(0)}, nil)
	}, fencetx.WithConflictTimeout(time.Millisecond)), fencetx.ErrConflict)
	_, err = session.Commit(f.ctx)
	fixture.RequireNoError(t, err)
	f.checkInsert(newOldID(0), true)
}

func TestLeaderKeepsCachedFloor(t *testing.T) { virtualtest.Run(t, testLeaderKeepsCachedFloor) }

func testLeaderKeepsCachedFloor(t *testing.T) { checkArchivedOrderExpires(t) }

func TestFreeIgnoresChangedDocument(t *testing.T) { virtualtest.Run(t, testFreeIgnoresChangedDocument) }

func testFreeIgnoresChangedDocument(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.checkInsert(newOldID(0), false)
	// The progress report follows the listing of the record, and precedes its file.
	summary := f.archiveOrders(testEpoch.Add(time.Hour), func(_ string, recordCount, _ int64) {
		if recordCount > 0 && f.putOrder(newOldID(0), "done-later") != nil {
			t.Error("the record was freed with an obsolete document")
		}
	})
	if summary.KeptCount != 1 {
		t.Errorf("summary is %+v, expected one kept record", summary)
	}
	f.checkDocuments(nil)
	f.archiveOrders(testEpoch.Add(time.Hour), nil)
	f.checkDocuments(map[string]string{newOldID(0): "done-later"})
}

func TestPlainKeyLosesTombstone(t *testing.T) { virtualtest.Run(t, testPlainKeyLosesTombstone) }

func testPlainKeyLosesTombstone(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	counter := fencetx.Key{Name: "counter"}
	runWithKey := func(key string) error {
		_, err := fixture.IncrementProcedure.Run(f.ctx, f.client, fixture.Increment{Key: counter, Delta: 1}, fencetx.WithIdempotencyKey(key))
		return err
	}
	// The record of future is as old as the others, but its ID is not.
	keys, future := []string{"plain", newOldID(0)}, "0fff0000-0000-7000-8000-000000000000"
	for _, key := range append(keys, future) {
		fixture.RequireNoError(t, runWithKey(key))
	}
	time.Sleep(2 * time.Millisecond)
	if freedCount, err := f.client.PruneIdempotencyKeys(f.ctx, time.Now()); err != nil || freedCount != 2 {
		t.Errorf("freed %d keys with error %v, expected 2", freedCount, err)
	}
	for _, key := range keys {
		fixture.CheckError(t, runWithKey(key), fencetx.ErrIDExpired)
	}
	fixture.RequireNoError(t, runWithKey(future))
	fixture.CheckCounters(f.ctx, t, f.client, map[fencetx.Key]int64{counter: 3})
}

// The target has other shards, and each partition's floor must arrive with its records.
func TestBackupOmitsFloor(t *testing.T) { virtualtest.Run(t, testBackupOmitsFloor) }

func testBackupOmitsFloor(t *testing.T) {
	source, target := checkArchivedOrderExpires(t), newRetentionFixture(t, fencetxtest.Options{SiteCount: 4})
	fixture.RequireNoError(t, fixture.RestoreBackup(target.ctx, target.client, fixture.WriteBackup(source.ctx, t, source.client), nil))
	for number := range 20 {
		target.checkExpired(newOldID(number))
	}
}

func TestRestoreObeysFloor(t *testing.T) { virtualtest.Run(t, testRestoreObeysFloor) }

func testRestoreObeysFloor(t *testing.T) {
	source := newRetentionFixture(t, fencetxtest.Options{})
	source.checkInsert(newOldID(0), false)
	fixture.RequireNoError(t, source.putOrder(newOldID(1), "open"))
	full := fixture.WriteBackup(source.ctx, t, source.client)
	source.archiveOrders(testEpoch.Add(time.Hour), nil)
	increment := fixture.WriteIncrement(source.ctx, t, source.client, full)

	target := newRetentionFixture(t, fencetxtest.Options{})
	// The first attempt writes the increment, which has the floors, and fails before the older records.
	_, err := target.client.RestoreChain(target.ctx, []io.ReadSeeker{singlePassReader{bytes.NewReader(full)}, bytes.NewReader(increment)}, nil)
	fixture.CheckError(t, err, fencetx.ErrBackupDamaged)
	_, err = target.client.RestoreChain(target.ctx, fixture.OpenChain[io.ReadSeeker](full, increment), nil)
	fixture.RequireNoError(t, err)
	target.checkInsert(newOldID(1), true)
	target.checkExpired(newOldID(0))
}

// singlePassReader ignores Seek.
type singlePassReader struct{ io.Reader }

func (singlePassReader) Seek(int64, int) (int64, error) { return 0, nil }
