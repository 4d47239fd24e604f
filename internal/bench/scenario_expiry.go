package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

const (
	reservationCount, reservationSiteCount = 1_000_000, 18
	maxReservationsInFlight                = 8192
	// The reservations are made up to reservationEnd, and are all due at expiryStart.
	reservationEnd, expiryStart = 0.4, 0.5
	expiryPollInterval          = 250 * time.Millisecond
	// expiryStallTimeout ends a run in which no reservation expires.
	expiryStallTimeout = time.Minute
)

// reservationSet is reservations on one voyage for each site, outside the workload's records.
type reservationSet struct {
	*run
	count, siteCount int
	query            freight.Query
}

// planMassExpiry lets very many reservations expire at one time, beside the load.
func planMassExpiry(r *run) error {
	details := r.addDetails()
	s := &reservationSet{run: r, count: r.scaleCount(reservationCount), siteCount: workload.ScaleSiteCount(reservationSiteCount, len(r.bed.Sites))}
	start := r.getTime(expiryStart)
	var reservedCount int
	var end time.Duration
	r.plan.runScript = func(ctx context.Context) (err error) {
		if err := s.createReservations(ctx); err != nil {
			return err
		}
		if reservedCount, err = s.countReservations(ctx); err != nil {
			return err
		}
		if err := r.waitUntil(ctx, start); err != nil {
			return err
		}
		r.recordEvent("%d reservations are due", reservedCount)
		err = s.waitForExpiry(ctx)
		end = time.Since(r.driver.GetStart())
		return err
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		loadEnd := min(end, r.getTime(1))
		details.BaselineGoodput = timelines.Bookings.GetGoodput(r.getTime(reservationEnd), start)
		details.DisturbedGoodput = timelines.Bookings.GetGoodput(start, loadEnd)
		r.describeDisturbance(timelines, start, loadEnd)
		before, during := timelines.Bookings.SumCounts(r.getTime(reservationEnd), start), timelines.Bookings.SumCounts(start, loadEnd)
		details.addHealthyCounts(during)
		details.addCriterion(columnRequired, fmt.Sprintf("%d reservations of %d sites each", s.count, s.siteCount),
			float64(reservedCount) >= minOpenRatio*float64(s.count), "%d", reservedCount)
		timelyRatio := measure.Divide(during.Timely, during.Arrivals)
		details.addCriterion(columnRequired, "99% of bookings timely during the expiry", timelyRatio >= 1-measure.MaxFailureRatio,
			"%s, and %s before", formatRatio(timelyRatio), formatRatio(measure.Divide(before.Timely, before.Arrivals)))
		details.addCriterion(columnGoal, "all expired before the load ends", end <= r.getTime(1), "in %.1f s", (end - start).Seconds())
	}
	return nil
}

func (s *reservationSet) createReservations(ctx context.Context) error {
	voyage := fmt.Sprintf("expiry-%08x", rand.Uint32())
	var items []freight.Item
	for _, site := range s.bed.Sites {
		items = append(items, freight.Item{Kind: freight.KindVoyage, Site: site, ID: voyage, Quantity: int64(s.count)})
		s.query.Voyages = append(s.query.Voyages, freight.Record{Site: site, ID: voyage})
	}
	if _, err := s.clients[0].Load(ctx, items, nil); err != nil {
		return err
	}
	dueAt := s.driver.GetStart().Add(s.getTime(expiryStart))
	// A request that fails or is too late is missing from countReservations.
	ctx, cancel := context.WithDeadline(ctx, dueAt)
	defer cancel()
	var requests errgroup.Group
	requests.SetLimit(maxReservationsInFlight)
	for index := range s.count {
		if s.waitUntil(ctx, s.getTime(reservationEnd)/time.Duration(s.count)*time.Duration(index)) != nil {
			break
		}
		requests.Go(func() error {
			booking := freight.Booking{ID: fmt.Sprint(voyage, "-", index)}
			for _, site := range rand.Perm(len(s.bed.Sites))[:s.siteCount] {
				booking.Slots = append(booking.Slots, freight.SlotRequest{Site: s.bed.Sites[site], Voyage: voyage, Count: 1})
			}
			_, _ = s.clients[index%len(s.clients)].Reserve(ctx, booking, time.Until(dueAt))
			return nil
		})
	}
	return requests.Wait()
}

// countReservations derives the number of unexpired reservations from the free slots.
func (s *reservationSet) countReservations(ctx context.Context) (int, error) {
	quote, err := s.clients[0].Quote(ctx, s.query)
	takenCount := 0
	for index, freeCount := range quote.Voyages {
		if int(freeCount) > s.count {
			return 0, fmt.Errorf("voyage %v has %d free slots, above its initial %d", s.query.Voyages[index], freeCount, s.count)
		}
		takenCount += s.count - int(freeCount)
	}
	return (takenCount + s.siteCount - 1) / s.siteCount, err
}

func (s *reservationSet) waitForExpiry(ctx context.Context) error {
	for lastCount, changedAt := s.count, time.Now(); time.Since(changedAt) < expiryStallTimeout; time.Sleep(expiryPollInterval) {
		count, err := s.countReservations(ctx)
		switch {
		case err != nil && (ctx.Err() != nil || fencetx.GetRetryClass(err) == fencetx.RetryNever):
			return err
		case err == nil && count == 0:
			s.recordEvent("the last reservation has expired")
			return nil
		case err == nil && count != lastCount:
			lastCount, changedAt = count, time.Now()
		}
	}
	return fmt.Errorf("reservations remain, and none has expired for %s", expiryStallTimeout)
}
