package workload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The standard workload at full size. Site counts shrink in proportion on a cluster of fewer sites.
const (
	StandardSiteCount      = 40
	StandardRecordsPerSite = 50_000
	// MinRecordsPerSite leaves a site ten berths and ten accounts.
	MinRecordsPerSite = 100
	// MaxBookingCount bounds the bookings of one run.
	MaxBookingCount = 1 << 30

	minBookingSites, largeBookingSites, maxBookingSites = 5, 25, 30
	minQuoteSites, maxQuoteSites                        = 2, 8
	maxSlotCount                                        = 4
	meanSlotCount                                       = (1 + maxSlotCount) / 2.0
	maxPaymentAmount                                    = 200_000
	berthsPerBooking                                    = 2
)

// Phase is a period with a constant mean rate of bookings a second.
type Phase struct {
	Rate     float64
	Duration time.Duration
	// TargetedRatio of the bookings need one of TargetVoyageCount voyages at the site with the index TargetSite.
	TargetedRatio float64
	TargetSite    int
}

// Spec is the input from which a Standard workload is derived.
type Spec struct {
	Seed uint64
	// Sites are in ring order.
	Sites []string
	// RecordsPerSite is divided into 80% voyages, 10% berths and 10% accounts.
	RecordsPerSite int
	// Prefix starts the name of every record and booking.
	Prefix string
	Phases []Phase
	// IsMix adds quotes, cancels and repeats to the bookings.
	IsMix   bool
	Shape   Shape
	Holders HolderSpec
	// RankSeed orders the sites of ShapeUneven. OmitsExhaustedRecords leaves out its account and voyages that run out.
	RankSeed              uint64
	OmitsExhaustedRecords bool
	// HasRandomIDs spreads consecutive bookings over the key space, as UUIDs would. Otherwise IDs count up.
	HasRandomIDs bool
	// QuotesRecentBookings makes each quote read all records of a booking that may be in flight, and sets Event.IsReadBack.
	QuotesRecentBookings bool
}

// HolderSpec describes bookings that a scenario keeps open, and for each a probe: a booking that
// needs the holder's first berth window. Neither is part of the schedule.
type HolderSpec struct {
	Count int
	// SiteCount is the number of sites of each holder.
	SiteCount int
	// Homes are the indexes of the sites that holders use in turn. Empty means all sites.
	Homes []int
	// UnreachableSites are the indexes of the sites that probes do not use.
	UnreachableSites []int
	// KeyTime is the time whose popular records the holders use, in a shape that moves them.
	KeyTime time.Duration
}

// Standard is the standard workload. Booking indexes are those of the schedule, then holders, then probes.
type Standard struct {
	spec                      Spec
	names                     []string
	voyages, berths, accounts *zipf
	minSites, maxSites        int
	scheduledCount            int
	windowCount               int
	// scarceStock has the quantities of the records that run out.
	scarceStock map[RecordID]int64
	// firstScarceRank and scarceRankCount are the ranks of the middling voyages among those.
	firstScarceRank, scarceRankCount int

	// Only ShapeUneven sets the remaining fields.
	rankedSites                            []int
	siteWeights                            *zipf
	siteLoads                              []SiteLoad
	accountExhaustedAt, voyagesExhaustedAt time.Duration
}

// ScaleSiteCount converts a number of sites of the 40-site workload to a cluster of siteCount sites.
func ScaleSiteCount(count, siteCount int) int {
	scaled := math.Round(float64(count*min(siteCount, StandardSiteCount)) / StandardSiteCount)
	return max(2, int(scaled))
}

// IsLargeBooking reports whether slotCount corresponds to 25 or more of 40 sites.
func IsLargeBooking(slotCount, siteCount int) bool {
	return slotCount >= ScaleSiteCount(largeBookingSites, siteCount)
}

// NewStandard sizes the inventory for the phases of spec.
func NewStandard(spec Spec) (*Standard, error) {
	expectedCount := 0.0
	for _, phase := range spec.Phases {
		if !(phase.Rate > 0) || phase.Duration < 0 {
			return nil, fmt.Errorf("rate %v must be positive and duration %v must not be negative", phase.Rate, phase.Duration)
		}
		expectedCount += phase.Rate * phase.Duration.Seconds()
	}
	siteCount := len(spec.Sites)
	switch {
	case siteCount < 3:
		return nil, fmt.Errorf("site count %d is below the minimum 3", siteCount)
	case spec.RecordsPerSite < MinRecordsPerSite || spec.RecordsPerSite > math.MaxInt32/siteCount:
		return nil, fmt.Errorf("records per site %d is outside %d to %d", spec.RecordsPerSite, MinRecordsPerSite, math.MaxInt32/siteCount)
	case !(expectedCount+2*float64(spec.Holders.Count) <= MaxBookingCount):
		return nil, fmt.Errorf("%.0f scheduled and %d long bookings exceed the limit of %d for one run", expectedCount, spec.Holders.Count, MaxBookingCount)
	case len(spec.Holders.UnreachableSites) >= siteCount || spec.Holders.SiteCount > siteCount:
		return nil, fmt.Errorf("site count %d is too small for holders at %d sites with %d unreachable sites",
			siteCount, spec.Holders.SiteCount, len(spec.Holders.UnreachableSites))
	}
	berthCount := spec.RecordsPerSite / 10
	s := &Standard{
		spec:     spec,
		voyages:  newZipf(spec.RecordsPerSite-2*berthCount, spec.Shape.getZipfExponent()),
		berths:   newZipf(berthCount, spec.Shape.getZipfExponent()),
		minSites: ScaleSiteCount(minBookingSites, siteCount),
		maxSites: ScaleSiteCount(maxBookingSites, siteCount),
		// Arrivals are a Poisson process; 8 standard deviations are never reached.
		scheduledCount: int(expectedCount+8*math.Sqrt(expectedCount)) + 16,
	}
	s.accounts = s.berths
	s.addNames("V", len(s.voyages.columns))
	s.addNames("B", berthCount)
	s.addNames("C", berthCount)
	if spec.Shape == ShapeUneven {
		s.assignSiteWeights()
	}
	s.sizeInventory(expectedCount)
	s.shapeInventory(expectedCount)
	return s, nil
}

func (s *Standard) addNames(letter string, count int) {
	for rank := range count {
		s.names = append(s.names, s.spec.Prefix+letter+strconv.Itoa(rank+1))
	}
}

// GetSites implements Workload.
func (s *Standard) GetSites() []string { return s.spec.Sites }

// GetRecordCount implements Workload.
func (s *Standard) GetRecordCount() int { return len(s.spec.Sites) * len(s.names) }

// GetRecord implements Workload.
func (s *Standard) GetRecord(id RecordID) Record {
	offset := int(uint32(id) % uint32(len(s.names)))
	record := Record{Site: s.spec.Sites[s.getSite(id)], Name: s.names[offset]}
	if offset >= len(s.voyages.columns)+len(s.berths.columns) {
		record.Kind = Account
	} else if offset >= len(s.voyages.columns) {
		record.Kind = Berth
	}
	return record
}

func (s *Standard) getSite(id RecordID) int { return int(uint32(id) / uint32(len(s.names))) }

// GetQuantity implements Workload.
func (s *Standard) GetQuantity(id RecordID) int64 {
	if stock, isScarce := s.scarceStock[id]; isScarce {
		return stock
	}
	return GetAmpleQuantity(s.GetRecord(id).Kind)
}

// GetBookingCount implements Workload.
func (s *Standard) GetBookingCount() int { return s.scheduledCount + 2*s.spec.Holders.Count }

// GetHolderIndex returns the booking index of the holder with the given number, from 0.
func (s *Standard) GetHolderIndex(number int) int { return s.scheduledCount + number }

// GetProbeIndex returns the booking index of the probe for the holder with the given number.
func (s *Standard) GetProbeIndex(number int) int {
	return s.scheduledCount + s.spec.Holders.Count + number
}

// BookingIDInfix follows the prefix in every booking ID.
const BookingIDInfix = "bk-"

// GetBookingID implements Workload.
func (s *Standard) GetBookingID(index int) string {
	var buffer [48]byte
	text := append(append(buffer[:0], s.spec.Prefix...), BookingIDInfix...)
	if s.spec.HasRandomIDs {
		r := newRandom(s.spec.Seed, streamBookingID, index)
		text = append(hex.AppendEncode(text, binary.BigEndian.AppendUint32(make([]byte, 0, 4), uint32(r.drawBits()))), '-')
	}
	return string(strconv.AppendInt(text, int64(index), 10))
}

// FindBookings implements Workload.
func (s *Standard) FindBookings(id string) []int {
	index, err := strconv.Atoi(id[strings.LastIndexByte(id, '-')+1:])
	if err != nil || index < 0 || index >= s.GetBookingCount() || s.GetBookingID(index) != id {
		return nil
	}
	return []int{index}
}

// GetHome returns the index of the site through which a booking is first sent.
func (s *Standard) GetHome(index int) int {
	r := newRandom(s.spec.Seed, streamHome, index)
	holders := &s.spec.Holders
	switch {
	case index >= s.GetProbeIndex(0):
		return s.drawReachableSite(&r)
	case index >= s.GetHolderIndex(0) && len(holders.Homes) > 0:
		return holders.Homes[index%len(holders.Homes)]
	default:
		return s.drawSite(&r)
	}
}

func (s *Standard) drawReachableSite(r *random) int {
	for {
		if site := s.drawSite(r); s.isReachable(site) {
			return site
		}
	}
}

func (s *Standard) isReachable(site int) bool {
	return !slices.Contains(s.spec.Holders.UnreachableSites, site)
}

// FillBooking implements Workload.
func (s *Standard) FillBooking(index int, booking *Booking) {
	booking.Berths = slices.Grow(booking.Berths[:0], berthsPerBooking)[:berthsPerBooking]
	var r random
	if number := index - s.GetProbeIndex(0); number >= 0 {
		r = s.fillHolder(number, booking)
		booking.Slots = slices.DeleteFunc(booking.Slots, func(slot Debit) bool { return !s.isReachable(s.getSite(slot.Record)) })
		booking.Berths = booking.Berths[:1]
		booking.Berths[0] = booking.Berths[0][:1]
	} else if index >= s.GetHolderIndex(0) {
		r = s.fillHolder(index-s.GetHolderIndex(0), booking)
	} else {
		r = newRandom(s.spec.Seed, streamBooking, index)
		s.fillSlots(&r, s.drawSite(&r), r.drawBetween(s.minSites, s.maxSites), booking)
		s.fillBerths(&r, booking)
	}
	account := s.GetHome(index)*len(s.names) + len(s.voyages.columns) + len(s.berths.columns) + s.accounts.drawRank(&r)
	booking.Payment = Debit{Record: RecordID(account), Amount: int64(r.drawBetween(1, maxPaymentAmount))}
	if index < s.scheduledCount {
		s.shapeBooking(&r, index, booking)
	} else {
		s.shapeHolder(booking)
	}
}

// fillHolder draws a booking that shares voyages, berths and accounts with the scheduled traffic but
// has windows of its own and avoids the scarce voyages. Otherwise the workload itself, and not the
// system, would make scheduled bookings conflict for as long as the holder is open.
func (s *Standard) fillHolder(number int, booking *Booking) random {
	r := newRandom(s.spec.Seed, streamBooking, s.GetHolderIndex(number))
	s.fillSlots(&r, s.drawReachableSite(&r), s.spec.Holders.SiteCount, booking)
	for index := range booking.Slots {
		slot := &booking.Slots[index]
		for s.GetQuantity(slot.Record) != ampleSlots {
			slot.Record = s.drawVoyage(&r, s.getSite(slot.Record))
		}
	}
	s.fillBerths(&r, booking)
	window := int64(s.windowCount + number*2*berthsPerBooking)
	for _, choices := range booking.Berths {
		choices[0].Window, choices[1].Window = window, window+1
		window += 2
	}
	return r
}

// drawSites appends firstSite and count-1 other distinct sites to the empty sites.
func (s *Standard) drawSites(r *random, sites []int32, firstSite, count int) []int32 {
	if s.siteWeights != nil {
		return s.drawWeightedSites(r, sites, firstSite, count)
	}
	for site := range s.spec.Sites {
		sites = append(sites, int32(site))
	}
	sites[0], sites[firstSite] = sites[firstSite], sites[0]
	for index := 1; index < count; index++ {
		other := r.drawBetween(index, len(sites)-1)
		sites[index], sites[other] = sites[other], sites[index]
	}
	return sites[:count]
}

func (s *Standard) drawVoyage(r *random, site int) RecordID {
	return RecordID(site*len(s.names) + s.voyages.drawRank(r))
}

func (s *Standard) fillSlots(r *random, firstSite, siteCount int, booking *Booking) {
	var buffer [StandardSiteCount]int32
	booking.Slots = booking.Slots[:0]
	for _, site := range s.drawSites(r, buffer[:0], firstSite, siteCount) {
		booking.Slots = append(booking.Slots, Debit{Record: s.drawVoyage(r, int(site)), Amount: int64(r.drawBetween(1, maxSlotCount))})
	}
}

// fillBerths puts the first choices at the booking's first two sites.
func (s *Standard) fillBerths(r *random, booking *Booking) {
	siteCount := len(s.spec.Sites)
	for index := range booking.Berths {
		site := s.getSite(booking.Slots[index].Record)
		secondSite := (site + [...]int{0, 0, 1, siteCount - 1}[r.drawIndex(4)]) % siteCount
		choices := booking.Berths[index][:0]
		for _, choiceSite := range [...]int{site, secondSite} {
			choice := s.drawWindow(r, choiceSite)
			for slices.Contains(choices, choice) || index > 0 && slices.Contains(booking.Berths[0], choice) {
				choice = s.drawWindow(r, choiceSite)
			}
			choices = append(choices, choice)
		}
		booking.Berths[index] = choices
	}
}

func (s *Standard) drawWindow(r *random, site int) Window {
	berth := site*len(s.names) + len(s.voyages.columns) + s.berths.drawRank(r)
	return Window{Berth: RecordID(berth), Window: int64(r.drawIndex(s.windowCount))}
}

// FillQuote implements Workload.
func (s *Standard) FillQuote(index int, quote *Quote) {
	if s.spec.QuotesRecentBookings {
		var booking Booking
		s.FillBooking(index, &booking)
		*quote = Quote{Accounts: []RecordID{booking.Payment.Record}, Windows: slices.Concat(booking.Berths...)}
		for _, slot := range booking.Slots {
			quote.Voyages = append(quote.Voyages, slot.Record)
		}
		return
	}
	r := newRandom(s.spec.Seed, streamQuote, index)
	siteCount := len(s.spec.Sites)
	var buffer [StandardSiteCount]int32
	*quote = Quote{Voyages: quote.Voyages[:0]}
	for _, site := range s.drawSites(&r, buffer[:0], s.drawSite(&r), r.drawBetween(minQuoteSites, min(maxQuoteSites, siteCount))) {
		quote.Voyages = append(quote.Voyages, s.drawVoyage(&r, int(site)))
	}
	s.shapeQuote(&r, index, quote)
}
