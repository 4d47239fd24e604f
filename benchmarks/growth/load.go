package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/freight"
)

const (
	voyageCount, initialSlots, holdCount = 4000, 1_000_000, 100
	// batchLength is the number of voyages of one adjustment or quote.
	batchLength    = 100
	bookingTimeout = 10 * time.Second
)

// load books a slot on slotCount voyages of site 0 from each worker in a closed loop, and keeps holds open there.
type load struct {
	slotCount  int
	clients    []*freight.Client
	holdIDs    []string
	workers    sync.WaitGroup
	isStopping atomic.Bool

	lastNumber, committedCount atomic.Int64
	// failedIDs has the bookings that did not report a commit.
	mutex        sync.Mutex
	failedIDs    []string
	firstFailure string
}

func listVoyages() (voyages []freight.Record) {
	for index := range voyageCount {
		voyages = append(voyages, freight.Record{Site: getSiteName(0), ID: fmt.Sprint("voyage-", index)})
	}
	return voyages
}

func (l *load) newBooking() freight.Booking {
	booking, first := freight.Booking{ID: fmt.Sprint("booking-", l.lastNumber.Add(1))}, rand.IntN(voyageCount)
	for offset := range l.slotCount {
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: getSiteName(0), Voyage: fmt.Sprint("voyage-", (first+offset)%voyageCount), Count: 1})
	}
	return booking
}

func (l *load) startWorkers(ctx context.Context, workerCount int) error {
	client := l.clients[1]
	for voyages := range slices.Chunk(listVoyages(), batchLength) {
		var items []freight.Item
		for _, voyage := range voyages {
			items = append(items, freight.Item{Kind: freight.KindVoyage, Site: voyage.Site, ID: voyage.ID, Quantity: initialSlots})
		}
		if _, err := client.AdjustInventory(ctx, voyages[0].ID, items); err != nil {
			return err
		}
	}
	// In sequence, the first hold would expire before its renewal.
	l.holdIDs = make([]string, holdCount)
	holdErrors := make([]error, holdCount)
	for index := range holdCount {
		l.workers.Go(func() {
			hold, err := client.Hold(ctx, l.newBooking())
			l.holdIDs[index], holdErrors[index] = hold.HoldID, err
		})
	}
	l.workers.Wait()
	if err := cmp.Or(holdErrors...); err != nil {
		return err
	}
	l.workers.Go(func() {
		for ; !l.isStopping.Load(); time.Sleep(500 * time.Millisecond) {
			_, _ = client.KeepAlive(ctx, l.holdIDs) // verifyState counts the holds that have ended.
		}
	})
	for index := range workerCount {
		l.workers.Go(func() {
			for !l.isStopping.Load() && ctx.Err() == nil {
				l.runBooking(ctx, l.clients[index%len(l.clients)])
			}
		})
	}
	return nil
}

func (l *load) runBooking(ctx context.Context, client *freight.Client) {
	ctx, cancel := context.WithTimeout(ctx, bookingTimeout)
	defer cancel()
	booking := l.newBooking()
	result, err := client.Book(ctx, booking)
	if err == nil && result.Status == freight.StatusCommitted {
		l.committedCount.Add(1)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failedIDs = append(l.failedIDs, booking.ID); l.firstFailure == "" {
		l.firstFailure = fmt.Sprint(result.Status, err)
	}
}

func (l *load) countFailures() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.failedIDs)
}

// verifyState ends the load and commits the holds. It fails unless the slots that are taken equal the stored bookings.
func (l *load) verifyState(ctx context.Context) (lostHoldCount int, _ error) {
	l.isStopping.Store(true)
	client := l.clients[1]
	for _, id := range l.holdIDs {
		l.workers.Go(func() {
			if result, err := client.CommitHold(ctx, id); err != nil || result.Status != freight.StatusCommitted {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				lostHoldCount++
			}
		})
	}
	l.workers.Wait()
	expectedCount, takenCount := l.committedCount.Load()+int64(holdCount-lostHoldCount), int64(0)
	for ids := range slices.Chunk(l.failedIDs, batchLength) {
		stored, err := client.ReadBookings(ctx, ids)
		if err != nil {
			return lostHoldCount, err
		}
		for _, booking := range stored {
			if booking.Status == freight.StatusCommitted {
				expectedCount++
			}
		}
	}
	for voyages := range slices.Chunk(listVoyages(), batchLength) {
		quote, err := client.Quote(ctx, freight.Query{Voyages: voyages})
		if err != nil {
			return lostHoldCount, err
		}
		for _, slots := range quote.Voyages {
			takenCount += initialSlots - slots
		}
	}
	if expectedCount *= int64(l.slotCount); takenCount != expectedCount {
		return lostHoldCount, fmt.Errorf("%d slots are taken, expected %d", takenCount, expectedCount)
	}
	return lostHoldCount, nil
}
