package retention_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

const testAge = 30 * 24 * time.Hour

func TestRecordOfUnknownAgeIsFreed(t *testing.T) { virtualtest.Run(t, testRecordOfUnknownAgeIsFreed) }

func testRecordOfUnknownAgeIsFreed(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	fixture.RequireNoError(t, errors.Join(f.putOrder(newOldID(0), "done"), f.putOrder("order-1", "done"), f.putOrder("order-2", "open")))
	f.putRecord(fencetx.Key{Site: "site-01", Name: fixture.BlobRule.Prefix + newOldID(1)}, []byte("done"))
	orders, blobs := fixture.OrderRule.Name, fixture.BlobRule.Name
	for index, step := range []struct {
		request                     fencetx.RetentionRequest
		freedCount, unknownAgeCount int64
	}{
		{fencetx.RetentionRequest{Rule: orders, OlderThan: testAge, Directory: f.directory}, 1, 1},
		{fencetx.RetentionRequest{Rule: orders, Before: time.Now().Add(-time.Minute), Directory: f.directory}, 0, 1},
		{fencetx.RetentionRequest{Rule: orders, Directory: f.directory}, 1, 0},
		{fencetx.RetentionRequest{Rule: blobs, OlderThan: testAge}, 0, 1},
		{fencetx.RetentionRequest{Rule: blobs}, 1, 0},
	} {
		summary, err := f.client.FreeFinished(f.ctx, step.request)
		if err != nil || summary.DeletedCount+summary.TombstoneCount != step.freedCount || summary.UnknownAgeCount != step.unknownAgeCount {
			t.Errorf("run %d has the summary %q and the error %v, expected %d freed records and %d of unknown age",
				index, summary, err, step.freedCount, step.unknownAgeCount)
		}
	}
	f.checkDocuments(map[string]string{newOldID(0): "done", "order-1": "done"})
}

func TestTokenFreesRecordOfUnknownAge(t *testing.T) {
	virtualtest.Run(t, testTokenFreesRecordOfUnknownAge)
}

// A resumed file has the tokens of a run with other criteria.
func testTokenFreesRecordOfUnknownAge(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	fixture.RequireNoError(t, f.putOrder("order-1", "done"))
	service := f.dialService()
	raiseFloor := func(age time.Duration) *rpc.RaiseFloorResponse {
		plan, err := service.RaiseFloor(f.ctx, connect.NewRequest(&rpc.RaiseFloorRequest{
			Criteria: &rpc.RetentionCriteria{Rule: fixture.OrderRule.Name}, OlderThan: durationpb.New(age)}))
		fixture.RequireNoError(t, err)
		return plan.Msg
	}
	plan, request := raiseFloor(0), &rpc.FreeFinishedRequest{Criteria: raiseFloor(testAge).Criteria}
	for _, cursor := range plan.Cursors {
		page, err := service.ListFinished(f.ctx, connect.NewRequest(&rpc.ListFinishedRequest{Criteria: plan.Criteria, Cursor: cursor}))
		fixture.RequireNoError(t, err)
		for _, record := range page.Msg.Records {
			request.Tokens = append(request.Tokens, record.Token)
		}
	}
	freed, err := service.FreeFinished(f.ctx, connect.NewRequest(request))
	fixture.RequireNoError(t, err)
	if len(freed.Msg.ChangedIndexes) != 1 || freed.Msg.TombstoneCount != 0 {
		t.Errorf("the response is %v, expected that the record stays", freed.Msg)
	}
}

func TestWrongClocksRaiseFloor(t *testing.T) {
	const step = 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		nodeCount int
		// A monotonic step hides the wall clock's step, as a start with a wrong clock does.
		monotonicStep  time.Duration
		usesService    bool
		expectedSource string
	}{
		"majority from its start": {2, step, true, "the clock of site-03"},
		"all after a step":        {3, 0, true, "without its steps"},
		"all from their start":    {3, step, false, "the clock of this client"},
	} {
		virtualtest.RunSubtest(t, name, func(t *testing.T) {
			f := newRetentionFixture(t, fencetxtest.Options{})
			recentID := fencetx.NewID()
			fixture.RequireNoError(t, f.putOrder(recentID, "done"))
			stepClocks := func(sign time.Duration) {
				for index := range test.nodeCount {
					f.cluster.StepClock(index, sign*step, sign*test.monotonicStep)
				}
				time.Sleep(5 * time.Second)
			}
			stepClocks(1)
			var err error
			if test.usesService {
				_, err = f.dialService().RaiseFloor(f.ctx, connect.NewRequest(&rpc.RaiseFloorRequest{
					Criteria: &rpc.RetentionCriteria{Rule: fixture.OrderRule.Name}, OlderThan: durationpb.New(testAge)}))
			} else {
				_, err = f.client.FreeFinished(f.ctx, fencetx.RetentionRequest{Rule: fixture.OrderRule.Name, OlderThan: testAge, Directory: f.directory})
			}
			if err == nil || !strings.Contains(err.Error(), test.expectedSource) {
				t.Errorf("the error of the run is %v, expected a refusal by %s", err, test.expectedSource)
			}
			stepClocks(-1)
			fixture.RequireNoError(t, f.putOrder(fencetx.NewID(), "open"))
			f.checkInsert(recentID, true)
		})
	}
}

func TestRunSurvivesLostSite(t *testing.T) { virtualtest.Run(t, testRunSurvivesLostSite) }

func testRunSurvivesLostSite(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	fixture.RequireNoError(t, f.putOrder(newOldID(0), "done"))
	f.cluster.StepClock(1, 365*24*time.Hour, 0)
	f.cluster.StopNode(2)
	if summary := f.archiveOrders(time.Now(), nil); summary.DeletedCount != 1 {
		t.Errorf("the summary is %q, expected one deleted record", summary)
	}
}

func TestMissingArchiveFilePasses(t *testing.T) { virtualtest.Run(t, testMissingArchiveFilePasses) }

func testMissingArchiveFilePasses(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	for number := range 2 {
		fixture.RequireNoError(t, f.putOrder(newOldID(number), "done"))
	}
	fixture.RequireNoError(t, f.putOrder("order-1", "done"))
	f.archiveOrders(testEpoch.Add(time.Hour), nil)
	f.archiveOrders(time.Now(), nil)
	entries, err := os.ReadDir(f.directory)
	if err != nil || len(entries) < 2 {
		t.Fatalf("setup: the archive has %d files and the error %v", len(entries), err)
	}
	for _, entry := range entries {
		path, hiddenPath := filepath.Join(f.directory, entry.Name()), filepath.Join(t.TempDir(), "hidden")
		fixture.RequireNoError(t, os.Rename(path, hiddenPath))
		if _, err := fencetx.CheckArchive(f.ctx, f.directory); !errors.Is(err, fencetx.ErrArchiveDamaged) || !strings.Contains(err.Error(), entry.Name()) {
			t.Errorf("without %s the error is %v, expected one that names it", entry.Name(), err)
		}
		fixture.RequireNoError(t, os.Rename(hiddenPath, path))
	}
	_, err = fencetx.CheckArchive(f.ctx, f.directory)
	fixture.RequireNoError(t, err)
	if _, err := fencetx.CheckArchive(f.ctx, t.TempDir()); !errors.Is(err, fencetx.ErrArchiveDamaged) {
		t.Errorf("without any file the error is %v", err)
	}
}
