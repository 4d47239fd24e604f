package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// FindStoredBookings returns the bookings and rejections that exist before the run under an ID of source.
func FindStoredBookings(ctx context.Context, clients []*freight.Client, source workload.Workload) ([]freight.StoredBooking, error) {
	var mutex sync.Mutex
	var found []freight.StoredBooking
	err := runBatches(ctx, clients, source.GetBookingCount(), func(ctx context.Context, work batch) error {
		storedBookings, err := readBookings(ctx, source, work, work.client, 0)
		mutex.Lock()
		defer mutex.Unlock()
		for offset, stored := range storedBookings {
			id := source.GetBookingID(work.start + offset)
			if (stored.Status != freight.StatusAbsent || stored.Rejection != "") && source.FindBookings(id)[0] == work.start+offset {
				stored.Booking.ID = id
				found = append(found, stored)
			}
		}
		return err
	})
	return found, err
}

// LoadInventory creates the workload's missing records, and reads the quantities from which the run
// starts. log may be nil.
func (l *Ledger) LoadInventory(ctx context.Context, clients []*freight.Client, log *history.Writer) error {
	return runBatches(ctx, clients, len(l.baseQuantities), func(ctx context.Context, work batch) error {
		start := time.Now()
		items := make([]freight.Item, 0, work.end-work.start)
		for id := work.start; id < work.end; id++ {
			items = append(items, request.BuildItem(l.source, workload.RecordID(id)))
		}
		if _, err := work.client.Load(ctx, items, nil); err != nil {
			return fmt.Errorf("load the records %d to %d: %w", work.start, work.end-1, err)
		}
		entry := history.Entry{Operation: history.OperationInitial}
		err := l.readCounters(ctx, work, func(id workload.RecordID, quantity int64) {
			l.baseQuantities[id] = quantity
			item := items[int(id)-work.start]
			entry.Items = append(entry.Items, history.Item{Kind: item.Kind.String(), Site: item.Site, ID: item.ID, Quantity: quantity})
		})
		if log != nil && len(entry.Items) > 0 {
			log.WriteEntry(entry, start, time.Now())
		}
		return err
	})
}

// AssumeNewInventory replaces LoadInventory for a caller that has created every record itself.
func (l *Ledger) AssumeNewInventory() {
	for id := range l.baseQuantities {
		l.baseQuantities[id] = l.source.GetQuantity(workload.RecordID(id))
	}
}

// AdoptState follows LoadInventory for a workload whose names are not fresh. It treats the stored
// bookings, which must be part of the workload, as acknowledged, and notes the windows that other
// bookings hold. log may be nil.
func (l *Ledger) AdoptState(ctx context.Context, clients []*freight.Client, storedBookings []freight.StoredBooking, log *history.Writer) error {
	start := time.Now()
	builder := request.NewBuilder(l.source)
	var content workload.Booking
	for _, stored := range storedBookings {
		if stored.Rejection != "" {
			if log != nil {
				rejected := request.DescribeStoredBookings([]freight.StoredBooking{stored})
				log.WriteEntry(history.Entry{Operation: history.OperationInitial, Stored: rejected}, start, start)
			}
			continue
		}
		indexes := l.source.FindBookings(stored.Booking.ID)
		index := indexes[slices.IndexFunc(indexes, func(index int) bool { return request.IsSameContent(builder.BuildBooking(index), stored.Booking) })]
		if stored.Status == freight.StatusCancelled {
			l.RecordCancelStart(stored.Booking.ID)
		} else {
			l.addDebits(l.baseQuantities, index, &content, 1)
		}
		result := freight.Result{Status: stored.Status, Berths: stored.Berths}
		l.RecordBook(index, stored.Booking, result, nil)
		if log != nil {
			entry := history.Entry{Operation: history.OperationInitial, Booking: request.DescribeBooking(stored.Booking),
				Response: request.DescribeResult(result)}
			log.WriteEntry(entry, start, start)
		}
	}
	var windows []freight.BerthWindow
	for index := range l.entries {
		windows = appendChoices(windows, builder.BuildBooking(index))
	}
	for event := range l.source.GetEvents() {
		if event.Operation == workload.OperationQuote {
			windows = append(windows, builder.BuildQuery(event.Index).Berths...)
		}
	}
	return runBatches(ctx, clients, len(windows), func(ctx context.Context, work batch) error {
		return l.adoptHolders(ctx, work.client, windows[work.start:work.end], log)
	})
}

func (l *Ledger) adoptHolders(ctx context.Context, client *freight.Client, windows []freight.BerthWindow, log *history.Writer) error {
	start := time.Now()
	holders, err := l.readHolders(ctx, client, windows)
	if err != nil {
		return err
	}
	if log != nil {
		query, quote := request.DescribeQuery(freight.Query{Berths: windows}), request.DescribeQuote(freight.Quote{Berths: holders})
		log.WriteEntry(history.Entry{Operation: history.OperationInitial, Query: query, Response: quote}, start, time.Now())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, holder := range holders {
		if holder != "" && len(l.source.FindBookings(holder)) == 0 {
			l.foreignHolders[windows[index]] = holder
		}
	}
	return nil
}
