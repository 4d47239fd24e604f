// Package application is a booking as an application's author would write it: JSON structs, futures and an
// idempotency key, with only the public API and no tuning.
//
// Invariant: it takes the locks of the built-in booking, on the same inventory, and stores the booking in a record of its
// own. It changes freight records without freight's checks, so only a node that enables fault injection should register it.
package application

import (
	"context"
	"encoding/json"
	"errors"
	"math"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

// BookProcedureName is the name of the top-level procedure.
const BookProcedureName = "application.Book"

type confirmation struct {
	Berths []freight.BerthWindow `json:"berths"`
}

// siteOrder is the part of a booking that one site serves.
type siteOrder struct {
	Slots   []freight.SlotRequest `json:"slots,omitempty"`
	Payment *freight.Payment      `json:"payment,omitempty"`
	// Choices must have existing berths, whether or not a claim reaches them.
	Choices []freight.BerthWindow `json:"choices,omitempty"`
	Claims  []claim               `json:"claims,omitempty"`
}

type claim struct {
	BookingID string                `json:"booking_id"`
	Index     int                   `json:"index"`
	Choices   []freight.BerthWindow `json:"choices"`
}

var (
	bookProcedure    = fencetx.NewProcedure[freight.Booking, confirmation](BookProcedureName)
	reserveProcedure = fencetx.NewProcedure[siteOrder, confirmation]("application.Reserve")
	claimProcedure   = fencetx.NewProcedure[claim, freight.BerthWindow]("application.Claim")
	storeProcedure   = fencetx.NewProcedure[freight.Booking, struct{}]("application.Store")
	readProcedure    = fencetx.NewProcedure[[]string, []*freight.Booking]("application.Read")

	errRejected = fencetx.NewError("application_rejected", "the inventory cannot satisfy the booking")
)

// Register adds the procedures to registry.
func Register(registry *fencetx.Registry) {
	bookProcedure.RegisterPublic(registry, runBooking)
	readProcedure.RegisterPublic(registry, readBookings)
	reserveProcedure.Register(registry, reserveAtSite)
	claimProcedure.Register(registry, claimWindow)
	storeProcedure.Register(registry, storeBooking)
}

func getBookingKey(id string) fencetx.Key { return fencetx.Key{Name: "application/" + id} }

func splitBySite(booking freight.Booking) map[string]*siteOrder {
	orders := map[string]*siteOrder{}
	getOrCreateOrder := func(site string) *siteOrder {
		if orders[site] == nil {
			orders[site] = &siteOrder{}
		}
		return orders[site]
	}
	for _, slot := range booking.Slots {
		order := getOrCreateOrder(slot.Site)
		order.Slots = append(order.Slots, slot)
	}
	for index, berth := range booking.Berths {
		for position, choice := range berth.Choices {
			order := getOrCreateOrder(choice.Site)
			order.Choices = append(order.Choices, choice)
			if position == 0 {
				order.Claims = append(order.Claims, claim{BookingID: booking.ID, Index: index, Choices: berth.Choices})
			}
		}
	}
	getOrCreateOrder(booking.Payment.Site).Payment = &booking.Payment
	return orders
}

func runBooking(ctx context.Context, tx *fencetx.Tx, booking freight.Booking) (confirmation, error) {
	if err := booking.Validate(); err != nil {
		return confirmation{}, err
	}
	stored := storeProcedure.Start(ctx, tx, getBookingKey(booking.ID), booking)
	orders, futures := splitBySite(booking), map[string]*fencetx.Future[confirmation]{}
	for site, order := range orders {
		futures[site] = reserveProcedure.Start(ctx, tx, fencetx.Key{Site: site, Name: booking.ID}, *order)
	}
	result := confirmation{Berths: make([]freight.BerthWindow, len(booking.Berths))}
	for site, future := range futures {
		reserved, err := future.Wait(ctx)
		if err != nil {
			return confirmation{}, err
		}
		for position, window := range reserved.Berths {
			result.Berths[orders[site].Claims[position].Index] = window
		}
	}
	_, err := stored.Wait(ctx)
	return result, err
}

func storeBooking(ctx context.Context, tx *fencetx.Tx, booking freight.Booking) (struct{}, error) {
	record, err := json.Marshal(booking)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, tx.Put(ctx, getBookingKey(booking.ID), record)
}

func reserveAtSite(ctx context.Context, tx *fencetx.Tx, order siteOrder) (result confirmation, _ error) {
	for _, slot := range order.Slots {
		if err := debitCounter(ctx, tx, freight.GetVoyageKey(slot.Site, slot.Voyage), slot.Count); err != nil {
			return result, err
		}
	}
	if payment := order.Payment; payment != nil {
		if err := debitCounter(ctx, tx, freight.GetAccountKey(payment.Site, payment.Account), payment.Amount); err != nil {
			return result, err
		}
	}
	for _, choice := range order.Choices {
		if _, err := tx.Get(ctx, freight.GetBerthKey(choice.Site, choice.Berth)); err != nil {
			return result, err
		}
	}
	for _, request := range order.Claims {
		window, err := claimWindow(ctx, tx, request)
		if err != nil {
			return result, err
		}
		result.Berths = append(result.Berths, window)
	}
	return result, nil
}

func debitCounter(ctx context.Context, tx *fencetx.Tx, key fencetx.Key, amount int64) error {
	err := tx.Add(ctx, key, -amount, 0, math.MaxInt64)
	if errors.Is(err, fencetx.ErrOutOfBounds) {
		return errRejected
	}
	return err
}

func claimWindow(ctx context.Context, tx *fencetx.Tx, request claim) (freight.BerthWindow, error) {
	window := request.Choices[0]
	insertion, err := tx.Insert(ctx, freight.GetWindowKey(window), []byte(request.BookingID))
	if err != nil || !insertion.Exists {
		return window, err
	}
	request.Choices = request.Choices[1:]
	if len(request.Choices) == 0 {
		return window, errRejected
	}
	return claimProcedure.Call(ctx, tx, freight.GetWindowKey(request.Choices[0]), request)
}

// readBookings returns nil for an ID without a record.
func readBookings(ctx context.Context, tx *fencetx.Tx, ids []string) ([]*freight.Booking, error) {
	batch, bookings := tx.NewBatch(), make([]*freight.Booking, len(ids))
	for _, id := range ids {
		batch.QueueGet(getBookingKey(id))
	}
	batch.Run(ctx)
	for index := range ids {
		record, err := batch.GetValue(index)
		if err == nil {
			err = json.Unmarshal(record, &bookings[index])
		}
		if err != nil && !errors.Is(err, fencetx.ErrNotFound) {
			return nil, err
		}
	}
	return bookings, nil
}
