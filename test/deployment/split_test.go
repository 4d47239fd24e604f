package deployment_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// splitLoad books, and keeps holds open, through one node whose coordinator no test kills.
type splitLoad struct {
	*load
	client *fencetx.Client
	// holdIDs has one hold for each of heldVoyages.
	holdIDs     []string
	heldVoyages []freight.Record
}

const heldVoyageCount, heldVoyageSlots = 48, 5

func startSplitLoad(d *deployment, nodeIndex int) *splitLoad {
	t, ctx := d.t, processtest.NewWaitContext(d.t)
	l := &splitLoad{load: &load{t: t, visitCounts: map[string]int64{}, versionCounts: map[string]int{}}, client: d.dialNode(nodeIndex, "application")}
	bookings := freight.NewClient(l.client)
	renewHolds := func(ctx context.Context, _ *fencetx.Client, _ int) error {
		ended, err := bookings.KeepAlive(ctx, l.holdIDs)
		if err == nil && len(ended) > 0 {
			return fmt.Errorf("holds have ended: %+v", ended)
		}
		return err
	}
	for index := range heldVoyageCount {
		voyage := freight.Record{Site: sites[0], ID: fmt.Sprint("held-", index)}
		_, err := bookings.AdjustInventory(ctx, voyage.ID,
			[]freight.Item{{Kind: freight.KindVoyage, Site: voyage.Site, ID: voyage.ID, Quantity: heldVoyageSlots}})
		processtest.RequireNoError(t, err)
		booking := newBooking(int(l.lastNumber.Add(1)))
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: voyage.Site, Voyage: voyage.ID, Count: 2})
		hold, err := bookings.Hold(ctx, booking)
		processtest.RequireNoError(t, err)
		l.holdIDs, l.heldVoyages, l.bookingIDs = append(l.holdIDs, hold.HoldID), append(l.heldVoyages, voyage), append(l.bookingIDs, booking.ID)
		// On a slow machine, this loop outlasts the deadline of its first holds.
		processtest.RequireNoError(t, renewHolds(ctx, l.client, 0))
	}
	for _, operation := range []func(context.Context, *fencetx.Client, int) error{l.runBooking, l.runBooking, l.runVisit, renewHolds} {
		l.workers.Go(func() {
			for !l.isStopping.Load() && !t.Failed() {
				ctx, cancel := context.WithTimeout(t.Context(), processtest.WaitTimeout)
				if err := operation(ctx, l.client, int(l.lastNumber.Add(1))); err != nil {
					t.Errorf("client: %v", err)
				}
				cancel()
				time.Sleep(processtest.PollInterval)
			}
		})
	}
	t.Cleanup(l.stopWorkers)
	return l
}

// commitHolds ends the load, and compares every record with the acknowledged operations.
func (l *splitLoad) commitHolds() {
	t, ctx, bookings := l.t, processtest.NewWaitContext(l.t), freight.NewClient(l.client)
	l.stopWorkers()
	for _, id := range l.holdIDs {
		if result, err := bookings.CommitHold(ctx, id); err != nil || result.Status != freight.StatusCommitted {
			t.Fatalf("the commit of a hold gives %+v and the error %v", result, err)
		}
	}
	l.checkState(l.client)
	quote, err := bookings.Quote(ctx, freight.Query{Voyages: l.heldVoyages})
	processtest.RequireNoError(t, err)
	for index, slots := range quote.Voyages {
		if slots != heldVoyageSlots-2 {
			t.Errorf("%s has %d slots, expected %d", l.heldVoyages[index].ID, slots, heldVoyageSlots-2)
		}
	}
}

// The deadline outlasts the elections on a loaded machine.
const splitSettings = "deadline = '20s'\nround-trips = '10ms'\nemulate-round-trips = true\n"

func TestSplitLosesNoBookingAndNoHold(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, splitSettings+stableLeaderTuning, 0)
	d.addNode("add-node", "--site", sites[0])
	l := startSplitLoad(d, 1)
	processtest.CheckContains(t, d.runTopology(1, 0, "split", "rotterdam/shard-1"), "rotterdam/shard-2 serves on node-3")
	output := d.runTopology(1, 0, "split", "rotterdam/shard-2", "--node", "node-0", "--json")
	var result struct{ Group string }
	processtest.RequireNoError(t, json.Unmarshal([]byte(output[strings.Index(output, "{"):]), &result))
	if result.Group != "rotterdam/shard-3" {
		t.Errorf("the second split has added %q, expected rotterdam/shard-3", result.Group)
	}
	processtest.CheckContains(t, d.runTopology(1, 2, "split", "rotterdam/coordinator-1"), "is no shard")
	processtest.CheckContains(t, d.runTopology(1, 2, "split", "rotterdam/shard-1", "--node", "absent"), "is not a member")
	l.commitHolds()

	for index := range d.nodes {
		d.crashNode(index)
	}
	for index := range d.nodes {
		d.startNode(index, "1")
	}
	d.waitUntilHealthy(0, len(d.nodes))
	l.checkState(d.dialNode(3, "application"))
}

// Each split loses its command, and the node that leads its source or its target, soon after the target has a leader.
func TestSplitFinishesAfterKills(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, splitSettings+stableLeaderTuning, 0)
	d.addNode("add-node", "--site", sites[0])
	l := startSplitLoad(d, 1)
	for round, victim := range []int{0, 3} {
		d.waitUntilSettled()
		command := newCommand(processtest.NewWaitContext(t), "1", "topology", "split", "rotterdam/shard-1", "--node", "node-3",
			"--url", d.getURL(1), "--ca-file", d.getCAFile(), "--token-file", d.getTokenFile("operator"))
		processtest.RequireNoError(t, command.Start())
		// A new group needs all its nodes for its first election.
		d.waitForLog(3, fmt.Sprintf(`msg="became leader" node=node-3 group=%d`, 7+round), 1)
		d.crashNode(victim)
		processtest.RequireNoError(t, command.Process.Signal(syscall.SIGKILL))
		_ = command.Wait() // The process was killed.
		d.waitForLog(1, "to rotterdam/shard-"+fmt.Sprint(round+2), 1)
		d.startNode(victim, "1")
	}
	l.commitHolds()
}

func TestAddedCoordinatorCommitsAndIsInTheFeed(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	index := d.addNode("add-node", "--site", sites[0])
	processtest.CheckContains(t, d.runTopology(0, 0, "add-coordinator", sites[0]), "rotterdam/coordinator-2 serves on node-3")
	d.waitUntilSettled()
	ctx, bookings := processtest.NewWaitContext(t), freight.NewClient(d.dialNode(index, "application"))
	hold, err := bookings.Hold(ctx, newBooking(1))
	processtest.RequireNoError(t, err)
	processtest.CheckContains(t, d.runAsOperator(0, "transactions"), "rotterdam/coordinator-2")
	_, err = bookings.CommitHold(ctx, hold.HoldID)
	processtest.RequireNoError(t, err)
	page, err := freight.NewClient(d.dialNode(1, "application")).ReadChanges(ctx, fencetx.FeedRequest{})
	processtest.RequireNoError(t, err)
	if len(page.Changes) != 1 || page.Changes[0].Booking.ID != newBooking(1).ID {
		t.Errorf("the feed has %+v, expected the booking", page.Changes)
	}
}
