package main

import (
	"context"
	"errors"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

func TestOnlyOneCarrierLosesSlots(t *testing.T) { synctest.Test(t, testOnlyOneCarrierLosesSlots) }

func testOnlyOneCarrierLosesSlots(t *testing.T) {
	// The losing call sleeps on after the test, and a bubble must not end before its goroutines.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	ctx, client := t.Context(), fencetxtest.Start(t, newApplication(), fencetxtest.Options{StableLeaders: true}).Dial()
	if _, err := createSlots.Run(ctx, client, struct{}{}, fencetx.WithIdempotencyKey("create")); err != nil {
		t.Fatal(err)
	}
	site, err := bookSlots.Run(ctx, client, 2, fencetx.WithIdempotencyKey("small"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := bookSlots.Run(ctx, client, 1000, fencetx.WithIdempotencyKey("large")); !errors.Is(err, fencetx.ErrOutOfBounds) {
		t.Errorf("a booking of 1000 slots returned %v, expected ErrOutOfBounds", err)
	}
	bookedCounts := map[string]int64{}
	err = client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		for _, carrier := range carriers {
			freeCount, err := tx.GetCounter(ctx, getSlotsKey(carrier.site))
			if err != nil {
				return err
			}
			if freeCount != carrier.slotCount {
				bookedCounts[carrier.site] = carrier.slotCount - freeCount
			}
		}
		return nil
	})
	if err != nil || !maps.Equal(bookedCounts, map[string]int64{site: 2}) {
		t.Errorf("the booked slots are %v with error %v, expected 2 at %s", bookedCounts, err, site)
	}
}
