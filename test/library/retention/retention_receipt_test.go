package retention_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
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

// putRecord deletes the record if value is nil.
func (f *retentionFixture) putRecord(key fencetx.Key, value []byte) {
	f.Helper()
	fixture.RequireNoError(f.T, fixture.RunRoot(f.ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		if value == nil {
			return tx.Delete(ctx, key)
		}
		return tx.Put(ctx, key, value)
	}))
}

func (f *retentionFixture) putVisit(id, state string) {
	f.Helper()
	f.putRecord(fencetx.Key{Site: "site-01", Name: fixture.VisitRule.Prefix + id}, []byte(state))
}

func (f *retentionFixture) archiveVisits(request fencetx.RetentionRequest) error {
	request.Rule, request.Directory = fixture.VisitRule.Name, f.directory
	_, err := f.client.FreeFinished(f.ctx, request)
	return err
}

// interruptAfterCommit frees the visits, and leaves the directory and the receipt as a crash right after that commit does.
func (f *retentionFixture) interruptAfterCommit() {
	f.Helper()
	shard, err := f.client.Locate(fencetx.Key{Site: "site-01", Name: fixture.VisitRule.Prefix})
	fixture.RequireNoError(f.T, err)
	interrupted, copied, reportCount := *f, f.TempDir(), 0
	var interrupt context.CancelFunc
	interrupted.ctx, interrupt = context.WithCancel(f.ctx)
	defer interrupt()
	// The first report follows the listing, and the second the commit.
	fixture.CheckError(f.T, interrupted.archiveVisits(fencetx.RetentionRequest{Shards: []fencetx.ShardID{shard}, OnProgress: func(string, int64, int64) {
		if reportCount++; reportCount == 2 {
			err = os.CopyFS(copied, os.DirFS(f.directory))
			interrupt()
		}
	}}), context.Canceled)
	fixture.RequireNoError(f.T, err)
	f.directory = copied
	f.requireManifest()
}

func (f *retentionFixture) requireManifest() {
	f.Helper()
	if paths, err := filepath.Glob(filepath.Join(f.directory, "*.pending")); len(paths) != 1 {
		f.Fatalf("setup: the manifests are %q with error %v, expected one", paths, err)
	}
}

// interruptBeforeCommit leaves a file and a manifest whose visits are not freed.
func (f *retentionFixture) interruptBeforeCommit() {
	f.Helper()
	f.putRecord(fixture.VisitGuard, []byte("present"))
	fixture.CheckError(f.T, f.archiveVisits(fencetx.RetentionRequest{}), fixture.ErrSoldOut)
	f.putRecord(fixture.VisitGuard, nil)
	f.requireManifest()
}

func TestRepeatDropsFreedDocument(t *testing.T) { virtualtest.Run(t, testRepeatDropsFreedDocument) }

func testRepeatDropsFreedDocument(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.putVisit("a", "done-in-january")
	f.interruptAfterCommit()
	f.putVisit("a", "arrived-in-march")
	fixture.RequireNoError(t, f.archiveVisits(fencetx.RetentionRequest{}))
	f.checkDocuments(map[string]string{"a": "done-in-january"})
}

func TestMissingReceiptDropsDocument(t *testing.T) {
	virtualtest.Run(t, testMissingReceiptDropsDocument)
}

func testMissingReceiptDropsDocument(t *testing.T) {
	source, target := newRetentionFixture(t, fencetxtest.Options{}), newRetentionFixture(t, fencetxtest.Options{})
	source.putVisit("a", "done")
	source.putVisit("b", "done")
	source.interruptAfterCommit()
	source.putVisit("a", "arrived")
	fixture.RequireNoError(t, fixture.RestoreBackup(target.ctx, target.client, fixture.WriteBackup(source.ctx, t, source.client), nil))
	target.directory = source.directory
	fixture.RequireNoError(t, target.archiveVisits(fencetx.RetentionRequest{}))
	target.checkDocuments(map[string]string{"a": "done", "b": "done"})
}

func TestRebuiltClusterFinishesFile(t *testing.T) { virtualtest.Run(t, testRebuiltClusterFinishesFile) }

func testRebuiltClusterFinishesFile(t *testing.T) {
	source, target := newRetentionFixture(t, fencetxtest.Options{}), newRetentionFixture(t, fencetxtest.Options{})
	source.putVisit("a", "done")
	source.interruptBeforeCommit()
	target.directory = source.directory
	fixture.CheckError(t, target.archiveVisits(fencetx.RetentionRequest{}), fencetx.ErrInvalidArgument)
	target.requireManifest()
	fixture.RequireNoError(t, fixture.RestoreBackup(target.ctx, target.client, fixture.WriteBackup(source.ctx, t, source.client), nil))
	fixture.RequireNoError(t, target.archiveVisits(fencetx.RetentionRequest{}))
	target.checkDocuments(map[string]string{"a": "done"})
}

func restoreUnrelatedCluster(t *testing.T) *retentionFixture {
	unrelated, target := newRetentionFixture(t, fencetxtest.Options{}), newRetentionFixture(t, fencetxtest.Options{})
	unrelated.putVisit("b", "arrived")
	fixture.RequireNoError(t, fixture.RestoreBackup(target.ctx, target.client, fixture.WriteBackup(unrelated.ctx, t, unrelated.client), nil))
	return target
}

func TestUnrelatedRestoredClusterFinishesFile(t *testing.T) {
	virtualtest.Run(t, testUnrelatedRestoredClusterFinishesFile)
}

func testUnrelatedRestoredClusterFinishesFile(t *testing.T) {
	source, target := newRetentionFixture(t, fencetxtest.Options{}), restoreUnrelatedCluster(t)
	source.putVisit("a", "done")
	source.interruptBeforeCommit()
	target.directory = source.directory
	fixture.CheckError(t, target.archiveVisits(fencetx.RetentionRequest{}), fencetx.ErrInvalidArgument)
	target.requireManifest()
}

func TestUnrelatedClusterContinuesChain(t *testing.T) {
	virtualtest.Run(t, testUnrelatedClusterContinuesChain)
}

func testUnrelatedClusterContinuesChain(t *testing.T) {
	source, target := newRetentionFixture(t, fencetxtest.Options{}), restoreUnrelatedCluster(t)
	source.putVisit("a", "done")
	_, err := target.client.WriteIncrementalBackup(target.ctx, io.Discard, []io.Reader{bytes.NewReader(fixture.WriteBackup(source.ctx, t, source.client))}, nil)
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
}

func TestSecondRestoreFinishesFile(t *testing.T) { virtualtest.Run(t, testSecondRestoreFinishesFile) }

func testSecondRestoreFinishesFile(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.putVisit("a", "done")
	f.interruptBeforeCommit()
	for range 2 {
		target := newRetentionFixture(t, fencetxtest.Options{})
		fixture.RequireNoError(t, fixture.RestoreBackup(target.ctx, target.client, fixture.WriteBackup(f.ctx, t, f.client), nil))
		target.directory, f = f.directory, target
	}
	fixture.RequireNoError(t, f.archiveVisits(fencetx.RetentionRequest{}))
	f.checkDocuments(map[string]string{"a": "done"})
}

func TestResumedRunIgnoresItsCriteria(t *testing.T) {
	virtualtest.Run(t, testResumedRunIgnoresItsCriteria)
}

func testResumedRunIgnoresItsCriteria(t *testing.T) {
	for _, corrected := range []fencetx.RetentionRequest{{Parameters: "a"}, {IDPrefix: "a"}} {
		f := newRetentionFixture(t, fencetxtest.Options{})
		f.putVisit("a", "done")
		f.putVisit("b", "done")
		f.interruptBeforeCommit()
		fixture.RequireNoError(t, f.archiveVisits(corrected))
		f.checkDocuments(map[string]string{"a": "done"})
		fixture.RequireNoError(t, f.archiveVisits(fencetx.RetentionRequest{}))
		f.checkDocuments(map[string]string{"a": "done", "b": "done"})
	}
}

func TestOverlappingRunsArchiveTwice(t *testing.T) {
	virtualtest.Run(t, testOverlappingRunsArchiveTwice)
}

func testOverlappingRunsArchiveTwice(t *testing.T) {
	first := newRetentionFixture(t, fencetxtest.Options{})
	for _, lastState := range []string{"done", "done-and-refunded"} {
		for _, id := range []string{lastState, newOldID(len(lastState))} {
			fixture.RequireNoError(t, first.putOrder(id, "open"))
		}
	}
	for _, lastState := range []string{"done", "done-and-refunded"} {
		for _, id := range []string{lastState, newOldID(len(lastState))} {
			second := *first
			second.directory = t.TempDir()
			fixture.RequireNoError(t, first.putOrder(id, "done"))
			runSecond := sync.OnceFunc(func() {
				fixture.RequireNoError(t, second.putOrder(id, lastState))
				second.archiveOrders(testEpoch.Add(time.Hour), nil)
			})
			first.archiveOrders(testEpoch.Add(time.Hour), func(_ string, listedCount, _ int64) {
				if listedCount > 0 {
					runSecond()
				}
			})
			first.checkDocuments(nil)
			second.checkDocuments(map[string]string{id: lastState})
		}
	}
}

func TestOpenTransactionStopsRetention(t *testing.T) {
	virtualtest.Run(t, testOpenTransactionStopsRetention)
}

func testOpenTransactionStopsRetention(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{Deadline: time.Minute})
	session, err := f.client.Begin(f.ctx)
	fixture.RequireNoError(t, err)
	for rule, directory := range map[*fencetx.RetentionRule]string{&fixture.VisitRule: f.directory, &fixture.BlobRule: ""} {
		for _, id := range []string{"read", "unread"} {
			f.putRecord(fencetx.Key{Site: "site-01", Name: rule.Prefix + id}, []byte("done"))
		}
		_, err := session.Get(f.ctx, fencetx.Key{Site: "site-01", Name: rule.Prefix + "read"})
		fixture.RequireNoError(t, err)
		summary, err := f.client.FreeFinished(f.ctx, fencetx.RetentionRequest{Rule: rule.Name, Directory: directory})
		if err != nil || summary.DeletedCount != 1 || summary.KeptCount != 1 {
			t.Fatalf("rule %s has the summary %v and error %v, expected one deleted and one kept record", rule.Name, summary, err)
		}
	}
	f.checkDocuments(map[string]string{"unread": "done"})
}

func TestBatchIgnoresRecordBytes(t *testing.T) { virtualtest.Run(t, testBatchIgnoresRecordBytes) }

func testBatchIgnoresRecordBytes(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	const recordCount = 12
	for number := range recordCount {
		f.putRecord(fencetx.Key{Site: "site-01", Name: fmt.Sprint(fixture.BlobRule.Prefix, number)}, make([]byte, 200<<10))
	}
	if summary, err := f.client.FreeFinished(f.ctx, fencetx.RetentionRequest{Rule: fixture.BlobRule.Name}); err != nil || summary.DeletedCount != recordCount {
		t.Errorf("summary is %v with error %v, expected %d deletions", summary, err, recordCount)
	}
}

func TestFreeAcceptsFutureCutoff(t *testing.T) { virtualtest.Run(t, testFreeAcceptsFutureCutoff) }

func testFreeAcceptsFutureCutoff(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.putVisit("a", "done")
	service := f.dialService()
	past := &rpc.RetentionCriteria{Rule: fixture.VisitRule.Name, Before: timestamppb.New(testEpoch), IncludesUnknownAge: true}
	cursor, page := f.listFirstPage(service, past)

	future := &rpc.RetentionCriteria{Rule: fixture.VisitRule.Name, Before: timestamppb.New(time.Now().Add(time.Hour))}
	_, err := service.ListFinished(f.ctx, connect.NewRequest(&rpc.ListFinishedRequest{Criteria: future, Cursor: cursor}))
	fixture.CheckError(t, connecterror.Decode(err, false), fencetx.ErrInvalidArgument)
	_, err = service.FreeFinished(f.ctx, connect.NewRequest(&rpc.FreeFinishedRequest{Criteria: future, Tokens: [][]byte{page.Records[0].Token}}))
	fixture.CheckError(t, connecterror.Decode(err, true), fencetx.ErrInvalidArgument)
}

// Each raise upgrades its shared lock on the first floor of every shard.
func TestConcurrentRaisesFinish(t *testing.T) { virtualtest.Run(t, testConcurrentRaisesFinish) }

func testConcurrentRaisesFinish(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	service := f.dialService()
	var raises sync.WaitGroup
	for index := range 4 {
		raises.Go(func() {
			criteria := &rpc.RetentionCriteria{Rule: fixture.OrderRule.Name, Before: timestamppb.New(testEpoch.Add(time.Duration(index+1) * time.Hour))}
			if _, err := service.RaiseFloor(f.ctx, connect.NewRequest(&rpc.RaiseFloorRequest{Criteria: criteria})); err != nil {
				t.Errorf("raise %d returned %v", index, err)
			}
		})
	}
	raises.Wait()
	f.checkExpired(newOldID(1))
}

func (f *retentionFixture) dialService() rpc.TransactionServiceClient {
	transport := virtualtest.NewTransport(f.T)
	return rpc.NewTransactionServiceClient(&http.Client{Transport: transport}, f.cluster.GetURL(0),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(retryRequests)))
}

// The backup has the visit but not the receipt, so the repeat cannot tell which run has freed it.
func TestResumedFileMarksUnconfirmedLine(t *testing.T) {
	virtualtest.Run(t, testResumedFileMarksUnconfirmedLine)
}

func testResumedFileMarksUnconfirmedLine(t *testing.T) {
	source, target := newRetentionFixture(t, fencetxtest.Options{}), newRetentionFixture(t, fencetxtest.Options{})
	source.putVisit("a", "done")
	earlierBackup := fixture.WriteBackup(source.ctx, t, source.client)
	source.interruptBeforeCommit()
	fixture.RequireNoError(t, fixture.RestoreBackup(target.ctx, target.client, earlierBackup, nil))
	target.putVisit("a", "done-and-refunded")
	fixture.RequireNoError(t, target.archiveVisits(fencetx.RetentionRequest{}))
	target.checkDocuments(map[string]string{"a": "done-and-refunded"})
	target.directory = source.directory
	fixture.RequireNoError(t, target.archiveVisits(fencetx.RetentionRequest{}))
	summary, err := fencetx.CheckArchive(target.ctx, target.directory)
	fixture.RequireNoError(t, err)
	if summary.RecordCount != 0 || summary.UnconfirmedCount != 1 {
		t.Errorf("the resumed archive is %+v, expected only 1 unconfirmed record", summary)
	}
}

func TestServiceReportsUnconfirmedDocument(t *testing.T) {
	virtualtest.Run(t, testServiceReportsUnconfirmedDocument)
}

func testServiceReportsUnconfirmedDocument(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.putVisit("a", "done")
	service, criteria := f.dialService(), &rpc.RetentionCriteria{Rule: fixture.VisitRule.Name, Before: timestamppb.New(testEpoch), IncludesUnknownAge: true}
	_, page := f.listFirstPage(service, criteria)
	f.putVisit("a", "done-and-refunded")
	fixture.RequireNoError(t, f.archiveVisits(fencetx.RetentionRequest{}))
	freed, err := service.FreeFinished(f.ctx, connect.NewRequest(&rpc.FreeFinishedRequest{Criteria: criteria, Tokens: [][]byte{page.Records[0].Token}}))
	fixture.RequireNoError(t, err)
	if len(freed.Msg.UnconfirmedIndexes) != 1 || freed.Msg.DeletedCount+freed.Msg.TombstoneCount != 0 {
		t.Errorf("the response is %v, expected only 1 unconfirmed token", freed.Msg)
	}
}

func (f *retentionFixture) listFirstPage(service rpc.TransactionServiceClient, criteria *rpc.RetentionCriteria) (cursor string, _ *rpc.ListFinishedResponse) {
	plan, err := service.RaiseFloor(f.ctx, connect.NewRequest(&rpc.RaiseFloorRequest{Criteria: criteria}))
	fixture.RequireNoError(f.T, err)
	page, err := service.ListFinished(f.ctx, connect.NewRequest(&rpc.ListFinishedRequest{Criteria: criteria, Cursor: plan.Msg.Cursors[0]}))
	fixture.RequireNoError(f.T, err)
	return plan.Msg.Cursors[0], page.Msg
}

// One shard would need a round trip for each remote record, and so exceed the deadline.
func TestServiceFreesBatchOfSeveralShards(t *testing.T) {
	virtualtest.Run(t, testServiceFreesBatchOfSeveralShards)
}

func testServiceFreesBatchOfSeveralShards(t *testing.T) {
	const recordCount = 300
	f := newRetentionFixture(t, fencetxtest.Options{RoundTrip: 40 * time.Millisecond})
	keys := make([]fencetx.Key, recordCount)
	var puts sync.WaitGroup
	for index := range keys {
		keys[index] = fencetx.Key{Site: fmt.Sprintf("site-%02d", index%3+1), Name: fmt.Sprintf("%s%03d", fixture.BlobRule.Prefix, index)}
		puts.Go(func() { f.putRecord(keys[index], []byte("done")) })
	}
	puts.Wait()
	service := f.dialService()
	request := &rpc.FreeFinishedRequest{Criteria: &rpc.RetentionCriteria{Rule: fixture.BlobRule.Name, Before: timestamppb.New(testEpoch), IncludesUnknownAge: true}}
	plan, err := service.RaiseFloor(f.ctx, connect.NewRequest(&rpc.RaiseFloorRequest{Criteria: request.Criteria}))
	fixture.RequireNoError(t, err)
	for _, cursor := range plan.Msg.Cursors {
		page, err := service.ListFinished(f.ctx, connect.NewRequest(&rpc.ListFinishedRequest{Criteria: request.Criteria, Cursor: cursor}))
		fixture.RequireNoError(t, err)
		for _, record := range page.Msg.Records {
			request.Tokens = append(request.Tokens, record.Token)
		}
	}
	freed, err := service.FreeFinished(f.ctx, connect.NewRequest(request))
	fixture.RequireNoError(t, err)
	if len(request.Tokens) != recordCount || freed.Msg.DeletedCount != recordCount {
		t.Errorf("%d tokens gave %v, expected %d deleted records", len(request.Tokens), freed.Msg, recordCount)
	}
}
