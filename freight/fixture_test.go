package freight_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

const (
	siteA, siteB, siteC = "site-01", "site-02", "site-03"
	testTimeout         = time.Minute
)

// fixture gives one test its own records on a cluster: qualifyName prefixes each name with the test's.
type fixture struct {
	*testing.T
	ctx     context.Context
	cluster *fencetxtest.Cluster
	// clients has the in-process client of each node. client is the first.
	clients []*freight.Client
	client  *freight.Client
}

func startCluster(t testing.TB, options fencetxtest.Options) *fencetxtest.Cluster {
	registry := fencetx.NewRegistry()
	freight.Register(registry)
	return fencetxtest.Start(t, fencetx.Application{Registry: registry}, options)
}

func newFixture(t *testing.T, cluster *fencetxtest.Cluster) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{T: t, ctx: ctx, cluster: cluster}
	for index := range cluster.GetNodeCount() {
		f.clients = append(f.clients, freight.NewClient(cluster.GetClient(index)))
	}
	f.client = f.clients[0]
	return f
}

// runCases runs cases in parallel, on a cluster with one shard for each site and on one with two, where a
// berth, its windows and its fallback records may have different shards.
func runCases(t *testing.T, cases map[string]func(*fixture)) {
	for nodesPerSite := 1; nodesPerSite <= 2; nodesPerSite++ {
		t.Run(fmt.Sprintf("shards=%d", nodesPerSite), func(t *testing.T) {
			cluster := startCluster(t, fencetxtest.Options{NodesPerSite: nodesPerSite, StableLeaders: true})
			for name, runCase := range cases {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					runCase(newFixture(t, cluster))
				})
			}
		})
	}
}

func (f *fixture) qualifyName(name string) string {
	testName := virtualtest.GetName(f.T)
	return testName[strings.LastIndex(testName, "/")+1:] + "-" + name
}

func (f *fixture) loadItems(items ...freight.Item) {
	f.Helper()
	if _, err := f.client.Load(f.ctx, items, nil); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) createVoyage(site, name string, quantity int64) freight.Record {
	f.Helper()
	f.loadItems(freight.Item{Kind: freight.KindVoyage, Site: site, ID: f.qualifyName(name), Quantity: quantity})
	return freight.Record{Site: site, ID: f.qualifyName(name)}
}

func (f *fixture) createAccount(site, name string, quantity int64) freight.Record {
	f.Helper()
	f.loadItems(freight.Item{Kind: freight.KindAccount, Site: site, ID: f.qualifyName(name), Quantity: quantity})
	return freight.Record{Site: site, ID: f.qualifyName(name)}
}

// createWindows creates a berth at each of sites, and returns a different window of each.
func (f *fixture) createWindows(sites ...string) []freight.BerthWindow {
	f.Helper()
	var windows []freight.BerthWindow
	for index, site := range sites {
		f.loadItems(freight.Item{Kind: freight.KindBerth, Site: site, ID: f.qualifyName("B")})
		windows = append(windows, freight.BerthWindow{Site: site, Berth: f.qualifyName("B"), Window: int64(index)})
	}
	return windows
}

// bookingPart adds a request to a booking.
type bookingPart func(*freight.Booking)

func withSlots(voyage freight.Record, count int64) bookingPart {
	return func(b *freight.Booking) {
		b.Slots = append(b.Slots, freight.SlotRequest{Site: voyage.Site, Voyage: voyage.ID, Count: count})
	}
}

func withBerth(choices ...freight.BerthWindow) bookingPart {
	return func(b *freight.Booking) { b.Berths = append(b.Berths, freight.BerthRequest{Choices: choices}) }
}

func withPayment(account freight.Record, amount int64) bookingPart {
	return func(b *freight.Booking) {
		b.Payment = freight.Payment{Site: account.Site, Account: account.ID, Amount: amount}
	}
}

func (f *fixture) newBooking(name string, parts ...bookingPart) freight.Booking {
	booking := freight.Booking{ID: f.qualifyName(name)}
	for _, addPart := range parts {
		addPart(&booking)
	}
	return booking
}

// expectStatus returns a function that checks the two results of a Client method.
func (f *fixture) expectStatus(status freight.Status, berths ...freight.BerthWindow) func(freight.Result, error) freight.Result {
	return func(result freight.Result, err error) freight.Result {
		f.Helper()
		if err != nil || result.Status != status || !slices.Equal(result.Berths, berths) {
			f.Fatalf("result is %+v with error %v, expected status %s with berths %v", result, err, status, berths)
		}
		return result
	}
}

// expectError is expectStatus for an error that matches target and contains fragments.
func (f *fixture) expectError(target error, fragments ...string) func(any, error) {
	return func(result any, err error) {
		f.Helper()
		if !errors.Is(err, target) {
			f.Fatalf("result is %+v with error %v, expected %v", result, err, target)
		}
		f.expectFragments(err.Error(), fragments...)
	}
}

func (f *fixture) expectFragments(text string, fragments ...string) {
	f.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			f.Errorf("%q does not contain %q", text, fragment)
		}
	}
}

func (f *fixture) commitBooking(booking freight.Booking, expectedBerths ...freight.BerthWindow) freight.Result {
	f.Helper()
	return f.expectStatus(freight.StatusCommitted, expectedBerths...)(f.client.Book(f.ctx, booking))
}

func (f *fixture) expectRejection(booking freight.Booking, reasonFragments ...string) {
	f.Helper()
	f.expectFragments(f.expectStatus(freight.StatusRejected)(f.client.Book(f.ctx, booking)).Reason, reasonFragments...)
}

func (f *fixture) getQuote(query freight.Query) freight.Quote {
	f.Helper()
	quote, err := f.client.Quote(f.ctx, query)
	if err != nil {
		f.Fatal(err)
	}
	return quote
}

func (f *fixture) expectSlots(voyage freight.Record, expected int64) {
	f.Helper()
	if actual := f.getQuote(freight.Query{Voyages: []freight.Record{voyage}}).Voyages[0]; actual != expected {
		f.Fatalf("voyage %v has %d free slots, expected %d", voyage, actual, expected)
	}
}

func (f *fixture) expectBalance(account freight.Record, expected int64) {
	f.Helper()
	if actual := f.getQuote(freight.Query{Accounts: []freight.Record{account}}).Accounts[0]; actual != expected {
		f.Fatalf("account %v has the balance %d, expected %d", account, actual, expected)
	}
}

func (f *fixture) expectHolders(windows []freight.BerthWindow, expected ...string) {
	f.Helper()
	if actual := f.getQuote(freight.Query{Berths: windows}).Berths; !slices.Equal(actual, expected) {
		f.Fatalf("windows %v have the holders %q, expected %q", windows, actual, expected)
	}
}

// observeCommit makes later quotes of f.client reflect a commit that another node acknowledged.
func (f *fixture) observeCommit(timestamp fencetx.Timestamp) {
	f.Helper()
	f.getQuote(freight.Query{MinTimestamp: timestamp})
}

// repeatWhileRetryable outlasts freight.ConflictTimeout, which concurrent requests can reach on a busy machine.
func (f *fixture) repeatWhileRetryable(request func() (freight.Result, error)) (freight.Result, error) {
	for {
		result, err := request()
		if fencetx.GetRetryClass(err) == fencetx.RetryNever || f.ctx.Err() != nil {
			return result, err
		}
	}
}
