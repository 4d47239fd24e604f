package ledger

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

const (
	// batchSize is the number of records or bookings in one request.
	batchSize = 1000
	// requestsPerClient overlaps round trips. More would only delay each request towards its deadline.
	requestsPerClient = 4
	// maxConcurrentBatches bounds the answers that wait for this process on a large cluster.
	maxConcurrentBatches = 160
	batchTimeout         = time.Minute
)

// batch is a range of record or booking indexes, with the client that serves it.
type batch struct {
	start, end int
	client     *freight.Client
}

// runBatches divides count indexes into batches and processes them in parallel.
func runBatches(ctx context.Context, clients []*freight.Client, count int, process func(context.Context, batch) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(requestsPerClient*len(clients), maxConcurrentBatches))
	batchCount := (count + batchSize - 1) / batchSize
	// Consecutive records are at one site, so a stride keeps all sites busy at once.
	stride := max(batchCount/len(clients), 1)
	for offset := range stride {
		for number := offset; number < batchCount && ctx.Err() == nil; number += stride {
			work := batch{start: number * batchSize, end: min((number+1)*batchSize, count), client: clients[number*len(clients)/batchCount]}
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, batchTimeout)
				defer cancel()
				return process(ctx, work)
			})
		}
	}
	group.Go(ctx.Err)
	return group.Wait()
}

func (l *Ledger) sendQuote(ctx context.Context, client *freight.Client, query freight.Query) (freight.Quote, error) {
	start := time.Now()
	quote, err := client.Quote(ctx, query)
	if err == nil && l.finalLog != nil {
		entry := history.Entry{Operation: history.OperationFinal, Query: request.DescribeQuery(query), Response: request.DescribeQuote(quote)}
		l.finalLog.WriteEntry(entry, start, time.Now())
	}
	return quote, err
}

// readCounters passes the quantity of each voyage and account of work to visit.
func (l *Ledger) readCounters(ctx context.Context, work batch, visit func(id workload.RecordID, quantity int64)) error {
	query := freight.Query{MinTimestamp: fencetx.Timestamp(l.latestTimestamp.Load())}
	var voyages, accounts []workload.RecordID
	for id := workload.RecordID(work.start); int(id) < work.end; id++ {
		switch record := l.source.GetRecord(id); record.Kind {
		case workload.Voyage:
			voyages, query.Voyages = append(voyages, id), append(query.Voyages, freight.Record{Site: record.Site, ID: record.Name})
		case workload.Account:
			accounts, query.Accounts = append(accounts, id), append(query.Accounts, freight.Record{Site: record.Site, ID: record.Name})
		}
	}
	quote, err := l.sendQuote(ctx, work.client, query)
	if err != nil {
		return fmt.Errorf("read the counters %d to %d: %w", work.start, work.end-1, err)
	}
	for index, id := range voyages {
		visit(id, quote.Voyages[index])
	}
	for index, id := range accounts {
		visit(id, quote.Accounts[index])
	}
	return nil
}

// readHolders returns the holder of each window.
func (l *Ledger) readHolders(ctx context.Context, client *freight.Client, windows []freight.BerthWindow) ([]string, error) {
	var holders []string
	for len(holders) < len(windows) {
		part := windows[len(holders):min(len(holders)+freight.MaxRecords, len(windows))]
		quote, err := l.sendQuote(ctx, client, freight.Query{Berths: part, MinTimestamp: fencetx.Timestamp(l.latestTimestamp.Load())})
		if err != nil {
			return nil, fmt.Errorf("read %d berth windows: %w", len(part), err)
		}
		holders = append(holders, quote.Berths...)
	}
	return holders, nil
}

// readBookings returns the stored booking for the ID of each index of work.
func readBookings(ctx context.Context, source workload.Workload, work batch, reader BookingReader,
	minTimestamp fencetx.Timestamp) ([]freight.StoredBooking, error) {
	ids := make([]string, 0, work.end-work.start)
	for index := work.start; index < work.end; index++ {
		ids = append(ids, source.GetBookingID(index))
	}
	// A client's snapshots never go back, so this empty quote is a lower bound for the next read.
	_, err := work.client.Quote(ctx, freight.Query{MinTimestamp: minTimestamp})
	var stored []freight.StoredBooking
	if err == nil {
		stored, err = reader.ReadBookings(ctx, ids)
	}
	if err != nil {
		return nil, fmt.Errorf("read the bookings %q to %q: %w", ids[0], ids[len(ids)-1], err)
	}
	return stored, nil
}

func appendChoices(windows []freight.BerthWindow, booking freight.Booking) []freight.BerthWindow {
	for _, berth := range booking.Berths {
		windows = append(windows, berth.Choices...)
	}
	return windows
}

// addDebits adds sign times the slots and the payment of a booking to quantities, atomically.
func (l *Ledger) addDebits(quantities []int64, index int, buffer *workload.Booking, sign int64) {
	l.source.FillBooking(index, buffer)
	for _, slot := range buffer.Slots {
		atomic.AddInt64(&quantities[slot.Record], sign*slot.Amount)
	}
	if buffer.Payment.Record != workload.NoRecord {
		atomic.AddInt64(&quantities[buffer.Payment.Record], sign*buffer.Payment.Amount)
	}
}
