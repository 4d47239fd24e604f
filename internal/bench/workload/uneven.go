package workload

import (
	"math"
	"slices"
	"time"
)

// The parameters of ShapeUneven.
const (
	siteExponent            = 0.6
	unevenKeyMoveInterval   = 10 * time.Second
	unevenRepeatsPerBooking = 0.05

	// The last burstSeconds of every burstPeriodSeconds have burstFactor times the mean rate, and the others baseFactor times.
	burstPeriodSeconds, burstSeconds, burstFactor = 15.0, 1.0, 1.5
	baseSeconds                                   = burstPeriodSeconds - burstSeconds
	baseFactor                                    = (burstPeriodSeconds - burstFactor*burstSeconds) / baseSeconds

	// Each pair is the share of bookings that need the records, and the share of the run that their stock covers.
	exhaustedAccountRatio, accountStockRatio = 0.2, 1.0 / 2
	exhaustedVoyageRatio, voyageStockRatio   = 0.05, 1.0 / 3
	// exhaustionMargin is the share of a record's expected lifetime from which it counts as exhausted. The actual
	// lifetime depends on the cluster's answers.
	exhaustionMargin = 0.95
)

// RankSites returns the indexes of siteCount sites in ShapeUneven, the busiest first.
func RankSites(rankSeed uint64, siteCount int) []int {
	r, sites := newRandom(rankSeed, streamSiteRank, 0), make([]int, siteCount)
	for index := range sites {
		other := r.drawIndex(index + 1)
		sites[index] = sites[other]
		sites[other] = index
	}
	return sites
}

// SiteLoad has the shares of bookings that enter at a site, and that reserve slots there.
type SiteLoad struct {
	Site       string  `json:"site"`
	Rank       int     `json:"rank"`
	HomeRatio  float64 `json:"home_ratio"`
	VisitRatio float64 `json:"visit_ratio"`
}

// GetSiteLoads returns an element for each site in ShapeUneven, and nil in any other shape.
func (s *Standard) GetSiteLoads() []SiteLoad { return s.siteLoads }

// assignSiteWeights samples the visits, because weighted draws without replacement have no closed form.
func (s *Standard) assignSiteWeights() {
	const sampleCount = 20_000
	s.rankedSites = RankSites(s.spec.RankSeed, len(s.spec.Sites))
	s.siteWeights, s.siteLoads = newZipf(len(s.spec.Sites), siteExponent), make([]SiteLoad, len(s.spec.Sites))
	r, visitCounts := newRandom(s.spec.RankSeed, streamSiteRank, 1), make([]float64, len(s.spec.Sites))
	var sites []int32
	for range sampleCount {
		sites = s.drawSites(&r, sites[:0], s.drawSite(&r), r.drawBetween(s.minSites, s.maxSites))
		for _, site := range sites {
			visitCounts[site]++
		}
	}
	for rank, site := range s.rankedSites {
		s.siteLoads[site] = SiteLoad{Site: s.spec.Sites[site], Rank: rank + 1,
			HomeRatio: s.siteWeights.probabilities[rank], VisitRatio: visitCounts[site] / sampleCount}
	}
}

func (s *Standard) drawSite(r *random) int {
	if s.siteWeights == nil {
		return r.drawIndex(len(s.spec.Sites))
	}
	return s.rankedSites[s.siteWeights.drawRank(r)]
}

func (s *Standard) drawOtherSite(r *random, site int) int {
	if s.siteWeights == nil {
		return (site + r.drawBetween(1, len(s.spec.Sites)-1)) % len(s.spec.Sites)
	}
	return int(s.drawWeightedSites(r, make([]int32, 0, 2), site, 2)[1])
}

// drawWeightedSites appends firstSite and count-1 other distinct sites to the empty sites.
func (s *Standard) drawWeightedSites(r *random, sites []int32, firstSite, count int) []int32 {
	isDrawn := slices.Grow(make([]bool, 0, StandardSiteCount), len(s.spec.Sites))[:len(s.spec.Sites)]
	for site := firstSite; len(sites) < count; site = s.drawSite(r) {
		if !isDrawn[site] {
			isDrawn[site] = true
			sites = append(sites, int32(site))
		}
	}
	return sites
}

// convertToLoadTime returns the seconds in which the mean rate yields the arrivals up to at.
func (s *Standard) convertToLoadTime(at time.Duration) float64 {
	if s.spec.Shape != ShapeUneven {
		return at.Seconds()
	}
	offset := math.Mod(at.Seconds(), burstPeriodSeconds)
	return at.Seconds() - offset + min(offset, baseSeconds)*baseFactor + max(offset-baseSeconds, 0)*burstFactor
}

// convertFromLoadTime is the inverse of convertToLoadTime.
func (s *Standard) convertFromLoadTime(seconds float64) time.Duration {
	if s.spec.Shape == ShapeUneven {
		const baseLoad = baseSeconds * baseFactor
		periodStart := math.Floor(seconds/burstPeriodSeconds) * burstPeriodSeconds
		offset := seconds - periodStart
		seconds = periodStart + min(offset, baseLoad)/baseFactor + max(offset-baseLoad, 0)/burstFactor
	}
	return time.Duration(seconds * float64(time.Second))
}

func (s *Standard) hasExhaustedRecords() bool {
	return s.spec.Shape == ShapeUneven && !s.spec.OmitsExhaustedRecords
}

// getExhaustedAccount returns the least popular account of the busiest site.
func (s *Standard) getExhaustedAccount() RecordID {
	return RecordID((s.rankedSites[0]+1)*len(s.names) - 1)
}

// getExhaustedVoyages returns the least popular voyages of the two busiest sites.
func (s *Standard) getExhaustedVoyages() [2]RecordID {
	return [2]RecordID{s.getLastVoyage(s.rankedSites[0]), s.getLastVoyage(s.rankedSites[1])}
}

func (s *Standard) sizeExhaustedRecords(bookingCount float64) {
	keptCount := bookingCount * s.getKeptRatio()
	s.scarceStock[s.getExhaustedAccount()] = int64(keptCount * exhaustedAccountRatio * accountStockRatio * maxPaymentAmount / 2)
	for _, voyage := range s.getExhaustedVoyages() {
		s.scarceStock[voyage] = int64(keptCount * exhaustedVoyageRatio * voyageStockRatio * meanSlotCount)
	}
	s.accountExhaustedAt, _ = s.estimateArrival(int(bookingCount * accountStockRatio * exhaustionMargin))
	s.voyagesExhaustedAt, _ = s.estimateArrival(int(bookingCount * voyageStockRatio * exhaustionMargin))
}

// selectExhaustedRecords reports which of the records that run out a scheduled booking needs.
func (s *Standard) selectExhaustedRecords(index int) (needsAccount, needsVoyages bool) {
	if !s.hasExhaustedRecords() {
		return false, false
	}
	r := newRandom(s.spec.Seed, streamExhaustion, index)
	return r.drawFraction() < exhaustedAccountRatio, r.drawFraction() < exhaustedVoyageRatio
}

// needsExhaustedRecord reports whether a scheduled booking has a record that counts as exhausted at the given time.
func (s *Standard) needsExhaustedRecord(index int, at time.Duration) bool {
	needsAccount, needsVoyages := s.selectExhaustedRecords(index)
	return needsAccount && at >= s.accountExhaustedAt || needsVoyages && at >= s.voyagesExhaustedAt
}

func (s *Standard) addExhaustedRecords(index int, booking *Booking) {
	needsAccount, needsVoyages := s.selectExhaustedRecords(index)
	if needsAccount {
		booking.Payment.Record = s.getExhaustedAccount()
	}
	if !needsVoyages {
		return
	}
	// With different amounts, the first voyage to sell out would leave stock in the other.
	voyages, amount := s.getExhaustedVoyages(), booking.Slots[0].Amount
	for number, voyage := range voyages {
		position := selectPosition(s.findSlot(booking, s.getSite(voyage)), len(booking.Slots))
		if s.getSite(booking.Slots[position].Record) == s.getSite(voyages[1-number]) {
			position--
		}
		booking.Slots[position] = Debit{Record: voyage, Amount: amount}
	}
}
