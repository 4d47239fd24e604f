package retention_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// splitShard returns once the clients of f have learned of the split.
func (f *retentionFixture) splitShard(name string) {
	f.Helper()
	fixture.RequireNoError(f.T, admin.NewClient(f.cluster.GetURL(0)).SplitShard(f.ctx, name, ""))
	time.Sleep(300 * time.Millisecond)
}

func (f *retentionFixture) splitEveryShard() {
	f.Helper()
	for _, site := range f.cluster.GetSites() {
		f.splitShard(site + "/shard-1")
	}
}

// countShards returns the number of shards to which the client maps records.
func (f *retentionFixture) countShards(records []fencetx.Record) int {
	f.Helper()
	shards := map[fencetx.ShardID]bool{}
	for _, record := range records {
		shard, err := f.client.Locate(record.Key)
		fixture.RequireNoError(f.T, err)
		shards[shard] = true
	}
	return len(shards)
}

func newCounters(site string, count int) (records []fencetx.Record) {
	for index := range count {
		records = append(records, fencetx.Record{Key: fencetx.Key{Site: site, Name: fmt.Sprintf("counter/%03d", index)}, IsCounter: true, Counter: 1})
	}
	return records
}

func addInTurn(ctx context.Context, tx *fencetx.Tx, records []fencetx.Record) (err error) {
	for index := 0; index < len(records) && err == nil; index++ {
		err = tx.Add(ctx, records[index].Key, 1, 0, 100)
	}
	return err
}

// addInSequence requires that the map of tx has all records on one shard.
func addInSequence(ctx context.Context, tx *fencetx.Tx, records []fencetx.Record) (err error) {
	batch := tx.NewBatch()
	for index, record := range records {
		if index > 0 {
			batch.ContinueSequence()
		}
		batch.QueueAdd(record.Key, 1, 0, 100)
	}
	batch.Run(ctx)
	for index := 0; index < len(records) && err == nil; index++ {
		err = batch.GetError(index)
	}
	return err
}

func TestOldShardMapFailsOperations(t *testing.T) { virtualtest.Run(t, testOldShardMapFailsOperations) }

// A transaction keeps the shard map with which it began. None of these may need a second attempt.
func testOldShardMapFailsOperations(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	records := slices.Concat(newCounters("site-02", 24), newCounters("", 24))
	fixture.PutRecords(f.ctx, t, f.client, records)
	session, err := f.client.Begin(f.ctx)
	fixture.RequireNoError(t, err)
	attemptCount := 0
	fixture.RequireNoError(t, fixture.RunRoot(f.ctx, f.client, func(ctx context.Context, tx *fencetx.Tx) error {
		if attemptCount++; attemptCount > 1 {
			return errors.New("the transaction with the old map was retried")
		}
		err := fixture.CallAt(ctx, tx, records[0].Key, func(ctx context.Context, tx *fencetx.Tx) error {
			f.splitShard("site-02/shard-1")
			f.splitShard("site-02/shard-2")
			return addInTurn(ctx, tx, records)
		}, fencetx.WithLongRunning())
		return errors.Join(err, addInTurn(ctx, tx, records), addInSequence(ctx, tx, records[:24]))
	}))
	fixture.RequireNoError(t, addInTurn(f.ctx, session.Tx, records))
	_, err = session.Commit(f.ctx)
	fixture.RequireNoError(t, err)
	if count := f.countShards(records[:24]); count != 3 {
		t.Errorf("the site's records are on %d shards, expected 3", count)
	}
	expected := map[fencetx.Key]int64{}
	for _, record := range records {
		expected[record.Key] = 4
	}
	for _, record := range records[:24] {
		expected[record.Key]++
	}
	fixture.CheckCounters(f.ctx, t, f.client, expected)
}

func TestEveryReadCoversSplitShards(t *testing.T) { virtualtest.Run(t, testEveryReadCoversSplitShards) }

func testEveryReadCoversSplitShards(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	model := map[string][]fencetx.Record{}
	for _, site := range []string{"", "site-02"} {
		for index := range 60 {
			model[site] = append(model[site], fencetx.Record{Key: fencetx.Key{Site: site, Name: fmt.Sprintf("text/%02d", index)}, Value: []byte("word")})
		}
		fixture.PutRecords(f.ctx, t, f.client, model[site])
	}
	earlier, err := f.client.OpenSnapshot(f.ctx)
	fixture.RequireNoError(t, err)
	defer earlier.Close()
	f.splitEveryShard()
	if siteCount, globalCount := f.countShards(model["site-02"]), f.countShards(model[""]); siteCount != 2 || globalCount != 6 {
		t.Errorf("the site's records are on %d shards and the global ones on %d, expected 2 and 6", siteCount, globalCount)
	}
	unsplit, split := newRetentionFixture(t, fencetxtest.Options{}), newRetentionFixture(t, fencetxtest.Options{})
	split.splitShard("site-02/shard-1")
	split.splitShard("site-02/shard-1")
	backup := fixture.WriteBackup(f.ctx, t, f.client)
	fixture.RequireNoError(t, fixture.RestoreBackup(f.ctx, unsplit.client, backup, nil))
	fixture.RequireNoError(t, fixture.RestoreBackup(f.ctx, split.client, backup, nil))
	for site, records := range model {
		check, prefix := fixture.CheckRecords(t, records), fencetx.Key{Site: site}
		check(fixture.CollectRecords(earlier.Scan(f.ctx, prefix)))
		for _, client := range []*fencetx.Client{f.client, unsplit.client, split.client} {
			check(fixture.CollectRecords(client.Scan(f.ctx, prefix)))
			check(fixture.ScanInProcedure(f.ctx, client, prefix))
			check(fixture.CollectPages(7, func(cursor string) (fencetx.Page, error) {
				return client.ReadRange(f.ctx, fencetx.Range{Site: site, Limit: 7, Cursor: cursor})
			}))
			page, err := client.ReadIndex(f.ctx, fixture.WordIndex, fencetx.Lookup{Site: site, Term: "word"})
			slices.SortFunc(page.Records, func(left, right fencetx.Record) int { return strings.Compare(left.Key.Name, right.Key.Name) })
			check(page.Records, err)
		}
	}
}

func TestSplitHidesRestoreLineage(t *testing.T) { virtualtest.Run(t, testSplitHidesRestoreLineage) }

// A cluster resumes the archive of its predecessor only if it finds the metadata that its restore has written.
func testSplitHidesRestoreLineage(t *testing.T) {
	source, target := newRetentionFixture(t, fencetxtest.Options{}), newRetentionFixture(t, fencetxtest.Options{})
	source.putVisit("a", "done")
	source.interruptBeforeCommit()
	fixture.RequireNoError(t, fixture.RestoreBackup(target.ctx, target.client, fixture.WriteBackup(source.ctx, t, source.client), nil))
	marker := fencetx.Key{Name: "restore"}
	initial, err := target.client.Locate(marker)
	fixture.RequireNoError(t, err)
	target.splitUntilMoved(marker, initial)
	target.directory = source.directory
	fixture.RequireNoError(t, target.archiveVisits(fencetx.RetentionRequest{}))
	target.checkDocuments(map[string]string{"a": "done"})
}

// splitUntilMoved splits the first shard of a site, which has the ID initial, until key has left it.
func (f *retentionFixture) splitUntilMoved(key fencetx.Key, initial fencetx.ShardID) {
	f.Helper()
	for range 12 {
		f.splitShard(fmt.Sprintf("site-%02d/shard-1", (initial+1)/2))
		if shard, err := f.client.Locate(key); err == nil && shard != initial {
			return
		}
	}
	f.Fatalf("setup: record %s has not left shard %d", key, initial)
}

func TestSplitHidesReceipt(t *testing.T) { virtualtest.Run(t, testSplitHidesReceipt) }

func testSplitHidesReceipt(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	f.putVisit("a", "done-in-january")
	f.interruptAfterCommit()
	f.putVisit("a", "arrived-in-march")
	f.splitUntilMoved(fencetx.Key{Site: "site-01", Name: fixture.VisitRule.Prefix + "a"}, 1)
	summary, err := f.client.FreeFinished(f.ctx, fencetx.RetentionRequest{Rule: fixture.VisitRule.Name, Directory: f.directory})
	if err != nil || summary.UnconfirmedCount != 0 {
		t.Errorf("the resumed run has %d unconfirmed documents and error %v, expected the answer of its receipt", summary.UnconfirmedCount, err)
	}
	f.checkDocuments(map[string]string{"a": "done-in-january"})
}

func TestCursorOmitsMovedRecords(t *testing.T) { virtualtest.Run(t, testCursorOmitsMovedRecords) }

// The shard splits twice, and its first target once, after the first of three pages.
func testCursorOmitsMovedRecords(t *testing.T) {
	f := newRetentionFixture(t, fencetxtest.Options{})
	var records []fencetx.Record
	for index := range 2500 {
		records = append(records, fencetx.Record{Key: fencetx.Key{Site: "site-01", Name: fmt.Sprint(fixture.VisitRule.Prefix, index)}, Value: []byte("done")})
	}
	fixture.PutRecords(f.ctx, t, f.client, records)
	var splitOnce sync.Once
	summary, err := f.client.FreeFinished(f.ctx, fencetx.RetentionRequest{Rule: fixture.VisitRule.Name, IsDryRun: true, Shards: []fencetx.ShardID{1},
		OnProgress: func(string, int64, int64) {
			splitOnce.Do(func() {
				for _, shard := range []string{"site-01/shard-1", "site-01/shard-2", "site-01/shard-1"} {
					f.splitShard(shard)
				}
			})
		}})
	if err != nil || summary.FinishedCount != int64(len(records)) {
		t.Errorf("the run has listed %d records with error %v, expected %d", summary.FinishedCount, err, len(records))
	}
}

func TestPartitionsMoveWithTimersFloorsAndKeys(t *testing.T) {
	virtualtest.Run(t, testPartitionsMoveWithTimersFloorsAndKeys)
}

func testPartitionsMoveWithTimersFloorsAndKeys(t *testing.T) {
	const idCount = 24
	f := newRetentionFixture(t, fencetxtest.Options{})
	fired, keyed, _ := fixture.NewKeys(t)
	runKeyed := func() {
		for index := range idCount {
			sum, err := fixture.IncrementProcedure.Run(f.ctx, f.client, fixture.Increment{Key: keyed, Delta: 1},
				fencetx.WithIdempotencyKey(fmt.Sprint("key-", index)))
			if err != nil || sum != int64(index+1) {
				t.Fatalf("the run with key %d gives %d and error %v, expected %d", index, sum, err, index+1)
			}
		}
	}
	runKeyed()
	for index := range idCount {
		f.checkInsert(newOldID(index), false)
	}
	f.archiveOrders(testEpoch.Add(time.Hour), nil)
	dueAt := time.Now().Add(6 * time.Second)
	fixture.ScheduleIncrements(f.ctx, t, f.client, fired, dueAt)
	f.splitEveryShard()
	if time.Now().After(dueAt) {
		t.Fatal("setup: the timers were due before the end of the splits")
	}
	runKeyed()
	for index := range idCount {
		f.checkExpired(newOldID(index))
	}
	fixture.WaitForCounter(f.ctx, t, f.client, fired, fixture.TimerCount)
	time.Sleep(2 * time.Second)
	fixture.CheckCounters(f.ctx, t, f.client, map[fencetx.Key]int64{fired: fixture.TimerCount, keyed: idCount})
}
