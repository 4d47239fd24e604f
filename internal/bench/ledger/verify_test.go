package ledger

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// fixture is a ledger of fresh records whose booking 0 has committed and whose booking 1 has not been sent.
type fixture struct {
	*testing.T
	ledger            *Ledger
	cluster           *fencetx.Client
	client            *freight.Client
	committed, unsent freight.Booking
}

func newFixture(t *testing.T, cluster *fencetx.Client, prefix string) *fixture {
	// The rate sizes the range of windows so that the two bookings do not collide.
	source, err := workload.NewStandard(workload.Spec{Seed: 1, Sites: cluster.GetSites(), RecordsPerSite: 100, Prefix: prefix,
		Phases: []workload.Phase{{Rate: 100, Duration: time.Second}}})
	f := &fixture{T: t, cluster: cluster, client: freight.NewClient(cluster)}
	f.requireNoError(err)
	f.ledger = New(source)
	f.committed, f.unsent = request.NewBuilder(source).BuildBooking(0), request.NewBuilder(source).BuildBooking(1)
	f.requireNoError(f.ledger.LoadInventory(t.Context(), []*freight.Client{f.client}, nil))
	f.ledger.RecordBook(0, f.committed, f.commitBooking(f.committed), nil)
	return f
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) commitBooking(booking freight.Booking) freight.Result {
	result, err := f.client.Book(f.Context(), booking)
	if err != nil || result.Status != freight.StatusCommitted {
		f.Fatalf("Book(%s) = %+v, %v", booking.ID, result, err)
	}
	return result
}

func (f *fixture) cancelBooking(id string) freight.Result {
	result, err := f.client.Cancel(f.Context(), id)
	f.requireNoError(err)
	return result
}

func (f *fixture) addQuantity(key fencetx.Key) {
	f.requireNoError(f.cluster.RunTransaction(f.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.Add(ctx, key, 1, 0, 1<<62)
	}))
}

// setHolder frees window if holder is "".
func (f *fixture) setHolder(window freight.BerthWindow, holder string) {
	f.requireNoError(f.cluster.RunTransaction(f.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		if holder == "" {
			return tx.Delete(ctx, freight.GetWindowKey(window))
		}
		return tx.Put(ctx, freight.GetWindowKey(window), []byte(holder))
	}))
}

func getChoices(booking freight.Booking, choice int) []freight.BerthWindow {
	return []freight.BerthWindow{booking.Berths[0].Choices[choice], booking.Berths[1].Choices[choice]}
}

func TestVerifyFindsPlantedDiscrepancies(t *testing.T) {
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true}).GetClient(0)
	for number, test := range []struct {
		name, expected string
		plant          func(f *fixture)
	}{
		{"no discrepancy", "", func(*fixture) {}},
		{"acknowledged cancel", "", func(f *fixture) {
			f.ledger.RecordCancelStart(f.committed.ID)
			f.ledger.RecordCancel(f.committed.ID, f.cancelBooking(f.committed.ID), nil)
		}},
		{"wrong slots", "voyage", func(f *fixture) {
			f.addQuantity(freight.GetVoyageKey(f.unsent.Slots[0].Site, f.unsent.Slots[0].Voyage))
		}},
		{"wrong balance", "account", func(f *fixture) {
			f.addQuantity(freight.GetAccountKey(f.committed.Payment.Site, f.committed.Payment.Account))
		}},
		{"lost window", `is held by ""`, func(f *fixture) { f.setHolder(getChoices(f.committed, 0)[0], "") }},
		{"both choices held", "is held by", func(f *fixture) { f.setHolder(getChoices(f.committed, 1)[0], f.committed.ID) }},
		{"window of an absent booking", "is absent with", func(f *fixture) { f.setHolder(getChoices(f.unsent, 0)[1], f.unsent.ID) }},
		{"window of another booking", "is held by", func(f *fixture) { f.setHolder(getChoices(f.unsent, 0)[1], f.committed.ID) }},
		{"window of an unknown booking", `"unknown"`, func(f *fixture) { f.setHolder(getChoices(f.unsent, 1)[0], "unknown") }},
		{"unacknowledged booking", "never acknowledged", func(f *fixture) { f.commitBooking(f.unsent) }},
		{"unacknowledged cancel", "is cancelled, but was acknowledged as committed", func(f *fixture) { f.cancelBooking(f.committed.ID) }},
		{"lost booking", "is absent, but was acknowledged as committed", func(f *fixture) {
			f.ledger.RecordBook(1, f.unsent, freight.Result{Status: freight.StatusCommitted, Berths: getChoices(f.unsent, 0)}, nil)
		}},
		{"rejected booking that committed", "was rejected, but is committed", func(f *fixture) {
			f.ledger.RecordBook(0, f.committed, freight.Result{Status: freight.StatusRejected}, nil)
		}},
		{"lost cancel", "is committed, but was acknowledged as cancelled", func(f *fixture) {
			f.ledger.RecordCancel(f.committed.ID, freight.Result{Status: freight.StatusCancelled}, nil)
		}},
		{"other berths than acknowledged", "not the acknowledged ones", func(f *fixture) {
			f.commitBooking(f.unsent)
			f.ledger.RecordBook(1, f.unsent, freight.Result{Status: freight.StatusCommitted, Berths: getChoices(f.unsent, 1)}, nil)
		}},
		{"repeat with other berths", "an earlier answer", func(f *fixture) {
			f.ledger.RecordBook(0, f.committed, freight.Result{Status: freight.StatusCommitted, Berths: getChoices(f.committed, 1)}, nil)
		}},
		{"other content", "but was sent as", func(f *fixture) {
			f.unsent.Payment.Amount++
			f.ledger.RecordBook(1, f.unsent, f.commitBooking(f.unsent), nil)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, cluster, fmt.Sprintf("t%d-", number))
			test.plant(f)
			verdict, err := f.ledger.Verify(t.Context(), []*freight.Client{f.client}, nil)
			f.requireNoError(err)
			if (verdict.DiscrepancyCount > 0) != (test.expected != "") || !strings.Contains(strings.Join(verdict.Discrepancies, "\n"), test.expected) {
				t.Errorf("discrepancies = %q, expected %q", verdict.Discrepancies, test.expected)
			}
			if verdict.CounterCount != 3*90 || verdict.WindowCount != 4*verdict.BookingCount {
				t.Errorf("verdict = %+v, expected 270 counters and 4 windows for each booking", verdict)
			}
		})
	}
}

func TestUnknownOutcomesRemainUntilAcknowledged(t *testing.T) {
	source, err := workload.NewStandard(workload.Spec{Sites: []string{"a", "b", "c"}, RecordsPerSite: 100, Phases: []workload.Phase{{Rate: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	l, builder := New(source), request.NewBuilder(source)
	for index, err := range []error{fencetx.ErrOutcomeUnknown, fencetx.ErrConflict, fencetx.ErrOutcomeUnknown} {
		l.RecordBook(index, builder.BuildBooking(index), freight.Result{}, err)
	}
	booking := builder.BuildBooking(2)
	l.RecordBook(2, booking, freight.Result{Status: freight.StatusCommitted, Berths: getChoices(booking, 0)}, nil)
	l.RecordCancel(booking.ID, freight.Result{}, fencetx.ErrOutcomeUnknown)
	if actual := fmt.Sprint(l.FindUnknownOutcomes()); actual != "[0] [2]" {
		t.Errorf("FindUnknownOutcomes = %s, expected [0] [2]", actual)
	}
}
