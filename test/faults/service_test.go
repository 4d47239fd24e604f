package faults_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/bench/faults"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

var (
	serviceDuration = flag.Duration("service.duration", 10*time.Second, "duration of the faults of TestServiceKeepsItsPromises")
	serviceSeed     = flag.Uint64("service.seed", 1, "seed of the faults of TestServiceKeepsItsPromises")
	serviceReplaces = flag.Bool("service.replace", true, "in a run of a minute or more, shorten the replacement delay and replace nodes")
)

const (
	requestTimeout = 3 * time.Second
	// answerTimeout bounds the repeats of one request.
	answerTimeout   = 2 * time.Minute
	repeatInterval  = 5 * time.Millisecond
	statusRejected  = freightv1.BookingStatus_BOOKING_STATUS_REJECTED
	statusCommitted = freightv1.BookingStatus_BOOKING_STATUS_COMMITTED
)

// serviceClient is the only writer of one voyage at two sites, so it knows every correct answer. Unlike
// the Go client, it carries no timestamp from one request to the next.
type serviceClient struct {
	nodes  []freightv1.FreightServiceClient
	voyage string
	sites  []string
}

// callUntilAnswered repeats a request, each time stride nodes further, and returns the node that answered.
func callUntilAnswered[Request, Response any](ctx context.Context, c *serviceClient, node, stride int,
	method func(freightv1.FreightServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, int, error) {
	for deadline := time.Now().Add(answerTimeout); ; node += stride {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := method(c.nodes[node%len(c.nodes)], requestContext, connect.NewRequest(request))
		if cancel(); err == nil {
			return response.Msg, node, nil
		} else if connect.CodeOf(err) == connect.CodeNotFound || ctx.Err() != nil || time.Now().After(deadline) {
			return nil, node, fmt.Errorf("%T %v: %w", request, request, err)
		}
		time.Sleep(repeatInterval)
	}
}

func (c *serviceClient) checkQuote(ctx context.Context, node int, minTimestamp, expected int64) error {
	request := &freightv1.QuoteRequest{MinTimestamp: minTimestamp}
	if minTimestamp != 0 {
		// Only minTimestamp then makes the quote include the commit.
		request.MaxStalenessMs = 1000
	}
	for _, site := range c.sites {
		request.Voyages = append(request.Voyages, &freightv1.VoyageQuote{Site: site, Voyage: c.voyage})
	}
	quote, _, err := callUntilAnswered(ctx, c, node, 0, freightv1.FreightServiceClient.Quote, request)
	for _, voyage := range quote.GetVoyages() {
		if voyage.GetQuantity() != expected {
			return fmt.Errorf("node %d quotes %v with minTimestamp %d, expected the quantity %d", node%len(c.nodes), quote, minTimestamp, expected)
		}
	}
	return err
}

// requireRejections sends a booking and an adjustment that each take round+1 slots. They are rejected before
// the round's restock, and their late copies, which arrive after it, must be rejected too.
func (c *serviceClient) requireRejections(ctx context.Context, node int, round int64) error {
	if round == 0 {
		return nil // The first restock creates the voyage.
	}
	id := fmt.Sprint(c.voyage, "-late-", round)
	booking := &freightv1.Booking{Id: id, Slots: []*freightv1.SlotRequest{{Site: c.sites[0], Voyage: c.voyage, Count: round + 1}}}
	booked, _, err := callUntilAnswered(ctx, c, node, 1, freightv1.FreightServiceClient.Book, &freightv1.BookRequest{Booking: booking})
	if err != nil || booked.Status != statusRejected {
		return errors.Join(err, fmt.Errorf("booking %s has the answer %v, expected a rejection", id, booked))
	}
	withdrawal := &freightv1.AdjustInventoryRequest{Id: id,
		Changes: []*freightv1.InventoryChange{{Kind: "voyage", Site: c.sites[0], Id: c.voyage, Quantity: -round - 1}}}
	adjusted, _, err := callUntilAnswered(ctx, c, node, 1, freightv1.FreightServiceClient.AdjustInventory, withdrawal)
	if err != nil || adjusted.Status != statusRejected {
		return errors.Join(err, fmt.Errorf("adjustment %s has the answer %v, expected a rejection", id, adjusted))
	}
	return nil
}

// runRound adds 2 slots and books 1, so that round+1 remain.
func (c *serviceClient) runRound(ctx context.Context, node int, round int64) error {
	id := fmt.Sprint(c.voyage, "-", round)
	adjustment, booking := &freightv1.AdjustInventoryRequest{Id: id}, &freightv1.Booking{Id: id}
	for _, site := range c.sites {
		adjustment.Changes = append(adjustment.Changes, &freightv1.InventoryChange{Kind: "voyage", Site: site, Id: c.voyage, Quantity: 2})
		booking.Slots = append(booking.Slots, &freightv1.SlotRequest{Site: site, Voyage: c.voyage, Count: 1})
	}
	if err := c.requireRejections(ctx, node, round); err != nil {
		return err
	}
	adjusted, node, err := callUntilAnswered(ctx, c, node, 1, freightv1.FreightServiceClient.AdjustInventory, adjustment)
	if err != nil || adjusted.Status != statusCommitted {
		return errors.Join(err, fmt.Errorf("adjustment %s has the answer %v", id, adjusted))
	}
	if err := c.checkQuote(ctx, node+1, adjusted.CommitTimestamp, round+2); err != nil {
		return err
	}
	if err := c.requireRejections(ctx, node+1, round); err != nil {
		return err
	}
	booked, node, err := callUntilAnswered(ctx, c, node, 1, freightv1.FreightServiceClient.Book, &freightv1.BookRequest{Booking: booking})
	if err != nil || booked.Status != statusCommitted {
		return errors.Join(err, fmt.Errorf("booking %s has the answer %v", id, booked))
	}
	if err := c.checkQuote(ctx, node+2, 0, round+1); err != nil {
		return err
	}
	stored, _, err := callUntilAnswered(ctx, c, node+1, 1, freightv1.FreightServiceClient.GetBooking, &freightv1.GetBookingRequest{BookingId: id})
	if err == nil && stored.Status != statusCommitted {
		err = fmt.Errorf("booking %s is stored as %v", id, stored)
	}
	return err
}

// TestServiceKeepsItsPromises covers what a history lacks: HTTP/JSON, AdjustInventory, GetBooking,
// minTimestamp, and a quote by a client that carries no timestamp.
func TestServiceKeepsItsPromises(t *testing.T) {
	t.Parallel()
	const siteCount, clientsPerSite = 4, 4
	kinds := []string{"kill", "pause", "rollback", "partition", "one-way-partition", "monotonic-clock"}
	var tuning config.Tuning
	if *serviceDuration >= time.Minute {
		kinds = faults.ListKinds(true)
		if *serviceReplaces {
			tuning.ReplacementDelay.Duration = faults.ReplacementDelay
		} else {
			kinds = slices.DeleteFunc(kinds, func(kind string) bool { return kind == faults.KindReplace })
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	bed, err := testbed.Start(ctx, devcluster.Options{SiteCount: siteCount, DataDirectory: t.TempDir(), EnableFaults: true,
		Environment: childEnvironment, Tuning: tuning})
	processtest.RequireNoError(t, err)
	defer func() { processtest.RequireNoError(t, errors.Join(bed.GetExitError(), bed.Close())) }()
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: siteCount * clientsPerSite}}
	var nodes []freightv1.FreightServiceClient
	for _, node := range bed.Nodes {
		nodes = append(nodes, freightv1.NewFreightServiceClient(httpClient, node.URL, connect.WithProtoJSON(), connect.WithAcceptCompression("gzip", nil, nil)))
	}

	var clients sync.WaitGroup
	var isFinished atomic.Bool
	var roundCount, faultCount atomic.Int64
	for index := range siteCount * clientsPerSite {
		c := &serviceClient{nodes: nodes, voyage: fmt.Sprint("V", index), sites: []string{bed.Sites[index%siteCount], bed.Sites[(index+1)%siteCount]}}
		clients.Go(func() {
			// The last round starts after the last fault.
			for round, isLast := int64(0), false; !isLast; round++ {
				isLast = isFinished.Load()
				if err := c.runRound(ctx, index+int(round), round); err != nil {
					t.Error(err)
					return
				}
				roundCount.Add(1)
			}
		})
	}
	err = faults.InjectFaults(ctx, faults.Config{Testbed: bed, Kinds: kinds, Seed: *serviceSeed, End: time.Now().Add(*serviceDuration),
		Record: func(faults.Fault) { faultCount.Add(1) }})
	if isFinished.Store(true); err != nil {
		t.Error(err)
		cancel()
	}
	clients.Wait()
	t.Logf("seed %d: %d rounds under %d faults", *serviceSeed, roundCount.Load(), faultCount.Load())
}
