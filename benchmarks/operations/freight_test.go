package operations

import (
	"cmp"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

const voyageQuantity = 1_000_000

var slotCounts = []int{4, 100, freight.MaxSlotRequests}

var freightOperations = []operation{
	{"book-go", slotCounts, prepareBook},
	{"book-json", slotCounts, func(f *fixture, size int) func() error { return prepareServiceBook(f, size, false) }},
	{"book-grpc", slotCounts, func(f *fixture, size int) func() error { return prepareServiceBook(f, size, true) }},
	{"cancel", slotCounts, prepareCancel},
	{"hold-and-commit", slotCounts, prepareHold},
	{"keep-alive", []int{4, 250, 4000}, prepareKeepAlive},
	{"quote", []int{4, 500, freight.MaxRecords}, prepareQuote},
	{"load", []int{1000, 10_000, 100_000}, prepareLoad},
}

func (f *fixture) generateVoyages(count int) []freight.Item {
	items := make([]freight.Item, count)
	for index := range items {
		items[index] = freight.Item{Kind: freight.KindVoyage, Site: f.getSite(index), ID: f.generateName(), Quantity: voyageQuantity}
	}
	return items
}

// createBookingRequest loads slotCount voyages and returns a booking with one slot on each.
func (f *fixture) createBookingRequest(slotCount int) *freightv1.Booking {
	items, booking := f.generateVoyages(slotCount), &freightv1.Booking{Id: f.generateName()}
	_, err := f.freight.Load(f.ctx, items, nil)
	f.requireSuccess(err)
	for _, item := range items {
		booking.Slots = append(booking.Slots, &freightv1.SlotRequest{Site: item.Site, Voyage: item.ID, Count: 1})
	}
	return booking
}

func (f *fixture) createBooking(slotCount int) freight.Booking {
	return freightservice.DecodeBooking(f.createBookingRequest(slotCount))
}

func checkEqual[Value comparable](name string, actual, expected Value) error {
	if actual != expected {
		return fmt.Errorf("%s = %v, expected %v", name, actual, expected)
	}
	return nil
}

func prepareBook(f *fixture, slotCount int) func() error {
	booking := f.createBooking(slotCount)
	return func() error { return f.commitBooking(booking) }
}

func (f *fixture) commitBooking(booking freight.Booking) error {
	result, err := f.freight.Book(f.ctx, booking)
	return cmp.Or(err, checkEqual("status", result.Status, freight.StatusCommitted))
}

// connectService uses gRPC over HTTP/2, or JSON over HTTP/1.
func (f *fixture) connectService(isGRPC bool) freightv1.FreightServiceClient {
	return connectClient(f, freightv1.NewFreightServiceClient, isGRPC)
}

func connectClient[Client any](f *fixture, newClient func(connect.HTTPClient, string, ...connect.ClientOption) Client, isGRPC bool) Client {
	transport, option := &http.Transport{Protocols: new(http.Protocols)}, connect.WithProtoJSON()
	if isGRPC {
		option = connect.WithGRPC()
	}
	transport.Protocols.SetHTTP1(!isGRPC)
	transport.Protocols.SetUnencryptedHTTP2(isGRPC)
	service := freightv1.NewFreightServiceClient(&http.Client{Transport: transport}, f.url, option)
	// The empty quote opens the connection.
	_, err := service.Quote(f.ctx, connect.NewRequest(&freightv1.QuoteRequest{}))
	f.requireSuccess(err)
	f.Cleanup(transport.CloseIdleConnections)
	return newClient(&http.Client{Transport: transport}, f.url, option)
}

func prepareServiceBook(f *fixture, slotCount int, isGRPC bool) func() error {
	service := f.connectService(isGRPC)
	request := connect.NewRequest(&freightv1.BookRequest{Booking: f.createBookingRequest(slotCount)})
	return func() error {
		response, err := service.Book(f.ctx, request)
		if err != nil {
			return err
		}
		return checkEqual("status", response.Msg.GetStatus(), freightv1.BookingStatus_BOOKING_STATUS_COMMITTED)
	}
}

func prepareCancel(f *fixture, slotCount int) func() error {
	booking := f.createBooking(slotCount)
	f.requireSuccess(f.commitBooking(booking))
	return func() error {
		result, err := f.freight.Cancel(f.ctx, booking.ID)
		return cmp.Or(err, checkEqual("status", result.Status, freight.StatusCancelled))
	}
}

func prepareHold(f *fixture, slotCount int) func() error {
	booking := f.createBooking(slotCount)
	return func() error {
		result, err := f.freight.Hold(f.ctx, booking)
		if err == nil {
			result, err = f.freight.CommitHold(f.ctx, result.HoldID)
		}
		return cmp.Or(err, checkEqual("status", result.Status, freight.StatusCommitted))
	}
}

// prepareKeepAlive opens holdCount holds on the same voyages. They end at their deadline.
func prepareKeepAlive(f *fixture, holdCount int) func() error {
	booking, holdIDs := f.createBooking(len(f.sites)), make([]string, holdCount)
	var holds errgroup.Group
	for index := range holdIDs {
		booking := freight.Booking{ID: f.generateName(), Slots: booking.Slots}
		holds.Go(func() error {
			result, err := f.freight.Hold(f.ctx, booking)
			holdIDs[index] = result.HoldID
			return err
		})
	}
	f.requireSuccess(holds.Wait())
	return func() error {
		ended, err := f.freight.KeepAlive(f.ctx, holdIDs)
		return cmp.Or(err, checkEqual("number of ended holds", len(ended), 0))
	}
}

func prepareQuote(f *fixture, recordCount int) func() error {
	var query freight.Query
	for _, slot := range f.createBooking(recordCount).Slots {
		query.Voyages = append(query.Voyages, freight.Record{Site: slot.Site, ID: slot.Voyage})
	}
	return func() error {
		quote, err := f.freight.Quote(f.ctx, query)
		if err != nil {
			return err
		}
		return checkEqual("last quantity", quote.Voyages[recordCount-1], voyageQuantity)
	}
}

func prepareLoad(f *fixture, recordCount int) func() error {
	items := f.generateVoyages(recordCount)
	return func() error {
		createdCount, err := f.freight.Load(f.ctx, items, nil)
		return cmp.Or(err, checkEqual("number of created records", createdCount, recordCount))
	}
}
