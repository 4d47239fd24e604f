package operations

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

var (
	pageLengths = []int{10, 1000}

	countProcedure = fencetx.NewProcedure[fencetx.Range, int]("operations.count")
)

func countRecords(ctx context.Context, tx *fencetx.Tx, keyRange fencetx.Range) (int, error) {
	page, err := tx.ReadRange(ctx, keyRange)
	return len(page.Records), err
}

// listQueryOperations has an operation for each kind of page and each interface.
func listQueryOperations() (operations []operation) {
	addOperations := func(name string, prepare func(f *fixture, size int, via string) func() (int, error), interfaces ...string) {
		for _, via := range interfaces {
			operations = append(operations, operation{name + "-" + via, pageLengths, func(f *fixture, size int) func() error {
				readPage := prepare(f, size, via)
				return func() error {
					length, err := readPage()
					return cmp.Or(err, checkEqual("page length", length, size))
				}
			}})
		}
	}
	addOperations("read-range", prepareRange, "procedure", "session", "go", "json", "grpc")
	addOperations("list-bookings", prepareListing, "go", "json", "grpc")
	addOperations("free-windows", prepareFreeWindows, "go", "json", "grpc")
	return operations
}

func getMessage[Message any](response *connect.Response[Message]) *Message {
	if response == nil {
		return nil
	}
	return response.Msg
}

// runInParallel calls run with each number below count.
func (f *fixture) runInParallel(count int, run func(number int) error) {
	var group errgroup.Group
	group.SetLimit(256)
	for number := range count {
		group.Go(func() error { return run(number) })
	}
	f.requireSuccess(group.Wait())
}

func prepareRange(f *fixture, size int, via string) func() (int, error) {
	keyRange := fencetx.Range{Site: f.getSite(1), Prefix: f.generateName() + "/", Limit: size}
	f.runInParallel(size, func(number int) error {
		_, err := writeProcedure.Run(f.ctx, f.client, write{Key: fencetx.Key{Site: keyRange.Site, Name: fmt.Sprint(keyRange.Prefix, number)}})
		return err
	})
	service := connectClient(f, rpc.NewTransactionServiceClient, via == "grpc")
	return func() (length int, err error) {
		switch via {
		case "procedure":
			return countProcedure.Run(f.ctx, f.client, keyRange)
		case "session":
			err = f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
				length, err = countRecords(ctx, tx, keyRange)
				return err
			})
			return length, err
		case "go":
			page, err := f.client.ReadRange(f.ctx, keyRange)
			return len(page.Records), err
		default:
			response, err := service.ReadRange(f.ctx,
				connect.NewRequest(&rpc.ReadRangeRequest{Site: keyRange.Site, Prefix: keyRange.Prefix, Limit: uint32(size)}))
			return len(getMessage(response).GetRecords()), err
		}
	}
}

func prepareListing(f *fixture, size int, via string) func() (int, error) {
	voyage := freight.Record{Site: f.getSite(1), ID: f.generateName()}
	_, err := f.freight.Load(f.ctx, []freight.Item{{Kind: freight.KindVoyage, Site: voyage.Site, ID: voyage.ID, Quantity: int64(size)}}, nil)
	f.requireSuccess(err)
	f.runInParallel(size, func(number int) error {
		slots := []freight.SlotRequest{{Site: voyage.Site, Voyage: voyage.ID, Count: 1}}
		return f.commitBooking(freight.Booking{ID: fmt.Sprint(voyage.ID, "-", number), Slots: slots})
	})
	service := f.connectService(via == "grpc")
	return func() (int, error) {
		if via == "go" {
			page, err := f.freight.ListBookings(f.ctx, freight.BookingQuery{Voyage: voyage, Limit: size})
			return len(page.Bookings), err
		}
		response, err := service.ListBookings(f.ctx,
			connect.NewRequest(&freightv1.ListBookingsRequest{Site: voyage.Site, Voyage: voyage.ID, Limit: uint32(size)}))
		return len(getMessage(response).GetBookings()), err
	}
}

func prepareFreeWindows(f *fixture, size int, via string) func() (int, error) {
	query := freight.WindowQuery{Site: f.getSite(1), Berth: f.generateName(), Limit: size}
	_, err := f.freight.Load(f.ctx, []freight.Item{{Kind: freight.KindBerth, Site: query.Site, ID: query.Berth}}, nil)
	f.requireSuccess(err)
	service := f.connectService(via == "grpc")
	return func() (int, error) {
		if via == "go" {
			page, err := f.freight.FindFreeWindows(f.ctx, query)
			return len(page.Windows), err
		}
		response, err := service.FindFreeWindows(f.ctx,
			connect.NewRequest(&freightv1.FindFreeWindowsRequest{Site: query.Site, Berth: query.Berth, Limit: uint32(size)}))
		return len(getMessage(response).GetWindows()), err
	}
}
