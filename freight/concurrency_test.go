package freight_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestConcurrentRequests(t *testing.T) {
	runCases(t, map[string]func(*fixture){
		"scarce_slots":       checkScarceSlots,
		"scarce_windows":     checkScarceWindows,
		"duplicate_requests": checkDuplicateRequests,
		"refunds_under_load": checkRefundsUnderLoad,
	})
}

// retryByClass repeats request while its error is retryable, as a caller of the API would.
func (f *fixture) retryByClass(request func() (freight.Result, error)) freight.Result {
	for {
		result, err := request()
		if err == nil {
			return result
		} else if fencetx.GetRetryClass(err) == fencetx.RetryNever || f.ctx.Err() != nil {
			f.Errorf("request failed: %v", err)
			return result
		}
	}
}

// runConcurrently runs count requests at once, spread over the nodes, and returns their results.
func (f *fixture) runConcurrently(count int, request func(index int, client *freight.Client) (freight.Result, error)) []freight.Result {
	results := make([]freight.Result, count)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			results[index] = f.retryByClass(func() (freight.Result, error) { return request(index, f.clients[index%len(f.clients)]) })
		})
	}
	group.Wait()
	for _, result := range results {
		f.observeCommit(result.Timestamp)
	}
	return results
}

func (f *fixture) expectCount(results []freight.Result, expected freight.Result, expectedCount int) {
	f.Helper()
	count := 0
	for _, result := range results {
		if result.Status == expected.Status && result.IsRepeat == expected.IsRepeat {
			count++
		}
	}
	if count != expectedCount {
		f.Fatalf("%d results have status %s and IsRepeat %t, expected %d: %+v", count, expected.Status, expected.IsRepeat, expectedCount, results)
	}
}

func checkScarceSlots(f *fixture) {
	first, second, account := f.createVoyage(siteA, "V1", 20), f.createVoyage(siteC, "V2", 21), f.createAccount(siteB, "C", 1000)
	results := f.runConcurrently(60, func(index int, client *freight.Client) (freight.Result, error) {
		return client.Book(f.ctx, f.newBooking(strconv.Itoa(index), withSlots(first, 2), withSlots(second, 2), withPayment(account, 7)))
	})
	f.expectCount(results, freight.Result{Status: freight.StatusCommitted}, 10)
	f.expectCount(results, freight.Result{Status: freight.StatusRejected}, 50)
	f.expectSlots(first, 0)
	f.expectSlots(second, 1)
	f.expectBalance(account, 930)
}

func checkScarceWindows(f *fixture) {
	windows := f.createWindows(siteA, siteB, siteC)
	// Rotated choices make the fallbacks wait for each other in a cycle.
	results := f.runConcurrently(12, func(index int, client *freight.Client) (freight.Result, error) {
		return client.Book(f.ctx, f.newBooking(strconv.Itoa(index), withBerth(slices.Concat(windows[index%3:], windows[:index%3])...)))
	})
	f.expectCount(results, freight.Result{Status: freight.StatusCommitted}, len(windows))
	for index, result := range results {
		if result.Status == freight.StatusCommitted {
			f.expectHolders(result.Berths, f.qualifyName(strconv.Itoa(index)))
		}
	}
}

func checkDuplicateRequests(f *fixture) {
	const requestCount = 9
	voyage, windows := f.createVoyage(siteB, "V", 3), f.createWindows(siteC, siteA)
	booking := f.newBooking("1", withSlots(voyage, 2), withBerth(windows...))
	for _, step := range []struct {
		request       func(*freight.Client) (freight.Result, error)
		status        freight.Status
		expectedSlots int64
	}{
		{func(c *freight.Client) (freight.Result, error) { return c.Book(f.ctx, booking) }, freight.StatusCommitted, 1},
		{func(c *freight.Client) (freight.Result, error) { return c.Cancel(f.ctx, booking.ID) }, freight.StatusCancelled, 3},
		{func(c *freight.Client) (freight.Result, error) {
			return c.AdjustInventory(f.ctx, booking.ID, []freight.Item{newVoyageChange(voyage, 4)})
		}, freight.StatusCommitted, 7},
	} {
		results := f.runConcurrently(requestCount, func(_ int, client *freight.Client) (freight.Result, error) { return step.request(client) })
		f.expectCount(results, freight.Result{Status: step.status, IsRepeat: true}, requestCount-1)
		f.expectCount(results, freight.Result{Status: step.status}, 1)
		f.expectSlots(voyage, step.expectedSlots)
	}
	f.expectHolders(windows, "", "")
}

// checkRefundsUnderLoad cancels bookings of a sold-out voyage while other bookings keep asking for it.
func checkRefundsUnderLoad(f *fixture) {
	const slotCount = 5
	voyage := f.createVoyage(siteB, "V", slotCount)
	for index := range slotCount {
		f.commitBooking(f.newBooking(strconv.Itoa(index), withSlots(voyage, 1)))
	}
	var commitCount atomic.Int64
	var demand sync.WaitGroup
	for worker := range 16 {
		demand.Go(func() {
			for sequence := 0; commitCount.Load() < slotCount && !f.Failed(); sequence++ {
				booking := f.newBooking(fmt.Sprintf("%d-%d", worker, sequence), withSlots(voyage, 1))
				result := f.retryByClass(func() (freight.Result, error) { return f.clients[worker%len(f.clients)].Book(f.ctx, booking) })
				if result.Status == freight.StatusCommitted {
					commitCount.Add(1)
				}
			}
		})
	}
	for index := range slotCount {
		f.retryByClass(func() (freight.Result, error) { return f.client.Cancel(f.ctx, f.qualifyName(strconv.Itoa(index))) })
	}
	demand.Wait()
	if count := commitCount.Load(); count != slotCount {
		f.Fatalf("%d bookings took the %d refunded slots", count, slotCount)
	}
	f.expectRejection(f.newBooking("last", withSlots(voyage, 1)), voyage.ID)
	f.expectSlots(voyage, 0)
}

// Every booking takes one slot of each voyage and one unit of money, so every consistent state has three
// equal quantities, also while the clients' node crashes and they resolve unknown outcomes elsewhere.
func TestQuotesAndIDsStayConsistentThroughCrash(t *testing.T) {
	virtualtest.Run(t, testQuotesAndIDsStayConsistentThroughCrash)
}

func testQuotesAndIDsStayConsistentThroughCrash(t *testing.T) {
	const initialQuantity, workerCount = 1_000_000, 8
	cluster := startCluster(t, fencetxtest.Options{RoundTrip: 10 * time.Millisecond})
	f := newFixture(t, cluster)
	f.client = freight.NewClient(cluster.Dial())
	query := freight.Query{
		Voyages:  []freight.Record{f.createVoyage(siteA, "V", initialQuantity), f.createVoyage(siteB, "V", initialQuantity)},
		Accounts: []freight.Record{f.createAccount(siteC, "C", initialQuantity)},
	}
	running, stop := context.WithCancel(f.ctx)
	var commitCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for worker := range workerCount {
		workers.Go(func() {
			for sequence := 0; running.Err() == nil; sequence++ {
				booking := f.newBooking(fmt.Sprintf("%d-%d", worker, sequence),
					withSlots(query.Voyages[0], 1), withSlots(query.Voyages[1], 1), withPayment(query.Accounts[0], 1))
				if f.retryByClass(func() (freight.Result, error) { return f.client.Book(f.ctx, booking) }).Status != freight.StatusCommitted {
					f.Errorf("booking %s did not commit", booking.ID)
					return
				}
				commitCount.Add(1)
			}
		})
	}
	checkQuotes := func() {
		for target := commitCount.Load() + 10*workerCount; commitCount.Load() < target; {
			maxQuantity := initialQuantity - commitCount.Load()
			if quote := f.getQuote(query); quote.Voyages[0] != quote.Voyages[1] || quote.Voyages[0] != quote.Accounts[0] || quote.Voyages[0] > maxQuantity {
				t.Fatalf("quote is %+v, expected three equal quantities of at most %d", quote, maxQuantity)
			}
		}
	}
	checkQuotes()
	cluster.StopNode(0)
	checkQuotes()
	stop()
	workers.Wait()
	f.expectBalance(query.Accounts[0], initialQuantity-commitCount.Load())
}
