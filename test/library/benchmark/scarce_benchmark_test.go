package benchmark_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// scarceWorkload has bookings for one account and for a pair of voyages, which all run out after one second.
type scarceWorkload struct {
	name string
	// The rates are bookings a second. A fifth of those for the voyages also use the account, if it has a rate.
	accountRate, voyageRate float64
	// cancelRatio and repeatRatio are relative to the bookings.
	cancelRatio, repeatRatio float64
	// singleVoyageRatio is the share of voyage bookings that need only one of the two.
	singleVoyageRatio float64
	// minorVoyageRatio is the share of bookings that also need one of many sold-out voyages with few requests.
	minorVoyageRatio float64
	hasUnequalCounts bool
	// hasHold keeps a small part of the account under an open hold.
	hasHold bool
}

var scarceWorkloads = []scarceWorkload{
	{name: "uneven", accountRate: 11_400, voyageRate: 3000, cancelRatio: 0.1, repeatRatio: 0.05, minorVoyageRatio: 0.025},
	{name: "low-rate", accountRate: 570, voyageRate: 150, cancelRatio: 0.1, repeatRatio: 0.05},
	{name: "rare-cancels", accountRate: 2280, voyageRate: 600, cancelRatio: 0.005, hasUnequalCounts: true},
	{name: "many-cancels", accountRate: 2280, voyageRate: 600, cancelRatio: 0.7, hasUnequalCounts: true},
	{name: "unequal-counts", accountRate: 2280, voyageRate: 600, cancelRatio: 0.1, hasUnequalCounts: true},
	{name: "single-voyages", voyageRate: 1500, cancelRatio: 0.1, singleVoyageRatio: 0.3, hasUnequalCounts: true},
	{name: "hold", accountRate: 2280, cancelRatio: 0.1, hasHold: true},
}

const (
	scarceSiteCount, minorVoyagesPerSite = 40, 5
	maxScarceCount, maxScarceAmount      = 4, 200_000
)

// scarceRun is one run of a scarceWorkload.
type scarceRun struct {
	scarceWorkload
	*engineCluster
	b        testing.TB
	random   *rand.Rand
	sites    []string
	recorder requestRecorder
	encoder  *freight.Client
	events   container.Heap[time.Duration, func()]
	// pendingCount counts the events and the requests without a response.
	pendingCount int
	// The maps are indexed by the class of a request.
	committed                 map[string][]string
	latencies                 map[string][]time.Duration
	abortCounts, commitCounts map[string]int
}

func (r *scarceRun) scheduleEvent(delay time.Duration, event func()) {
	r.pendingCount++
	r.events.Push(r.GetMonotonic()+delay, event)
}

// scheduleArrivals calls arrive at Poisson times for duration.
func (r *scarceRun) scheduleArrivals(rate float64, duration time.Duration, arrive func()) {
	for at := r.random.ExpFloat64() / rate; at < duration.Seconds(); at += r.random.ExpFloat64() / rate {
		r.scheduleEvent(time.Duration(at*float64(time.Second)), arrive)
	}
}

// runClient runs the cluster until use, which gets a real client, returns.
func (r *scarceRun) runClient(use func(*freight.Client) error) {
	result := make(chan error, 1)
	client := freight.NewClient(newDispatcherClient(dispatch.Local[engine.Ticket]{Submitter: r.nodes[0].engine}, r.layout))
	go func() { result <- use(client) }()
	r.runUntil(r.b, func() bool {
		runtime.Gosched()
		return len(result) > 0
	})
	if err := <-result; err != nil {
		r.b.Fatal(err)
	}
}

func (r *scarceRun) createInventory(client *freight.Client) error {
	stock := int64(r.voyageRate * (1 - r.cancelRatio) * (1 + maxScarceCount) / 2)
	items := []freight.Item{
		{Kind: freight.KindAccount, Site: r.sites[0], ID: "scarce", Quantity: int64(r.accountRate * (1 - r.cancelRatio) * maxScarceAmount / 2)},
		{Kind: freight.KindVoyage, Site: r.sites[0], ID: "scarce", Quantity: stock},
		{Kind: freight.KindVoyage, Site: r.sites[scarceSiteCount/2], ID: "scarce", Quantity: stock},
	}
	for _, site := range r.sites {
		items = append(items, freight.Item{Kind: freight.KindVoyage, Site: site, ID: "ample", Quantity: 1 << 40})
		for index := range minorVoyagesPerSite {
			items = append(items, freight.Item{Kind: freight.KindVoyage, Site: site, ID: fmt.Sprint("minor-", index), Quantity: 2})
		}
	}
	_, err := client.Load(r.b.Context(), items, nil)
	return err
}

func (r *scarceRun) drawBooking(needsAccount, needsVoyages bool) freight.Booking {
	booking := freight.Booking{ID: fmt.Sprint(r.random.Uint64())}
	// Three distant sites make a booking about as slow as a wide one.
	for index := r.random.IntN(14); index < scarceSiteCount; index += 14 {
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: r.sites[index], Voyage: "ample", Count: 1})
	}
	if r.random.Float64() < r.minorVoyageRatio {
		booking.Slots[r.random.IntN(len(booking.Slots))].Voyage = fmt.Sprint("minor-", r.random.IntN(minorVoyagesPerSite))
	}
	if needsAccount {
		booking.Payment = freight.Payment{Site: r.sites[0], Account: "scarce", Amount: 1 + r.random.Int64N(maxScarceAmount)}
	}
	if !needsVoyages {
		return booking
	}
	sites, count := []string{r.sites[0], r.sites[scarceSiteCount/2]}, 1+r.random.Int64N(maxScarceCount)
	if r.random.Float64() < r.singleVoyageRatio {
		sites = sites[r.random.IntN(2):][:1]
	}
	for _, site := range sites {
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: site, Voyage: "scarce", Count: count})
		if r.hasUnequalCounts {
			count = 1 + r.random.Int64N(maxScarceCount)
		}
	}
	return booking
}

// submitRequest runs the encoder's last request, and retries as a freight.Client does.
func (r *scarceRun) submitRequest(class string, onCommit func()) {
	request, node, start := r.recorder.request, r.nodes[r.random.IntN(scarceSiteCount)], r.GetMonotonic()
	var firstFailure time.Duration
	var attempt func(backoff time.Duration)
	attempt = func(backoff time.Duration) {
		r.pendingCount++
		node.engine.Submit(new(request), func(response protocol.Response) {
			r.pendingCount--
			if response.Err == nil {
				r.commitCounts[class]++
				onCommit()
			} else if response.Err.Reason == protocol.ReasonOversubscribed {
				r.abortCounts[class]++
			} else if response.Err.GetRetryClass() != txerror.RetryNever {
				if firstFailure == 0 {
					firstFailure = r.GetMonotonic()
				}
				if r.GetMonotonic()-firstFailure < freight.ConflictTimeout {
					request.Age = response.Age
					r.scheduleEvent(time.Duration(r.random.Int64N(int64(backoff))), func() { attempt(min(2*backoff, 320*time.Millisecond)) })
					return
				}
				r.abortCounts[class]++
			}
			r.latencies[class] = append(r.latencies[class], r.GetMonotonic()-start)
		})
	}
	attempt(10 * time.Millisecond)
}

// scheduleClass schedules bookings at rate, their repeats, and the cancels of those that commit.
func (r *scarceRun) scheduleClass(class string, rate float64, duration time.Duration, drawBooking func() freight.Booking) {
	r.scheduleArrivals(rate, duration, func() {
		booking := drawBooking()
		submitBooking := func() {
			_, _ = r.encoder.Book(r.b.Context(), booking)
			r.submitRequest(class, func() { r.committed[class] = append(r.committed[class], booking.ID) })
		}
		submitBooking()
		if r.random.Float64() < r.repeatRatio {
			r.scheduleEvent(time.Duration(r.random.Int64N(int64(time.Second))), submitBooking)
		}
	})
	r.scheduleArrivals(rate*r.cancelRatio, duration, func() {
		if ids := r.committed[class]; len(ids) > 0 {
			_, _ = r.encoder.Cancel(r.b.Context(), ids[0])
			r.committed[class] = ids[1:]
			r.submitRequest("cancel", func() {})
		}
	})
}

func (r *scarceRun) openHold(duration time.Duration) {
	var held freight.Result
	r.runClient(func(client *freight.Client) (err error) {
		booking := r.drawBooking(true, false)
		booking.Payment.Amount = maxScarceAmount / 100
		held, err = client.Hold(r.b.Context(), booking)
		return err
	})
	r.scheduleArrivals(10, duration+time.Second, func() {
		_, _ = r.encoder.KeepAlive(r.b.Context(), []string{held.HoldID})
		r.nodes[0].engine.Submit(new(r.recorder.request), func(protocol.Response) {})
	})
}

func (r *scarceRun) runEvents() {
	r.runUntil(r.b, func() bool {
		for ; r.events.HasKeyUpTo(r.GetMonotonic()); r.pendingCount-- {
			r.events.Pop()()
		}
		return r.pendingCount == 0
	})
}

func (r *scarceRun) runWorkload(b *testing.B, duration time.Duration) {
	r.runClient(r.createInventory)
	if r.hasHold {
		r.openHold(duration)
	}
	r.scheduleClass("account", r.accountRate, duration, func() freight.Booking { return r.drawBooking(true, false) })
	r.scheduleClass("voyages", r.voyageRate, duration, func() freight.Booking {
		return r.drawBooking(r.accountRate > 0 && r.random.IntN(5) == 0, true)
	})
	r.runEvents()
	for _, class := range slices.Sorted(maps.Keys(r.latencies)) {
		samples := r.latencies[class]
		slices.Sort(samples)
		for _, percentile := range []int{50, 99} {
			b.ReportMetric(samples[len(samples)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", class, percentile))
		}
		b.ReportMetric(100*float64(r.abortCounts[class])/float64(len(samples)), class+"-abort-%")
	}
}

// BenchmarkScarceCounters measures requests for exhausted records at 40 sites, in simulated time. An iteration is one
// second of load. Run it with -benchtime 8x.
func BenchmarkScarceCounters(b *testing.B) {
	for _, workload := range scarceWorkloads {
		b.Run(workload.name, func(b *testing.B) {
			r := startScarceRun(b, workload, rand.Uint64())
			r.runWorkload(b, time.Duration(b.N)*time.Second)
		})
	}
}

func startScarceRun(b testing.TB, workload scarceWorkload, seed uint64) *scarceRun {
	r := &scarceRun{scarceWorkload: workload, b: b, random: rand.New(rand.NewPCG(seed, 0)),
		committed: map[string][]string{}, latencies: map[string][]time.Duration{}, abortCounts: map[string]int{}, commitCounts: map[string]int{}}
	for index := range scarceSiteCount {
		r.sites = append(r.sites, fmt.Sprintf("site-%02d", index+1))
	}
	r.engineCluster = startEngineCluster(b, r.sites)
	r.encoder = freight.NewClient(newDispatcherClient(&r.recorder, r.layout))
	return r
}
