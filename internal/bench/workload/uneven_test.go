package workload

import (
	"cmp"
	"math"
	"testing"
	"time"
)

const unevenRate, unevenSeconds = 2000, 60

func newUnevenSpec() Spec {
	return Spec{Seed: 3, RankSeed: 5, RecordsPerSite: 10_000, IsMix: true, Shape: ShapeUneven,
		Phases: []Phase{{Rate: unevenRate, Duration: unevenSeconds * time.Second}}}
}

func TestUnevenScheduleHasWeightsBurstsAndRepeats(t *testing.T) {
	standard := newTestWorkload(t, StandardSiteCount, newUnevenSpec())
	var homeCounts [StandardSiteCount]float64
	var bookingCount, burstCount, repeatCount float64
	for event := range standard.GetEvents() {
		switch event.Operation {
		case OperationRepeat:
			repeatCount++
		case OperationBook:
			bookingCount++
			homeCounts[event.Home]++
			if event.At%(15*time.Second) >= 14*time.Second {
				burstCount++
			}
		}
	}
	sites := RankSites(newUnevenSpec().RankSeed, StandardSiteCount)
	requireWithin(t, "bookings over the mean", bookingCount/unevenRate/unevenSeconds, 0.99, 1.01)
	requireWithin(t, "rate of a burst over the mean", burstCount/4/unevenRate, 1.45, 1.55)
	requireWithin(t, "repeats for each booking", repeatCount/bookingCount, 0.047, 0.053)
	requireWithin(t, "exponent of the home sites", math.Log10(homeCounts[sites[0]]/homeCounts[sites[9]]), 0.57, 0.63)
}

func TestUnevenMovesThePopularAccountEveryTenSeconds(t *testing.T) {
	standard := newTestWorkload(t, StandardSiteCount, newUnevenSpec())
	findPopularAccount := func(second int) (popular string) {
		counts := map[string]int{}
		visitBookings(t, standard, second*unevenRate, (second+1)*unevenRate, func(booking *Booking) {
			name := standard.GetRecord(booking.Payment.Record).Name
			if booking.Payment.Record != standard.getExhaustedAccount() {
				counts[name]++
			}
			if counts[name] > counts[popular] {
				popular = name
			}
		})
		return popular
	}
	if first, same, next := findPopularAccount(0), findPopularAccount(8), findPopularAccount(10); first != same || first == next {
		t.Errorf("the popular accounts at 0, 8 and 10 s are %s, %s and %s, expected only the last to differ", first, same, next)
	}
}

func TestUnevenRecordsRunOutOnTimeInASerialModel(t *testing.T) {
	standard := newTestWorkload(t, StandardSiteCount, newUnevenSpec())
	visitBookings(t, standard, 0, 20_000, func(*Booking) {})
	account, voyages := standard.getExhaustedAccount(), standard.getExhaustedVoyages()
	used, isCommitted := map[RecordID]int64{}, map[int]bool{}
	demand, firstShortage := map[RecordID]float64{}, map[RecordID]float64{}
	var otherCount, otherRejectionCount float64
	var booking Booking
	for event := range standard.GetEvents() {
		if event.Operation != OperationBook && (event.Operation != OperationCancel || !isCommitted[event.Index]) {
			continue
		}
		standard.FillBooking(event.Index, &booking)
		debits, sign := append([]Debit{booking.Payment}, booking.Slots...), int64(-1)
		if event.Operation == OperationBook {
			sign = 1
			for _, debit := range debits {
				demand[debit.Record] += 1.0 / unevenRate / unevenSeconds
				if used[debit.Record]+debit.Amount > standard.GetQuantity(debit.Record) {
					sign = 0
					firstShortage[debit.Record] = cmp.Or(firstShortage[debit.Record], event.At.Seconds()/unevenSeconds)
				}
			}
			isCommitted[event.Index] = sign == 1
			if !event.IsExhausted {
				otherCount++
				otherRejectionCount += float64(1 - sign)
			}
		}
		for _, debit := range debits {
			used[debit.Record] += sign * debit.Amount
		}
	}
	requireWithin(t, "demand for the account", demand[account], 0.19, 0.21)
	requireWithin(t, "first shortage of the account", firstShortage[account], 0.475, 0.53)
	for _, voyage := range voyages {
		requireWithin(t, "demand for a voyage", demand[voyage], 0.047, 0.053)
		requireWithin(t, "first shortage of a voyage", firstShortage[voyage], 0.31, 0.36)
	}
	requireWithin(t, "rejections of the other bookings", otherRejectionCount/otherCount, 0.01, 0.025)
}

func TestUnevenOmitsTheExhaustedRecords(t *testing.T) {
	spec := newUnevenSpec()
	spec.OmitsExhaustedRecords = true
	standard := newTestWorkload(t, StandardSiteCount, spec)
	for event := range standard.GetEvents() {
		if event.IsExhausted {
			t.Fatalf("event %+v needs an exhausted record", event)
		}
	}
	if balance := standard.GetQuantity(standard.getExhaustedAccount()); balance != ampleBalance {
		t.Errorf("balance = %d, expected %d", balance, int64(ampleBalance))
	}
}

func TestTargetedBookingsNeedAFewVoyages(t *testing.T) {
	const targetSite = 7
	spec := newUnevenSpec()
	spec.Phases = []Phase{{Rate: 1000, Duration: time.Second}, {Rate: 3000, Duration: 3 * time.Second, TargetedRatio: 2.0 / 3, TargetSite: targetSite}}
	standard, targetedCount := newTestWorkload(t, StandardSiteCount, spec), 0.0
	for event := range standard.GetEvents() {
		if event.Operation == OperationBook && event.IsTargeted {
			targetedCount++
			visitBookings(t, standard, event.Index, event.Index+1, func(booking *Booking) {
				if voyage := booking.Slots[standard.findSlot(booking, targetSite)].Record; int(voyage)%len(standard.names) >= TargetVoyageCount {
					t.Fatalf("booking %d has the voyage %v at the target site", event.Index, standard.GetRecord(voyage))
				}
			})
		}
	}
	requireWithin(t, "targeted bookings", targetedCount, 5400, 6200)
}
