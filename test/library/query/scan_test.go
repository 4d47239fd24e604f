package query_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestScanYieldsPrefixInOrder(t *testing.T) { virtualtest.Run(t, testScanYieldsPrefixInOrder) }

func testScanYieldsPrefixInOrder(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{NodesPerSite: 2, StableLeaders: true})
	client := cluster.Dial()
	model := map[string][]fencetx.Record{"": fixture.GenerateRecords(""), "site-02": fixture.GenerateRecords("site-02"), "site-03": nil}
	for _, records := range model {
		fixture.PutRecords(ctx, t, client, records)
	}
	// The record of an idempotency key is in no scan.
	_, err := fixture.EchoProcedure.Run(ctx, client, nil, fencetx.WithIdempotencyKey("b/key"))
	fixture.RequireNoError(t, err)
	snapshot, err := client.OpenSnapshot(ctx)
	fixture.RequireNoError(t, err)
	defer snapshot.Close()
	for site, records := range model {
		for _, name := range []string{"", "b/", "c/149", "c/1499", "\xff"} {
			prefix := fencetx.Key{Site: site, Name: name}
			check := fixture.CheckRecords(t, slices.DeleteFunc(slices.Clone(records), func(record fencetx.Record) bool {
				return !strings.HasPrefix(record.Key.Name, name)
			}))
			check(fixture.ScanInProcedure(ctx, client, prefix))
			check(fixture.CollectRecords(client.Scan(ctx, prefix)))
			check(fixture.CollectRecords(snapshot.Scan(ctx, prefix)))
		}
	}
}

func TestEmptyScanFailsWithACancelledContext(t *testing.T) {
	virtualtest.Run(t, testEmptyScanFailsWithACancelledContext)
}

func testEmptyScanFailsWithACancelledContext(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	fixture.CheckError(t, fixture.RunRoot(ctx, cluster.Dial(), func(ctx context.Context, tx *fencetx.Tx) error {
		ctx, cancel := context.WithCancelCause(ctx)
		cancel(fencetx.ErrNotFound)
		_, err := fixture.CollectRecords(tx.Scan(ctx, fencetx.Key{Site: "site-02"}))
		return err
	}, fencetx.WithSnapshot()), fencetx.ErrCanceled)
}

func TestScanRefusesInvalidUse(t *testing.T) { virtualtest.Run(t, testScanRefusesInvalidUse) }

func testScanRefusesInvalidUse(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	scanAll := func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := fixture.CollectRecords(tx.Scan(ctx, fencetx.Key{Site: "site-09"}))
		return err
	}
	fixture.CheckError(t, fixture.RunRoot(ctx, client, scanAll), fencetx.ErrInvalidArgument)
	fixture.CheckError(t, client.RunTransaction(ctx, scanAll), fencetx.ErrInvalidArgument)
	for _, prefix := range []fencetx.Key{{Site: "site-09"}, {Name: strings.Repeat("a", fencetx.MaxKeyBytes+1)}} {
		_, err := fixture.CollectRecords(client.Scan(ctx, prefix))
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	}
}

// A shard that leaked a view for each early stop would refuse a scan once it had 256.
func TestScanThatStopsEarlyReleasesItsViews(t *testing.T) {
	virtualtest.Run(t, testScanThatStopsEarlyReleasesItsViews)
}

func testScanThatStopsEarlyReleasesItsViews(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: time.Minute, StableLeaders: true})
	client := cluster.GetClient(0)
	fixture.PutRecords(ctx, t, client, fixture.GenerateRecords("site-01")[100:])
	stopEarly := func(records iter.Seq2[fencetx.Record, error]) error {
		for _, err := range records {
			return err
		}
		return errors.New("the scan is empty")
	}
	prefix := fencetx.Key{Site: "site-01"}
	var scans sync.WaitGroup
	for range 13 {
		scans.Go(func() {
			for range 20 {
				err := fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return stopEarly(tx.Scan(ctx, prefix)) },
					fencetx.WithSnapshot())
				if err = errors.Join(err, stopEarly(client.Scan(ctx, prefix))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	scans.Wait()
}

// Each transaction inserts one new key at two sites, so a scan that skipped a prepared insert would see one.
func TestScanSeesWholeTransactions(t *testing.T) { virtualtest.Run(t, testScanSeesWholeTransactions) }

func testScanSeesWholeTransactions(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{RoundTrip: 10 * time.Millisecond, StableLeaders: true})
	writeContext, stopWriters := context.WithCancel(ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for writer := range 6 {
		client := cluster.GetClient(writer % 3)
		writers.Go(func() {
			for index := 0; writeContext.Err() == nil; index++ {
				name := fmt.Sprintf("%d/%d", writer, index)
				_ = fixture.RunRoot(writeContext, client, func(ctx context.Context, tx *fencetx.Tx) error {
					return errors.Join(tx.Put(ctx, fencetx.Key{Site: "site-01", Name: name}, nil), tx.Put(ctx, fencetx.Key{Site: "site-02", Name: name}, nil))
				})
			}
		})
	}
	for previousCount := 0; previousCount < 200; {
		snapshot, err := cluster.GetClient(0).OpenSnapshot(ctx)
		fixture.RequireNoError(t, err)
		first, firstErr := fixture.CollectRecords(snapshot.Scan(ctx, fencetx.Key{Site: "site-01"}))
		second, secondErr := fixture.CollectRecords(snapshot.Scan(ctx, fencetx.Key{Site: "site-02"}))
		snapshot.Close()
		fixture.RequireNoError(t, errors.Join(firstErr, secondErr))
		if !slices.EqualFunc(first, second, func(left, right fencetx.Record) bool { return left.Key.Name == right.Key.Name }) {
			t.Fatalf("the sites have different keys: %d and %d", len(first), len(second))
		}
		previousCount = len(first)
	}
}

func TestSnapshotOutlivesVersionsButNotItsLeader(t *testing.T) {
	virtualtest.Run(t, testSnapshotOutlivesVersionsButNotItsLeader)
}

func testSnapshotOutlivesVersionsButNotItsLeader(t *testing.T) {
	const deadline = time.Second
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: deadline, StableLeaders: true})
	client, prefix, records := cluster.GetClient(0), fencetx.Key{Site: "site-03"}, fixture.GenerateRecords("site-03")[:40]
	fixture.PutRecords(ctx, t, client, records)
	snapshot, err := client.OpenSnapshot(ctx)
	fixture.RequireNoError(t, err)
	defer snapshot.Close()
	changed := slices.Clone(records)
	changed[0].Counter++
	fixture.PutRecords(ctx, t, client, changed[:1])
	time.Sleep(2 * deadline)
	fixture.CheckRecords(t, records)(fixture.CollectRecords(snapshot.Scan(ctx, prefix)))

	cluster.StopNode(2)
	_, err = fixture.CollectRecords(snapshot.Scan(ctx, prefix))
	fixture.CheckError(t, err, fencetx.ErrSnapshotLost)
	fixture.CheckRecords(t, changed)(fixture.CollectRecords(client.Scan(ctx, prefix)))
	fixture.CheckRecords(t, changed)(fixture.ScanInProcedure(ctx, client, prefix))
}
