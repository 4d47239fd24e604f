package workload

import (
	"math"
	"slices"
	"time"
)

// Shape selects one variant of the standard workload.
type Shape uint8

// The shapes. The hot site, account and voyage are all at the first site.
const (
	ShapeStandard Shape = iota
	// ShapeHotSite puts one site in 90% of bookings and quotes.
	ShapeHotSite
	// ShapeMovingKeys gives every site other popular voyages, berths and accounts every 2 s.
	ShapeMovingKeys
	// ShapeHotAccount debits one account in a third of bookings, whatever their home site.
	ShapeHotAccount
	// ShapeSellOut puts one voyage in a quarter of bookings and quotes, with stock for a quarter of that demand.
	ShapeSellOut
	// ShapeManyQuotes has ten quotes for each booking.
	ShapeManyQuotes
	// ShapeUniformKeys makes all records of a kind equally popular.
	ShapeUniformKeys
	// ShapeUneven has sites of unequal weight, moving keys, bursts, more repeats and exhausted records, at its busiest sites.
	ShapeUneven
	// ShapeStaleQuotes has ten quotes that accept QuoteStaleness for each booking, and no cancel or repeat.
	ShapeStaleQuotes
)

// QuoteStaleness is the maximum staleness of a quote with Event.IsStale.
const QuoteStaleness = 500 * time.Millisecond

// Shapes has each Shape but ShapeStandard under the name of its scenario.
var Shapes = map[string]Shape{
	"hot-site": ShapeHotSite, "moving-keys": ShapeMovingKeys, "hot-account": ShapeHotAccount,
	"sell-out": ShapeSellOut, "many-quotes": ShapeManyQuotes, "uniform-keys": ShapeUniformKeys, "uneven": ShapeUneven,
	"stale-quotes": ShapeStaleQuotes,
}

const (
	hotSite              = 0
	hotSiteRatio         = 0.9
	hotAccountRatio      = 1.0 / 3
	hotVoyageRatio       = 0.25
	hotVoyageStockRatio  = 0.25
	keyMoveInterval      = 2 * time.Second
	manyQuotesPerBooking = 10.0
)

// TargetVoyageCount is the number of voyages of Phase.TargetedRatio. They do not sell out.
const TargetVoyageCount = 4

func (s Shape) getZipfExponent() float64 {
	if s == ShapeUniformKeys {
		return 0
	}
	return zipfExponent
}

func (s *Standard) getQuotesPerBooking() float64 {
	if s.spec.Shape == ShapeManyQuotes || s.spec.Shape == ShapeStaleQuotes {
		return manyQuotesPerBooking
	}
	return quotesPerBooking
}

func (s *Standard) getRepeatsPerBooking() float64 {
	if s.spec.Shape == ShapeUneven {
		return unevenRepeatsPerBooking
	}
	return repeatsPerBooking
}

// getHotVoyage returns the voyage of ShapeSellOut. It is the site's least popular, so that its demand is the shape's.
func (s *Standard) getHotVoyage() RecordID {
	return s.getLastVoyage(hotSite)
}

func (s *Standard) getLastVoyage(site int) RecordID {
	return RecordID(site*len(s.names) + len(s.voyages.columns) - 1)
}

func (s *Standard) getHotAccount() RecordID {
	return RecordID(hotSite*len(s.names) + len(s.voyages.columns) + len(s.berths.columns))
}

// shapeInventory adjusts the stock that sizeInventory chose for bookingCount bookings.
func (s *Standard) shapeInventory(bookingCount float64) {
	switch {
	case s.spec.Shape == ShapeSellOut:
		s.scarceStock[s.getHotVoyage()] = int64(math.Ceil(bookingCount * hotVoyageRatio * hotVoyageStockRatio * meanSlotCount))
	case s.hasExhaustedRecords():
		s.sizeExhaustedRecords(bookingCount)
	}
}

// shapeBooking changes the scheduled booking with the given index from the standard shape to that of the spec.
func (s *Standard) shapeBooking(r *random, index int, booking *Booking) {
	at, phase := s.estimateArrival(index)
	switch s.spec.Shape {
	case ShapeHotSite, ShapeSellOut:
		if voyage, isHot := s.drawHotVoyage(r); isHot {
			s.replaceVoyage(booking, voyage)
		}
	case ShapeHotAccount:
		if r.drawFraction() < hotAccountRatio {
			booking.Payment.Record = s.getHotAccount()
		}
	case ShapeMovingKeys, ShapeUneven:
		s.moveBooking(at, booking)
		s.addExhaustedRecords(index, booking)
	}
	if s.isTargeted(index) {
		s.replaceVoyage(booking, RecordID(phase.TargetSite*len(s.names)+r.drawIndex(TargetVoyageCount)))
	}
}

// shapeHolder is shapeBooking for a holder or a probe.
func (s *Standard) shapeHolder(booking *Booking) {
	if s.hasExhaustedRecords() && booking.Payment.Record == s.getExhaustedAccount() {
		booking.Payment.Record--
	}
	if s.spec.Shape == ShapeMovingKeys || s.spec.Shape == ShapeUneven {
		s.moveBooking(s.spec.Holders.KeyTime, booking)
	}
}

func (s *Standard) isTargeted(index int) bool {
	_, phase := s.estimateArrival(index)
	r := newRandom(s.spec.Seed, streamTarget, index)
	return r.drawFraction() < phase.TargetedRatio
}

// findSlot returns the position of the booking's voyage at site, or -1.
func (s *Standard) findSlot(booking *Booking, site int) int {
	return slices.IndexFunc(booking.Slots, func(slot Debit) bool { return s.getSite(slot.Record) == site })
}

func (s *Standard) replaceVoyage(booking *Booking, voyage RecordID) {
	booking.Slots[selectPosition(s.findSlot(booking, s.getSite(voyage)), len(booking.Slots))].Record = voyage
}

// shapeQuote is shapeBooking for a quote.
func (s *Standard) shapeQuote(r *random, index int, quote *Quote) {
	switch s.spec.Shape {
	case ShapeHotSite, ShapeSellOut:
		if voyage, isHot := s.drawHotVoyage(r); isHot {
			position := slices.IndexFunc(quote.Voyages, func(id RecordID) bool { return s.getSite(id) == hotSite })
			quote.Voyages[selectPosition(position, len(quote.Voyages))] = voyage
		}
	case ShapeMovingKeys, ShapeUneven:
		at, _ := s.estimateArrival(index)
		offset := s.getKeyOffset(at)
		for position := range quote.Voyages {
			s.moveRecord(offset, &quote.Voyages[position])
		}
	}
}

// drawHotVoyage returns a voyage at hotSite, and whether the request must have it.
func (s *Standard) drawHotVoyage(r *random) (voyage RecordID, isHot bool) {
	if s.spec.Shape == ShapeSellOut {
		return s.getHotVoyage(), r.drawFraction() < hotVoyageRatio
	}
	return s.drawVoyage(r, hotSite), r.drawFraction() < hotSiteRatio
}

// selectPosition keeps a request's sites distinct: the hot voyage replaces the one at hotSitePosition, or
// the last of voyageCount if that is negative.
func selectPosition(hotSitePosition, voyageCount int) int {
	if hotSitePosition < 0 {
		return voyageCount - 1
	}
	return hotSitePosition
}

// getKeyOffset returns the rotation of the records' ranks at the given time.
func (s *Standard) getKeyOffset(at time.Duration) int {
	interval := keyMoveInterval
	if s.spec.Shape == ShapeUneven {
		interval = unevenKeyMoveInterval
	}
	r := newRandom(s.spec.Seed, streamKeyMove, int(at/interval))
	return r.drawIndex(math.MaxInt32)
}

func (s *Standard) moveBooking(at time.Duration, booking *Booking) {
	offset := s.getKeyOffset(at)
	for position := range booking.Slots {
		s.moveRecord(offset, &booking.Slots[position].Record)
	}
	for _, choices := range booking.Berths {
		for position := range choices {
			s.moveRecord(offset, &choices[position].Berth)
		}
	}
	s.moveRecord(offset, &booking.Payment.Record)
}

// moveRecord rotates id by offset among its site's records of the same kind, which keeps distinct records distinct.
// The scarce ranks and the last one do not move, because their stock is sized for their demand.
func (s *Standard) moveRecord(offset int, id *RecordID) {
	rank, lastRank := int(*id)%len(s.names), len(s.voyages.columns)-1
	scarceCount := min(s.scarceRankCount, lastRank-s.firstScarceRank)
	if rank > lastRank {
		rank, lastRank, scarceCount = (rank-lastRank-1)%len(s.berths.columns), len(s.berths.columns)-1, 0
	}
	position := rank
	if rank >= s.firstScarceRank {
		position -= scarceCount
	}
	if rank == lastRank || rank >= s.firstScarceRank && position < s.firstScarceRank {
		return
	}
	position = (position + offset) % (lastRank - scarceCount)
	if position >= s.firstScarceRank {
		position += scarceCount
	}
	*id += RecordID(position - rank)
}
