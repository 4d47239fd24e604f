package freight_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

const initialQuantity = 1_000_000

var testSites = []string{siteA, siteB, siteC}

// runRandomBookings books and cancels on a few hot records until ctx ends.
func runRandomBookings(ctx context.Context, client *freight.Client, worker int, committedCount *atomic.Int64) {
	random := rand.New(rand.NewPCG(uint64(worker), 1))
	drawSite := func() string { return testSites[random.IntN(len(testSites))] }
	drawWindow := func() freight.BerthWindow {
		return freight.BerthWindow{Site: drawSite(), Berth: "B", Window: random.Int64N(200)}
	}
	for index := 0; ctx.Err() == nil; index++ {
		booking := freight.Booking{ID: fmt.Sprintf("bk-%d/%d", worker, index),
			Slots:   []freight.SlotRequest{{Site: drawSite(), Voyage: "V", Count: 1 + random.Int64N(5)}, {Site: drawSite(), Voyage: "V", Count: 1}},
			Berths:  []freight.BerthRequest{{Choices: []freight.BerthWindow{drawWindow(), drawWindow(), drawWindow()}}},
			Payment: freight.Payment{Site: drawSite(), Account: "C", Amount: random.Int64N(100)}}
		// Whatever the outcome, the stored bookings must match the inventory.
		if result, err := client.Book(ctx, booking); err == nil && result.Status == freight.StatusCommitted {
			if committedCount.Add(1); random.IntN(3) == 0 {
				_, _ = client.Cancel(ctx, booking.ID)
			}
		}
	}
}

// checkConservation compares every counter and window with the stored bookings, and returns their number.
func (f *fixture) checkConservation() (bookingCount int64) {
	f.Helper()
	snapshot, err := f.client.OpenSnapshot(f.ctx)
	if err != nil {
		f.Fatal(err)
	}
	defer snapshot.Close()
	usage, expectedHolders, actualHolders := map[freight.Item]int64{}, map[fencetx.Key]string{}, map[fencetx.Key]string{}
	for stored, err := range snapshot.IterateBookings(f.ctx) {
		if bookingCount++; err != nil {
			f.Fatal(err)
		} else if stored.Status == freight.StatusCancelled {
			continue
		}
		booking := stored.Booking
		for _, slot := range booking.Slots {
			usage[freight.Item{Kind: freight.KindVoyage, Site: slot.Site, ID: slot.Voyage}] += slot.Count
		}
		usage[freight.Item{Kind: freight.KindAccount, Site: booking.Payment.Site, ID: booking.Payment.Account}] += booking.Payment.Amount
		// A second holder of one window makes a string that no record has.
		expectedHolders[freight.GetWindowKey(stored.Berths[0])] += booking.ID
	}
	itemCount := 0
	for item, err := range snapshot.IterateInventory(f.ctx) {
		expected := initialQuantity - usage[freight.Item{Kind: item.Kind, Site: item.Site, ID: item.ID}]
		if itemCount++; err != nil || item.Kind != freight.KindBerth && item.Quantity != expected {
			f.Fatalf("item is %+v with error %v, expected quantity %d", item, err, expected)
		}
	}
	for _, site := range testSites {
		for record, err := range snapshot.Scan(f.ctx, fencetx.Key{Site: site, Name: "w/"}) {
			if err != nil {
				f.Fatal(err)
			}
			actualHolders[record.Key] = string(record.Value)
		}
	}
	if itemCount != 3*len(testSites) || !maps.Equal(actualHolders, expectedHolders) {
		f.Fatalf("%d items, and the windows are %v, expected %d and %v", itemCount, actualHolders, 3*len(testSites), expectedHolders)
	}
	return bookingCount
}

func TestBackupUnderLoadRestoresConsistentState(t *testing.T) {
	virtualtest.Run(t, testBackupUnderLoadRestoresConsistentState)
}

func testBackupUnderLoadRestoresConsistentState(t *testing.T) {
	source := newFixture(t, startCluster(t, fencetxtest.Options{RoundTrip: 10 * time.Millisecond, StableLeaders: true}))
	for _, site := range testSites {
		source.loadItems(freight.Item{Kind: freight.KindVoyage, Site: site, ID: "V", Quantity: initialQuantity}, freight.Item{Kind: freight.KindBerth, Site: site, ID: "B"},
			freight.Item{Kind: freight.KindAccount, Site: site, ID: "C", Quantity: initialQuantity})
	}
	loadContext, stopLoad := context.WithCancel(source.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopLoad()
	var committedCount atomic.Int64
	for worker := range 24 {
		workers.Go(func() {
			runRandomBookings(loadContext, source.clients[worker%len(source.clients)], worker, &committedCount)
		})
	}
	var acknowledgedCount int64
	for acknowledgedCount < 300 {
		acknowledgedCount = committedCount.Load()
		source.checkConservation()
	}
	var backup bytes.Buffer
	if _, err := source.cluster.Dial().WriteBackup(source.ctx, &backup, nil); err != nil {
		t.Fatal(err)
	}
	stopLoad()

	target := newFixture(t, startCluster(t, fencetxtest.Options{NodesPerSite: 2, StableLeaders: true}))
	if _, err := target.cluster.GetClient(0).Restore(target.ctx, bytes.NewReader(backup.Bytes()), nil); err != nil {
		t.Fatal(err)
	}
	if bookingCount := target.checkConservation(); bookingCount < acknowledgedCount {
		t.Errorf("the restored cluster has %d bookings, expected at least %d", bookingCount, acknowledgedCount)
	}
	// A cancel needs the fallback record and the windows at their new shards.
	target.runConcurrently(24, func(worker int, client *freight.Client) (freight.Result, error) {
		result, err := client.Cancel(target.ctx, fmt.Sprintf("bk-%d/5", worker))
		if errors.Is(err, fencetx.ErrNotFound) {
			return result, nil
		}
		return result, err
	})
	target.checkConservation()
}
