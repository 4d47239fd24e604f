package query_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestQueries(t *testing.T) { virtualtest.Run(t, testQueries) }

func testQueries(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{NodesPerSite: 2, StableLeaders: true})
	client := cluster.Dial()
	for name, check := range map[string]func(context.Context, *testing.T, *fencetx.Client){
		"pages": checkRangePages, "lock": checkRangeLock, "write skew": checkConcurrentInserts, "affinity": checkAffinity,
		"index": checkIndex, "invalid requests": checkInvalidQueries,
	} {
		virtualtest.RunStep(t, name, func(t *testing.T) { check(ctx, t, client) })
	}
}

func checkRangePages(ctx context.Context, t *testing.T, client *fencetx.Client) {
	for _, site := range []string{"", "site-02"} {
		records := fixture.GenerateRecords(site)
		fixture.PutRecords(ctx, t, client, records)
		for keyRange, expected := range map[fencetx.Range][]fencetx.Record{
			{End: "d", Limit: fencetx.MaxPageLimit}:            records,
			{Prefix: "b/", Limit: 7}:                           records[50:100],
			{Prefix: "b/", Start: "a", End: "b/053", Limit: 1}: records[50:53],
			{Start: "a/048", End: "b/051", Limit: 3}:           records[48:51],
			{Prefix: "a/", Start: "b", Limit: 3}:               nil,
		} {
			keyRange.Site = site
			fixture.CheckRecords(t, expected)(fixture.CollectPages(keyRange.Limit, func(cursor string) (fencetx.Page, error) {
				keyRange.Cursor = cursor
				return client.ReadRange(ctx, keyRange)
			}))
			var actual []fencetx.Record
			err := client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
				actual, err = fixture.CollectPages(keyRange.Limit, func(cursor string) (fencetx.Page, error) {
					keyRange.Cursor = cursor
					return tx.ReadRange(ctx, keyRange)
				})
				return err
			}, fencetx.WithIdempotent())
			fixture.CheckRecords(t, expected)(actual, err)
		}
	}
}

func checkRangeLock(ctx context.Context, t *testing.T, client *fencetx.Client) {
	getKey := func(name string) fencetx.Key { return fencetx.Key{Site: "site-03", Affinity: "lock", Name: name} }
	fixture.PutRecords(ctx, t, client,
		[]fencetx.Record{{Key: getKey("2"), IsCounter: true}, {Key: getKey("4"), IsCounter: true}, {Key: getKey("6"), IsCounter: true}})
	// Only the attempt that commits has kept its locks throughout.
	var page fencetx.Page
	var conflicts string
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(txContext context.Context, tx *fencetx.Tx) (err error) {
		if err := errors.Join(tx.Delete(txContext, getKey("2")), tx.PutCounter(txContext, getKey("5"), 5)); err != nil {
			return err
		}
		page, err = tx.ReadRange(txContext, fencetx.Range{Site: "site-03", Affinity: "lock", Start: "1", Limit: 2})
		conflicts = ""
		for _, name := range []string{"0", "1", "3", "4", "55"} {
			deleteRecord := func(ctx context.Context, tx *fencetx.Tx) error {
				return errors.Join(tx.Delete(ctx, getKey(name)), fixture.ErrSoldOut)
			}
			if err == nil && errors.Is(fixture.RunRoot(ctx, client, deleteRecord, fencetx.WithConflictTimeout(1)), fencetx.ErrConflict) {
				conflicts += name
			}
		}
		return err
	}, fencetx.WithIdempotent()))
	fixture.CheckRecords(t, []fencetx.Record{{Key: getKey("4"), IsCounter: true}, {Key: getKey("5"), IsCounter: true, Counter: 5}})(page.Records, nil)
	if conflicts != "134" {
		t.Errorf("the writes of %q had a conflict, expected those of 1, 3 and 4", conflicts)
	}
}

// checkConcurrentInserts lets each transaction insert a record only if the range has fewer than three.
func checkConcurrentInserts(ctx context.Context, t *testing.T, client *fencetx.Client) {
	prefix := fencetx.Key{Site: "site-01", Name: "seat/"}
	var clients sync.WaitGroup
	for number := range 6 {
		key := fencetx.Key{Site: prefix.Site, Name: fmt.Sprint(prefix.Name, number)}
		insertIfFree := func(ctx context.Context, tx *fencetx.Tx) error {
			records, err := fixture.CollectRecords(tx.Scan(ctx, prefix))
			if err != nil || len(records) >= 3 {
				return err
			}
			return tx.PutCounter(ctx, key, 1)
		}
		clients.Go(func() {
			fixture.CheckError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
				return fixture.CallAt(ctx, tx, key, insertIfFree)
			}, fencetx.WithIdempotent()), nil)
		})
	}
	clients.Wait()
	if records, err := fixture.CollectRecords(client.Scan(ctx, prefix)); len(records) != 3 {
		t.Errorf("the range has %d records with error %v, expected 3", len(records), err)
	}
}

func checkAffinity(ctx context.Context, t *testing.T, client *fencetx.Client) {
	for _, site := range []string{"", "site-03"} {
		parent := fencetx.Key{Site: site, Name: "order/7"}
		expected, _ := client.Locate(parent)
		counters := map[fencetx.Key]int64{{Site: site, Name: "line/1"}: fixture.Absent, {Site: site, Name: "line/1", Affinity: "order/70"}: fixture.Absent}
		var records []fencetx.Record
		for number := range int64(9) {
			key := fencetx.Key{Site: site, Name: fmt.Sprint("line/", number), Affinity: parent.Name}
			if shard, err := client.Locate(key); shard != expected {
				t.Errorf("record %s is on shard %d with error %v, expected %d", key, shard, err, expected)
			}
			counters[key], records = number, append(records, fencetx.Record{Key: key, IsCounter: true, Counter: number})
		}
		fixture.PutRecords(ctx, t, client, records)
		fixture.CheckCounters(ctx, t, client, counters)
		fixture.CheckRecords(t, records)(fixture.ScanInProcedure(ctx, client, fencetx.Key{Site: site, Affinity: parent.Name}))
	}
}

func checkIndex(ctx context.Context, t *testing.T, client *fencetx.Client) {
	var records []fencetx.Record
	for number := range 30 {
		key := fencetx.Key{Name: fmt.Sprintf("text/%02d", number), Affinity: []string{"", "texts"}[number%2]}
		records = append(records, fencetx.Record{Key: key, Value: []byte("red green")})
	}
	atSite := []fencetx.Record{{Key: fencetx.Key{Site: "site-01", Name: "text/site"}, Value: []byte("red")}}
	fixture.PutRecords(ctx, t, client, append(slices.Concat(records, atSite), fencetx.Record{Key: fencetx.Key{Name: "unindexed"}, Value: []byte("red")}))
	records[0].Value = []byte("blue")
	fixture.PutRecords(ctx, t, client, records[:1])
	for lookup, expected := range map[fencetx.Lookup][]fencetx.Record{
		{Term: "red", Limit: 4}: records[1:], {Term: "blue", Limit: 4}: records[:1], {Term: "re", Limit: 4}: nil,
		{Site: "site-01", Term: "red", Limit: 4}: atSite,
	} {
		actual, err := fixture.CollectPages(lookup.Limit, func(cursor string) (fencetx.Page, error) {
			lookup.Cursor = cursor
			return client.ReadIndex(ctx, fixture.WordIndex, lookup)
		})
		slices.SortFunc(actual, func(left, right fencetx.Record) int { return strings.Compare(left.Key.Name, right.Key.Name) })
		fixture.CheckRecords(t, expected)(actual, err)
	}
}

func checkInvalidQueries(ctx context.Context, t *testing.T, client *fencetx.Client) {
	fixture.PutRecords(ctx, t, client, []fencetx.Record{{Key: fencetx.Key{Name: "invalid"}}})
	page, err := client.ReadRange(ctx, fencetx.Range{Prefix: "invalid", Limit: 1})
	fixture.RequireNoError(t, err)
	longName := strings.Repeat("x", fencetx.MaxKeyBytes)
	for _, keyRange := range []fencetx.Range{{Site: "site-09"}, {Limit: -1}, {Limit: fencetx.MaxPageLimit + 1}, {Start: "b", End: "a"},
		{Prefix: longName + "x"}, {Affinity: "a\x00"}, {Affinity: longName}, {Cursor: "?"}, {Prefix: "other", Cursor: page.Cursor}} {
		_, err := client.ReadRange(ctx, keyRange)
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	}
	for _, body := range []fixture.TxFunc{
		func(ctx context.Context, tx *fencetx.Tx) error {
			return tx.Delete(ctx, fencetx.Key{Name: longName, Affinity: "a"})
		},
		func(ctx context.Context, tx *fencetx.Tx) error {
			_, err := tx.ReadRange(ctx, fencetx.Range{}, fencetx.ForUpdate())
			return err
		},
		func(ctx context.Context, tx *fencetx.Tx) error {
			_, err := fixture.WordIndex.Read(ctx, tx, fencetx.Lookup{Term: "red"})
			return err
		},
	} {
		fixture.CheckError(t, fixture.RunRoot(ctx, client, body), fencetx.ErrInvalidArgument)
		fixture.CheckError(t, client.RunTransaction(ctx, body), fencetx.ErrInvalidArgument)
	}
	_, err = client.ReadIndex(ctx, fencetx.NewIndex("unknown"), fencetx.Lookup{}, fencetx.WithMaxAttempts(1))
	fixture.CheckError(t, err, &fencetx.Error{Code: fencetx.CodeUnimplemented})
}

func TestAffinityAndIndexSurviveRestoreIntoOtherShards(t *testing.T) {
	virtualtest.Run(t, testAffinityAndIndexSurviveRestoreIntoOtherShards)
}

func testAffinityAndIndexSurviveRestoreIntoOtherShards(t *testing.T) {
	ctx, source := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	var records []fencetx.Record
	for number := range 20 {
		key := fencetx.Key{Site: []string{"", "site-02"}[number/10], Name: fmt.Sprint("text/", number), Affinity: "texts"}
		records = append(records, fencetx.Record{Key: key, Value: fmt.Append(nil, number)})
	}
	fixture.PutRecords(ctx, t, source.GetClient(0), records)
	backup := fixture.WriteBackup(ctx, t, source.GetClient(0))
	_, target := fixture.StartCluster(t, fencetxtest.Options{NodesPerSite: 2, StableLeaders: true})
	client := target.Dial()
	fixture.RequireNoError(t, fixture.RestoreBackup(ctx, client, backup, nil))
	for expected := range slices.Chunk(records, 10) {
		page, err := client.ReadRange(ctx, fencetx.Range{Site: expected[0].Key.Site, Affinity: "texts"})
		fixture.CheckRecords(t, expected)(page.Records, err)
		page, err = client.ReadIndex(ctx, fixture.WordIndex, fencetx.Lookup{Site: expected[0].Key.Site, Term: string(expected[0].Value)})
		fixture.CheckRecords(t, expected[:1])(page.Records, err)
	}
}
