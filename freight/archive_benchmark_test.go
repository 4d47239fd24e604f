package freight_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
)

// checkpointWait is above the default checkpoint interval, and leaves time for a compaction.
const checkpointWait = 30 * time.Second

// BenchmarkRetention backs up and archives bookings, and reports the size of all stores before and after.
func BenchmarkRetention(b *testing.B) {
	for _, bookingCount := range []int{100, 200_000} {
		b.Run(fmt.Sprint("bookings=", bookingCount), func(b *testing.B) {
			for b.Loop() {
				measureRetention(b, bookingCount)
			}
		})
	}
}

func measureRetention(b *testing.B, bookingCount int) {
	ctx, cluster := b.Context(), startCluster(b, fencetxtest.Options{RoundTrip: 40 * time.Millisecond, StableLeaders: true}).Dial()
	client, directory := freight.NewClient(cluster), b.TempDir()
	measureStep := func(name string, run func() error) {
		start := time.Now()
		if err := run(); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	}
	var full, increment bytes.Buffer
	measureStep("book", func() error { return commitBookings(b, client, 0, bookingCount*99/100) })
	measureStep("full", func() error {
		_, err := cluster.WriteBackup(ctx, &full, nil)
		return err
	})
	measureStep("book-more", func() error { return commitBookings(b, client, bookingCount*99/100, bookingCount) })
	measureStep("increment", func() error {
		_, err := cluster.WriteIncrementalBackup(ctx, &increment, []io.Reader{bytes.NewReader(full.Bytes())}, nil)
		return err
	})
	b.ReportMetric(float64(full.Len())/1e6, "full-MB")
	b.ReportMetric(float64(increment.Len())/1e6, "increment-MB")
	target := startCluster(b, fencetxtest.Options{RoundTrip: 40 * time.Millisecond, StableLeaders: true}).Dial()
	b.ReportMetric(measureTables(filepath.Dir(directory)), "before-MB")
	measureStep("archive", func() error {
		summary, err := client.Archive(ctx, fencetx.RetentionRequest{Directory: directory}, freight.Horizon{BeforeWindow: int64(bookingCount)})
		if err == nil && summary.Bookings.DeletedCount+summary.Windows.DeletedCount != 2*int64(bookingCount) {
			err = fmt.Errorf("summary is %+v, expected %d bookings and windows", summary, bookingCount)
		}
		return err
	})
	b.ReportMetric(measureTables(filepath.Dir(directory)), "after-MB")
	measureStep("restore", func() error {
		_, err := target.RestoreChain(ctx, []io.ReadSeeker{bytes.NewReader(full.Bytes()), bytes.NewReader(increment.Bytes())}, nil)
		return err
	})
}

// commitBookings books a slot and a window for each index in [start, end).
func commitBookings(b *testing.B, client *freight.Client, start, end int) error {
	voyage := freight.Item{Kind: freight.KindVoyage, Site: siteA, ID: "V", Quantity: 1 << 30}
	items := []freight.Item{voyage}
	for _, site := range []string{siteA, siteB, siteC} {
		items = append(items, freight.Item{Kind: freight.KindBerth, Site: site, ID: "B"})
	}
	if _, err := client.Load(b.Context(), items, nil); err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(2000)
	for index := start; index < end; index++ {
		workers.Go(func() error {
			booking := freight.Booking{ID: fencetx.NewID(), Metadata: map[string]string{"reference": rand.Text()}}
			withSlots(freight.Record{Site: voyage.Site, ID: voyage.ID}, 1)(&booking)
			withBerth(freight.BerthWindow{Site: items[1+index%3].Site, Berth: "B", Window: int64(index)})(&booking)
			for {
				if _, err := client.Book(b.Context(), booking); fencetx.GetRetryClass(err) == fencetx.RetryNever {
					return err
				}
			}
		})
	}
	return workers.Wait()
}

// measureTables returns the megabytes of the stores' tables under directory, after checkpointWait.
func measureTables(directory string) (megabytes float64) {
	time.Sleep(checkpointWait)
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			megabytes += float64(info.Size()) / 1e6
		}
		return nil // A compaction may have removed the file.
	})
	return megabytes
}
