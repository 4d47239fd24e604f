package cluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/test/processtest"
)

// Every site has the voyages "ample" and "scarce", the account "C1" and the berth "B1".
const (
	initialQuantity = 1_000_000_000
	scarceQuantity  = 25
	bookingPrice    = 7

	statusCommitted = "BOOKING_STATUS_COMMITTED"
	statusRejected  = "BOOKING_STATUS_REJECTED"
	statusHeld      = "BOOKING_STATUS_HELD"
)

type object = map[string]any

// booking takes one slot of voyage at each of sites, and pays from the account at the first of them.
type booking struct {
	id, voyage string
	sites      []string
	// window, unless it is 0, is also held at the first site's berth.
	window int
}

func (b booking) newRequest() object {
	var slots, berths []object
	for _, site := range b.sites {
		slots = append(slots, object{"site": site, "voyage": b.voyage, "count": 1})
	}
	if b.window != 0 {
		berths = append(berths, object{"choices": []object{{"site": b.sites[0], "berth": "B1", "window": b.window}}})
	}
	return object{"booking": object{"id": b.id, "slots": slots, "berths": berths,
		"payment": object{"site": b.sites[0], "account": "C1", "amount": bookingPrice}}}
}

type quantity struct {
	Quantity int64 `json:"quantity,string"`
}

// response has the fields of all methods that the tests call.
type response struct {
	Status, HoldID    string
	Voyages, Accounts []quantity
}

var httpClient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func callMethod(url, method string, request object) (result response, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, err
	}
	reply, err := httpClient.Post(url+"/fencetx.freight.v1.FreightService/"+method, "application/json", bytes.NewReader(body))
	if err != nil {
		return result, err
	}
	defer func() { _ = reply.Body.Close() }()
	if body, err = io.ReadAll(reply.Body); err != nil {
		return result, err
	}
	if reply.StatusCode != http.StatusOK {
		return result, fmt.Errorf("%s at %s: HTTP status %d: %s", method, url, reply.StatusCode, body)
	}
	return result, json.Unmarshal(body, &result)
}

// callUntilAnswered repeats a call while it fails, except with not_found, which is an answer. Any goroutine may call it.
func callUntilAnswered(t *testing.T, url, method string, request object) response {
	t.Helper()
	deadline := time.Now().Add(processtest.WaitTimeout)
	for {
		result, err := callMethod(url, method, request)
		if err == nil {
			return result
		}
		if t.Failed() || time.Now().After(deadline) || strings.Contains(err.Error(), `"code":"not_found"`) {
			t.Errorf("%v: %v", request, err)
			return result
		}
		time.Sleep(processtest.PollInterval)
	}
}

// runConcurrently calls body for each index below count, on a bounded number of goroutines.
func runConcurrently(count int, body func(index int)) {
	var workers sync.WaitGroup
	var nextIndex atomic.Int64
	for range 64 {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				body(index)
			}
		})
	}
	workers.Wait()
}

func loadInventory(t *testing.T, url string, sites []string) {
	t.Helper()
	content := []byte("kind,site,id,quantity\n")
	for _, site := range sites {
		content = fmt.Appendf(content, "voyage,%[1]s,ample,%[2]d\nvoyage,%[1]s,scarce,%[3]d\naccount,%[1]s,C1,%[2]d\nberth,%[1]s,B1,\n",
			site, initialQuantity, scarceQuantity)
	}
	path := filepath.Join(t.TempDir(), "inventory.csv")
	processtest.RequireNoError(t, os.WriteFile(path, content, 0o644))
	runCommand(t, 0, "load", "--url", url, path)
}

// checkInventory checks, through the node at index, that every record reflects exactly the committed bookings.
func (c *testCluster) checkInventory(index int, committed []booking) {
	c.t.Helper()
	for _, site := range c.GetSites() {
		voyages, balance := map[string]int64{"ample": initialQuantity, "scarce": scarceQuantity}, int64(initialQuantity)
		for _, item := range committed {
			if slices.Contains(item.sites, site) {
				voyages[item.voyage]--
			}
			if item.sites[0] == site {
				balance -= bookingPrice
			}
		}
		quote := callUntilAnswered(c.t, c.Nodes[index].URL, "Quote", object{
			"voyages":  []object{{"site": site, "voyage": "ample"}, {"site": site, "voyage": "scarce"}},
			"accounts": []object{{"site": site, "account": "C1"}},
		})
		actual, expected := slices.Concat(quote.Voyages, quote.Accounts), []quantity{{voyages["ample"]}, {voyages["scarce"]}, {balance}}
		if !slices.Equal(actual, expected) {
			c.t.Errorf("%s: ample, scarce and C1 are %v; expected %v after %d bookings", site, actual, expected, len(committed))
		}
	}
}

// load is a set of clients that book continuously through random nodes.
type load struct {
	cluster    *testCluster
	workers    sync.WaitGroup
	isStopping atomic.Bool

	mutex sync.Mutex
	// unanswered holds the bookings whose request failed, with any outcome.
	acknowledged, unanswered []booking
}

func (c *testCluster) startLoad() *load {
	l := &load{cluster: c}
	for worker := range 16 {
		l.workers.Go(func() {
			for sequence := 0; !l.isStopping.Load(); sequence++ {
				l.sendBooking(fmt.Sprintf("bk-%d-%d", worker, sequence))
				// The pause bounds the rate, and with it the time that the final check takes.
				time.Sleep(processtest.PollInterval)
			}
		})
	}
	c.t.Cleanup(l.stopWorkers)
	l.waitForProgress()
	return l
}

func (l *load) sendBooking(id string) {
	sites := l.cluster.GetSites()
	rand.Shuffle(len(sites), func(left, right int) { sites[left], sites[right] = sites[right], sites[left] })
	item := booking{id: id, voyage: "ample", sites: sites[:2+rand.IntN(len(sites)-1)]}
	result, err := callMethod(l.cluster.Nodes[rand.IntN(len(l.cluster.Nodes))].URL, "Book", item.newRequest())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case err != nil:
		l.unanswered = append(l.unanswered, item)
	case result.Status == statusCommitted:
		l.acknowledged = append(l.acknowledged, item)
	default:
		l.cluster.t.Errorf("booking %s has status %q although the stock is ample", id, result.Status)
	}
}

func (l *load) getAcknowledgedCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.acknowledged)
}

// waitForProgress blocks until 100 more bookings are acknowledged.
func (l *load) waitForProgress() {
	l.cluster.t.Helper()
	target := l.getAcknowledgedCount() + 100
	processtest.WaitUntil(l.cluster.t, func() error {
		if count := l.getAcknowledgedCount(); count < target {
			return fmt.Errorf("%d bookings are acknowledged; expected %d", count, target)
		}
		return nil
	})
}

func (l *load) stopWorkers() {
	l.isStopping.Store(true)
	l.workers.Wait()
}

// checkBookings stops the load and checks, through the node at index, that every acknowledged booking
// exists. It then repeats the unanswered ones, after which each booking must have taken effect once.
func (l *load) checkBookings(index int) {
	t, url := l.cluster.t, l.cluster.Nodes[index].URL
	t.Helper()
	l.stopWorkers()
	t.Logf("%d bookings were acknowledged and %d were not", len(l.acknowledged), len(l.unanswered))
	all := slices.Concat(l.acknowledged, l.unanswered)
	runConcurrently(len(all), func(position int) {
		method, request := "GetBooking", object{"bookingId": all[position].id}
		if position >= len(l.acknowledged) {
			method, request = "Book", all[position].newRequest()
		}
		if t.Failed() {
			return
		}
		if status := callUntilAnswered(t, url, method, request).Status; status != statusCommitted {
			t.Errorf("%s of %s has status %q; expected %s", method, all[position].id, status, statusCommitted)
		}
	})
	l.cluster.checkInventory(index, all)
}
