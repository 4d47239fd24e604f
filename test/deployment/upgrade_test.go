package deployment_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// load runs bookings, holds and visits through every node, and records what was acknowledged.
type load struct {
	t          *testing.T
	lastNumber atomic.Int64
	isStopping atomic.Bool
	workers    sync.WaitGroup

	mutex       sync.Mutex
	bookingIDs  []string
	visitCounts map[string]int64
	// versionCounts counts the outputs of the visit procedures.
	versionCounts map[string]int
}

func startLoad(d *deployment) *load {
	l := &load{t: d.t, visitCounts: map[string]int64{}, versionCounts: map[string]int{}}
	for index := range d.nodes {
		client := d.dialNode(index, "application")
		for _, operation := range []func(context.Context, *fencetx.Client, int) error{l.runBooking, l.runHold, l.runVisit} {
			l.workers.Go(func() {
				for !l.isStopping.Load() && !d.t.Failed() {
					ctx, cancel := context.WithTimeout(d.t.Context(), processtest.WaitTimeout)
					if err := operation(ctx, client, int(l.lastNumber.Add(1))); err != nil {
						d.t.Errorf("client of node %d: %v", index, err)
					}
					cancel()
					time.Sleep(processtest.PollInterval)
				}
			})
		}
	}
	d.t.Cleanup(l.stopWorkers)
	return l
}

func (l *load) stopWorkers() {
	l.isStopping.Store(true)
	l.workers.Wait()
}

func (l *load) recordBooking(id string, result freight.Result, err error) error {
	if err != nil || result.Status != freight.StatusCommitted {
		return fmt.Errorf("%s: result %+v, error %v", id, result, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bookingIDs = append(l.bookingIDs, id)
	return nil
}

func (l *load) runBooking(ctx context.Context, client *fencetx.Client, number int) error {
	booking := newBooking(number)
	result, err := freight.NewClient(client).Book(ctx, booking)
	return l.recordBooking(booking.ID, result, err)
}

// runHold fails if a hold that was granted does not commit.
func (l *load) runHold(ctx context.Context, client *fencetx.Client, number int) error {
	booking, freightClient := newBooking(number), freight.NewClient(client)
	result, err := freightClient.Hold(ctx, booking)
	if err == nil {
		time.Sleep(300 * time.Millisecond)
		result, err = freightClient.CommitHold(ctx, result.HoldID)
	}
	return l.recordBooking(booking.ID, result, err)
}

func (l *load) runVisit(ctx context.Context, client *fencetx.Client, number int) error {
	input, versions, err := visit{ID: fmt.Sprint(number), Site: sites[number%len(sites)]}, "", fencetx.ErrOutcomeUnknown
	for errors.Is(err, fencetx.ErrOutcomeUnknown) && ctx.Err() == nil {
		if versions, err = recordVisitV2.Run(ctx, client, input); errors.Is(err, fencetx.ErrUnknownProcedure) {
			versions, err = recordVisitV1.Run(ctx, client, input)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.visitCounts[input.Site]++
	l.versionCounts[versions]++
	return err
}

func (l *load) waitForVersions(versions string) {
	l.t.Helper()
	processtest.WaitUntil(l.t, func() error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.versionCounts[versions] == 0 && !l.t.Failed() {
			return fmt.Errorf("no visit ran the versions %s: %v", versions, l.versionCounts)
		}
		return nil
	})
}

// checkState compares every record with the acknowledged operations.
func (l *load) checkState(client *fencetx.Client) {
	t, ctx := l.t, processtest.NewWaitContext(l.t)
	stored, err := freight.NewClient(client).ReadBookings(ctx, l.bookingIDs)
	processtest.RequireNoError(t, err)
	for index, booking := range stored {
		if booking.Status != freight.StatusCommitted {
			t.Errorf("%s has the status %v", l.bookingIDs[index], booking.Status)
		}
	}
	count := int64(len(l.bookingIDs))
	for index, site := range sites {
		quote, err := freight.NewClient(client).Quote(ctx,
			freight.Query{Voyages: []freight.Record{{Site: site, ID: "V1"}}, Accounts: []freight.Record{{Site: site, ID: "C1"}}})
		processtest.RequireNoError(t, err)
		if quote.Voyages[0] != initialQuantity-count || index == 0 && quote.Accounts[0] != initialQuantity-count*bookingPrice {
			t.Errorf("quote of %s after %d bookings = %+v", site, count, quote)
		}
		if visitCount, err := getVisitCount.Run(ctx, client, site); err != nil || visitCount != l.visitCounts[site] {
			t.Errorf("visit count of %s = %d, %v; expected %d", site, visitCount, err, l.visitCounts[site])
		}
	}
	t.Logf("%d bookings; visits by versions: %v", count, l.versionCounts)
}

// openHold opens a hold through the freight service of a node.
func (d *deployment) openHold(index int, name, bookingID string) (holdID string) {
	d.t.Helper()
	var response struct{ HoldID string }
	processtest.RequireNoError(d.t, json.Unmarshal([]byte(checkResponse(d.t, http.StatusOK, d.newHTTPClient(name),
		d.getURL(index)+freightPath+"Hold", formatBooking(bookingID))), &response))
	return response.HoldID
}

func TestRollingUpgradeLosesNoBookingAndNoHold(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "round-trips = '10ms'\nemulate-round-trips = true\n"+getPlannedChangeTuning()+"drain-timeout = '50s'", 0)
	l, ctx := startLoad(d), t.Context()
	l.waitForVersions("v1/v1")
	for index := range d.nodes {
		client, booking := freight.NewClient(d.dialNode(index, "application")), newBooking(int(l.lastNumber.Add(1)))
		hold, err := client.Hold(ctx, booking)
		processtest.RequireNoError(t, err)
		d.signalNode(index, syscall.SIGTERM)
		d.waitForStatus(index, "/readyz", http.StatusServiceUnavailable)

		// The draining node gives a new hold to another coordinator, so that one outlives the node.
		lateHoldID := d.openHold(index, "application", fmt.Sprint("late-", index))
		time.Sleep(time.Second)
		d.waitForStatus(index, "/livez", http.StatusOK)
		result, err := client.CommitHold(ctx, hold.HoldID)
		processtest.RequireNoError(t, l.recordBooking(booking.ID, result, err))
		processtest.RequireNoError(t, d.waitForExit(index))
		if ended, err := client.KeepAlive(ctx, []string{lateHoldID}); err != nil || len(ended) != 0 {
			t.Errorf("the hold that node %d opened while draining: %v, %v", index, ended, err)
		}
		_, err = client.AbortHold(ctx, lateHoldID)
		processtest.RequireNoError(t, err)

		d.startNode(index, "2")
		d.waitForStatus(index, "/readyz", http.StatusOK)
		l.waitForVersions("v2/v1")
	}
	l.waitForVersions("v2/v2")
	d.waitUntilSettled()
	l.stopWorkers()
	l.checkState(d.dialNode(0, "application"))
}

func TestDrainTimeoutAbortsAHoldThatStaysOpen(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning+"drain-timeout = '1s'", 0)
	holdID, startTime := d.openHold(0, "application", "open"), time.Now()
	d.signalNode(0, syscall.SIGTERM)
	processtest.RequireNoError(t, d.waitForExit(0))
	if elapsed := time.Since(startTime); elapsed < time.Second {
		t.Errorf("the node stopped after %s, before its drain-timeout", elapsed)
	}
	processtest.CheckContains(t, processtest.ReadFile(t, d.nodes[0].getLogPath()), "transferring leadership")
	_, err := freight.NewClient(d.dialNode(1, "application")).CommitHold(processtest.NewWaitContext(t), holdID)
	checkErrorIs(t, err, fencetx.ErrAborted)
}

func TestLeadershipReturnsHomeOnlyAfterTheOpenHolds(t *testing.T) {
	t.Parallel()
	// Node 3 is the second node of node 0's site and has no coordinator of its own.
	d := startDeployment(t, "[tuning]\ndrain-timeout = '200ms'\nelection-timeout = '450ms'", 1)
	getCoordinator := func(holdID string) string {
		handle, err := protocol.ParseHandle(holdID)
		processtest.RequireNoError(t, err)
		return fmt.Sprint(handle.Transaction.Coordinator)
	}
	client, ctx := freight.NewClient(d.dialNode(3, "application")), processtest.NewWaitContext(t)
	// An open hold reserves the term, and the interim leader would then pass the next hold to another coordinator.
	findCoordinator := func(bookingID string) string {
		holdID := d.openHold(3, "application", bookingID)
		_, err := client.AbortHold(ctx, holdID)
		processtest.RequireNoError(t, err)
		time.Sleep(time.Second) // The leader cancels the reservation with a later entry.
		return getCoordinator(holdID)
	}
	homeCoordinator := findCoordinator("before")
	// Only a request that arrives during the election waits for the temporary leader. A later one goes to a
	// coordinator that leads at its home, and such a hold would test nothing.
	const maxKillCount = 10
	var hold freight.Result
	for killCount := 1; ; killCount++ {
		// The leadership can take 17 s to return after each kill, so one timeout cannot cover maxKillCount of them.
		ctx = processtest.NewWaitContext(t)
		d.signalNode(0, syscall.SIGKILL)
		if d.waitForExit(0) == nil {
			t.Fatal("the node survived SIGKILL")
		}
		var err error
		hold, err = client.Hold(ctx, newBooking(killCount))
		processtest.RequireNoError(t, err)
		if coordinator := getCoordinator(hold.HoldID); coordinator == homeCoordinator {
			break
		} else if killCount == maxKillCount {
			t.Fatalf("after %d kills, the hold has the coordinator %s; expected %s", killCount, coordinator, homeCoordinator)
		}
		d.startNode(0, "1")
		d.waitUntilSettled()
		// This request makes node 3 look for the leader at its home again.
		findCoordinator(fmt.Sprint("probe-", killCount))
	}
	d.startNode(0, "1")
	d.waitForStatus(0, "/readyz", http.StatusOK)
	for number := range 8 {
		time.Sleep(500 * time.Millisecond)
		if ended, err := client.KeepAlive(ctx, []string{hold.HoldID}); err != nil || len(ended) != 0 {
			t.Fatalf("KeepAlive: %v, %v", ended, err)
		}
		d.openHold(0, "application", fmt.Sprint("meanwhile-", number))
	}
	_, err := client.CommitHold(ctx, hold.HoldID)
	processtest.RequireNoError(t, err)
	d.waitUntilSettled()
}
