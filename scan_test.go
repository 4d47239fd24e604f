package fencetx_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func collectRecords(records iter.Seq2[fencetx.Record, error]) (collected []fencetx.Record, _ error) {
	for record, err := range records {
		if err != nil {
			return collected, err
		}
		collected = append(collected, record)
	}
	return collected, nil
}

func scanInProcedure(ctx context.Context, client *fencetx.Client, prefix fencetx.Key) ([]fencetx.Record, error) {
	// An abandoned attempt may still run after its repeat has returned.
	var result atomic.Pointer[[]fencetx.Record]
	err := runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		records, err := collectRecords(tx.Scan(ctx, prefix))
		if err == nil {
			result.Store(&records)
		}
		return err
	}, fencetx.WithSnapshot())
	if err != nil {
		return nil, err
	}
	return *result.Load(), nil
}

func putRecords(ctx context.Context, t *testing.T, client *fencetx.Client, records []fencetx.Record) {
	t.Helper()
	for batch := range slices.Chunk(records, 50) {
		requireNoError(t, runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			for _, record := range batch {
				tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
					if record.IsCounter {
						return tx.PutCounter(ctx, record.Key, record.Counter)
					}
					return tx.Put(ctx, record.Key, record.Value)
				})
			}
			return nil
		}, fencetx.WithIdempotent()))
	}
}

// generateRecords returns records in the order of their names. Those of one shard need several pages.
func generateRecords(site string) (records []fencetx.Record) {
	for index := range 150 {
		record := fencetx.Record{Key: fencetx.Key{Site: site, Name: fmt.Sprintf("%c/%03d", 'a'+index/50, index)}}
		if record.IsCounter = index%3 == 0; record.IsCounter {
			record.Counter = int64(index - 70)
		} else {
			record.Value = bytes.Repeat([]byte{byte(index)}, 300*(index-1))
		}
		records = append(records, record)
	}
	return records
}

func checkRecords(t *testing.T, expected []fencetx.Record) func([]fencetx.Record, error) {
	return func(actual []fencetx.Record, err error) {
		t.Helper()
		if err != nil || len(actual) != len(expected) || len(actual) > 0 && !reflect.DeepEqual(actual, expected) {
			t.Errorf("the scan's %d records, with error %v, differ from the expected %d", len(actual), err, len(expected))
		}
	}
}

func TestScanYieldsPrefixInOrder(t *testing.T) { virtualtest.Run(t, testScanYieldsPrefixInOrder) }

func testScanYieldsPrefixInOrder(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{NodesPerSite: 2, StableLeaders: true})
	client := cluster.Dial()
	model := map[string][]fencetx.Record{"": generateRecords(""), "site-02": generateRecords("site-02"), "site-03": nil}
	for _, records := range model {
		putRecords(ctx, t, client, records)
	}
	// The record of an idempotency key is in no scan.
	_, err := echoProcedure.Run(ctx, client, nil, fencetx.WithIdempotencyKey("b/key"))
	requireNoError(t, err)
	snapshot, err := client.OpenSnapshot(ctx)
	requireNoError(t, err)
	defer snapshot.Close()
	for site, records := range model {
		for _, name := range []string{"", "b/", "c/149", "c/1499", "\xff"} {
			prefix := fencetx.Key{Site: site, Name: name}
			check := checkRecords(t, slices.DeleteFunc(slices.Clone(records), func(record fencetx.Record) bool { return !strings.HasPrefix(record.Key.Name, name) }))
			check(scanInProcedure(ctx, client, prefix))
			check(collectRecords(client.Scan(ctx, prefix)))
			check(collectRecords(snapshot.Scan(ctx, prefix)))
		}
	}
}

func TestEmptyScanFailsWithACancelledContext(t *testing.T) {
	virtualtest.Run(t, testEmptyScanFailsWithACancelledContext)
}

func testEmptyScanFailsWithACancelledContext(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	checkError(t, runRoot(ctx, cluster.Dial(), func(ctx context.Context, tx *fencetx.Tx) error {
		ctx, cancel := context.WithCancelCause(ctx)
		cancel(fencetx.ErrNotFound)
		_, err := collectRecords(tx.Scan(ctx, fencetx.Key{Site: "site-02"}))
		return err
	}, fencetx.WithSnapshot()), fencetx.ErrCanceled)
}

func TestScanRefusesInvalidUse(t *testing.T) { virtualtest.Run(t, testScanRefusesInvalidUse) }

func testScanRefusesInvalidUse(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	scanAll := func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := collectRecords(tx.Scan(ctx, fencetx.Key{Site: "site-09"}))
		return err
	}
	checkError(t, runRoot(ctx, client, scanAll), fencetx.ErrInvalidArgument)
	checkError(t, client.RunTransaction(ctx, scanAll), fencetx.ErrInvalidArgument)
	for _, prefix := range []fencetx.Key{{Site: "site-09"}, {Name: strings.Repeat("a", fencetx.MaxKeyBytes+1)}} {
		_, err := collectRecords(client.Scan(ctx, prefix))
		checkError(t, err, fencetx.ErrInvalidArgument)
	}
}

// A shard that leaked a view for each early stop would refuse a scan once it had 256.
func TestScanThatStopsEarlyReleasesItsViews(t *testing.T) {
	virtualtest.Run(t, testScanThatStopsEarlyReleasesItsViews)
}

func testScanThatStopsEarlyReleasesItsViews(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{Deadline: time.Minute, StableLeaders: true})
	client := cluster.GetClient(0)
	putRecords(ctx, t, client, generateRecords("site-01")[100:])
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
				err := runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error { return stopEarly(tx.Scan(ctx, prefix)) }, fencetx.WithSnapshot())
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
	ctx, cluster := startCluster(t, fencetxtest.Options{RoundTrip: 10 * time.Millisecond, StableLeaders: true})
	writeContext, stopWriters := context.WithCancel(ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for writer := range 6 {
		client := cluster.GetClient(writer % 3)
		writers.Go(func() {
			for index := 0; writeContext.Err() == nil; index++ {
				name := fmt.Sprintf("%d/%d", writer, index)
				_ = runRoot(writeContext, client, func(ctx context.Context, tx *fencetx.Tx) error {
					return errors.Join(tx.Put(ctx, fencetx.Key{Site: "site-01", Name: name}, nil), tx.Put(ctx, fencetx.Key{Site: "site-02", Name: name}, nil))
				})
			}
		})
	}
	for previousCount := 0; previousCount < 200; {
		snapshot, err := cluster.GetClient(0).OpenSnapshot(ctx)
		requireNoError(t, err)
		first, firstErr := collectRecords(snapshot.Scan(ctx, fencetx.Key{Site: "site-01"}))
		second, secondErr := collectRecords(snapshot.Scan(ctx, fencetx.Key{Site: "site-02"}))
		snapshot.Close()
		requireNoError(t, errors.Join(firstErr, secondErr))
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
	ctx, cluster := startCluster(t, fencetxtest.Options{Deadline: deadline, StableLeaders: true})
	client, prefix, records := cluster.GetClient(0), fencetx.Key{Site: "site-03"}, generateRecords("site-03")[:40]
	putRecords(ctx, t, client, records)
	snapshot, err := client.OpenSnapshot(ctx)
	requireNoError(t, err)
	defer snapshot.Close()
	changed := slices.Clone(records)
	changed[0].Counter++
	putRecords(ctx, t, client, changed[:1])
	time.Sleep(2 * deadline)
	checkRecords(t, records)(collectRecords(snapshot.Scan(ctx, prefix)))

	cluster.StopNode(2)
	_, err = collectRecords(snapshot.Scan(ctx, prefix))
	checkError(t, err, fencetx.ErrSnapshotLost)
	checkRecords(t, changed)(collectRecords(client.Scan(ctx, prefix)))
	checkRecords(t, changed)(scanInProcedure(ctx, client, prefix))
}
