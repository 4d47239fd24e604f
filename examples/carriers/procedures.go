package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/galloway-freight/fencetx"
)

// carriers has one carrier for each of three sites: a slow one, a fast one with few slots, and one in between.
var carriers = []struct {
	site       string
	slotCount  int64
	answerTime time.Duration
}{
	{"site-01", 100, 2 * time.Second},
	{"site-02", 2, 0},
	{"site-03", 10, 100 * time.Millisecond},
}

// Request asks the carrier at CarrierIndex for slots.
type Request struct {
	CarrierIndex int   `json:"carrierIndex"`
	SlotCount    int64 `json:"slotCount"`
}

var (
	createSlots = fencetx.NewProcedure[struct{}, struct{}]("carriers.create_slots")
	// reserveSlots and bookSlots return the carrier's site.
	reserveSlots = fencetx.NewProcedure[Request, string]("carriers.reserve_slots")
	bookSlots    = fencetx.NewProcedure[int64, string]("carriers.book_slots")
)

func newApplication() fencetx.Application {
	registry := fencetx.NewRegistry()
	createSlots.RegisterPublic(registry, runCreateSlots)
	reserveSlots.RegisterPublic(registry, runReserveSlots)
	bookSlots.RegisterPublic(registry, runBookSlots)
	return fencetx.Application{Registry: registry}
}

func getSlotsKey(site string) fencetx.Key { return fencetx.Key{Site: site, Name: "slots"} }

func runCreateSlots(ctx context.Context, tx *fencetx.Tx, none struct{}) (struct{}, error) {
	for _, carrier := range carriers {
		if err := tx.PutCounter(ctx, getSlotsKey(carrier.site), carrier.slotCount); err != nil {
			return none, err
		}
	}
	return none, nil
}

func runBookSlots(ctx context.Context, tx *fencetx.Tx, slotCount int64) (string, error) {
	var calls []fencetx.Call[Request]
	for index, carrier := range carriers {
		calls = append(calls, fencetx.Call[Request]{At: getSlotsKey(carrier.site), Input: Request{index, slotCount}})
	}
	_, site, err := reserveSlots.CallFirst(ctx, tx, calls)
	return site, err
}

// runReserveSlots takes the slots before it answers, so every carrier but the first has a write to undo.
func runReserveSlots(ctx context.Context, tx *fencetx.Tx, request Request) (string, error) {
	if request.CarrierIndex < 0 || request.CarrierIndex >= len(carriers) || request.SlotCount <= 0 {
		return "", fmt.Errorf("%w: carrierIndex=%d slotCount=%d", fencetx.ErrInvalidArgument, request.CarrierIndex, request.SlotCount)
	}
	carrier := carriers[request.CarrierIndex]
	if err := tx.Add(ctx, getSlotsKey(carrier.site), -request.SlotCount, 0, math.MaxInt64); err != nil {
		return "", err
	}
	time.Sleep(carrier.answerTime)
	return carrier.site, nil
}
