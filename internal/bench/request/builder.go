// Package request converts a workload's bookings, quotes and records to the types of package freight.
//
// A Builder reuses its memory: a result is valid only until the Builder's next call, and each
// goroutine needs its own.
package request

import (
	"slices"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// Builder builds the requests of one workload.
type Builder struct {
	source  workload.Workload
	content workload.Booking
	quote   workload.Quote
	booking freight.Booking
	query   freight.Query
}

// NewBuilder returns a Builder for source.
func NewBuilder(source workload.Workload) *Builder { return &Builder{source: source} }

// BuildBooking returns the booking with the given index.
func (b *Builder) BuildBooking(index int) freight.Booking {
	b.source.FillBooking(index, &b.content)
	booking := &b.booking
	*booking = freight.Booking{
		ID:     b.source.GetBookingID(index),
		Slots:  slices.Grow(booking.Slots[:0], len(b.content.Slots)),
		Berths: slices.Grow(booking.Berths[:0], len(b.content.Berths))[:len(b.content.Berths)],
	}
	for _, slot := range b.content.Slots {
		voyage := b.source.GetRecord(slot.Record)
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: voyage.Site, Voyage: voyage.Name, Count: slot.Amount})
	}
	for berthIndex, choices := range b.content.Berths {
		booking.Berths[berthIndex].Choices = b.appendWindows(booking.Berths[berthIndex].Choices[:0], choices)
	}
	if payment := b.content.Payment; payment.Record != workload.NoRecord {
		account := b.source.GetRecord(payment.Record)
		booking.Payment = freight.Payment{Site: account.Site, Account: account.Name, Amount: payment.Amount}
	}
	return *booking
}

// BuildQuery returns the quote with the given index.
func (b *Builder) BuildQuery(index int) freight.Query {
	b.source.FillQuote(index, &b.quote)
	b.query = freight.Query{
		Voyages:      b.appendRecords(b.query.Voyages[:0], b.quote.Voyages),
		Berths:       b.appendWindows(b.query.Berths[:0], b.quote.Windows),
		Accounts:     b.appendRecords(b.query.Accounts[:0], b.quote.Accounts),
		MaxStaleness: b.quote.MaxStaleness,
	}
	return b.query
}

// BuildEventQuery is BuildQuery with the options of event.
func (b *Builder) BuildEventQuery(event workload.Event) freight.Query {
	query := b.BuildQuery(event.Index)
	if event.IsStale {
		query.MaxStaleness = workload.QuoteStaleness
	}
	if event.HasOnlyVoyages {
		query.Berths, query.Accounts = nil, nil
	}
	return query
}

func (b *Builder) appendWindows(result []freight.BerthWindow, windows []workload.Window) []freight.BerthWindow {
	for _, window := range windows {
		berth := b.source.GetRecord(window.Berth)
		result = append(result, freight.BerthWindow{Site: berth.Site, Berth: berth.Name, Window: window.Window})
	}
	return result
}

func (b *Builder) appendRecords(result []freight.Record, ids []workload.RecordID) []freight.Record {
	for _, id := range ids {
		record := b.source.GetRecord(id)
		result = append(result, freight.Record{Site: record.Site, ID: record.Name})
	}
	return result
}

// BuildItem returns a record with the quantity with which it is created.
func BuildItem(source workload.Workload, id workload.RecordID) freight.Item {
	record := source.GetRecord(id)
	kind := [...]freight.Kind{workload.Voyage: freight.KindVoyage, workload.Berth: freight.KindBerth, workload.Account: freight.KindAccount}[record.Kind]
	return freight.Item{Kind: kind, Site: record.Site, ID: record.Name, Quantity: source.GetQuantity(id)}
}

// IsSameContent reports whether two bookings have the same slots, berth choices and payment.
func IsSameContent(left, right freight.Booking) bool {
	return left.Payment == right.Payment && slices.Equal(left.Slots, right.Slots) &&
		slices.EqualFunc(left.Berths, right.Berths, func(left, right freight.BerthRequest) bool { return slices.Equal(left.Choices, right.Choices) })
}
