package workload

import (
	"math"
	"sort"
)

const (
	// soldOutRatio is the share of bookings that sold-out voyages reject.
	soldOutRatio = 0.02
	// takenRatio is the share of first berth choices that are taken, averaged over a run.
	takenRatio = 0.05
	// maxScarceShare defines middling popularity: the voyages of one rank are together in at most this
	// share of bookings. At full size the first such rank is near 400.
	maxScarceShare = 0.004
)

// sizeInventory chooses the scarce voyages and the range of windows for bookingCount bookings.
func (s *Standard) sizeInventory(bookingCount float64) {
	keptRatio := s.getKeptRatio()
	s.sizeScarceVoyages(bookingCount, keptRatio)
	windowsPerSite := berthsPerBooking * bookingCount * keptRatio / float64(len(s.spec.Sites))
	s.windowCount = 1 + sort.Search(math.MaxInt32, func(lastWindow int) bool {
		return s.estimateTakenRatio(windowsPerSite, lastWindow+1) <= takenRatio
	})
}

// getKeptRatio returns the share of bookings that still hold their slots and windows at the end.
func (s *Standard) getKeptRatio() float64 {
	if s.spec.IsMix {
		return (1 - soldOutRatio) * (1 - cancelsPerBooking)
	}
	return 1 - soldOutRatio
}

// sizeScarceVoyages gives voyages, from the first middling rank on, a stock that covers a random part
// of their demand, so that they sell out at different times, until the expected refusals reach soldOutRatio.
func (s *Standard) sizeScarceVoyages(bookingCount, keptRatio float64) {
	meanSiteCount := float64(s.minSites+s.maxSites) / 2
	probabilities := s.voyages.probabilities
	firstRank := sort.Search(len(probabilities)/2, func(rank int) bool { return probabilities[rank]*meanSiteCount <= maxScarceShare })
	r := newRandom(s.spec.Seed, streamScarcity, 0)
	s.scarceStock = map[RecordID]int64{}
	remainingRefusals := soldOutRatio * bookingCount
	for rank := firstRank; rank < len(probabilities); rank++ {
		requestCount := bookingCount * meanSiteCount * probabilities[rank] / float64(len(s.spec.Sites))
		for site := range s.spec.Sites {
			if remainingRefusals <= 0 {
				return
			}
			s.firstScarceRank, s.scarceRankCount = firstRank, rank+1-firstRank
			if s.siteLoads != nil {
				requestCount = bookingCount * s.siteLoads[site].VisitRatio * probabilities[rank]
			}
			stock := math.Round(requestCount * keptRatio * meanSlotCount * (0.1 + 0.8*r.drawFraction()))
			s.scarceStock[RecordID(site*len(s.names)+rank)] = int64(stock)
			remainingRefusals -= estimatePoissonExcess(requestCount, stock/meanSlotCount/keptRatio)
		}
	}
}

// estimatePoissonExcess returns the expectation of max(0, X-capacity), for a Poisson variable X.
func estimatePoissonExcess(mean, capacity float64) float64 {
	excess := mean - capacity
	for count := 0.0; count < capacity; count++ {
		logFactorial, _ := math.Lgamma(count + 1)
		excess += (capacity - count) * math.Exp(count*math.Log(mean)-mean-logFactorial)
	}
	return excess
}

// estimateTakenRatio returns the probability that a first choice is taken, averaged over a run in
// which each site's berths receive windowsPerSite requests.
func (s *Standard) estimateTakenRatio(windowsPerSite float64, windowCount int) float64 {
	ratio := 0.0
	for _, probability := range s.berths.probabilities {
		// At the fraction t of the run, a window is taken with probability 1-exp(-load*t).
		if load := windowsPerSite * probability / float64(windowCount); load > 0 {
			ratio += probability * (1 + math.Expm1(-load)/load)
		}
	}
	return ratio
}
