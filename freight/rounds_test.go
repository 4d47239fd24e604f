package freight

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func startLoadedCluster(t *testing.T, items ...Item) *Client {
	registry := fencetx.NewRegistry()
	Register(registry)
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
	client := NewClient(cluster.GetClient(0))
	if _, err := client.Load(t.Context(), items, nil); err != nil {
		t.Fatal(err)
	}
	return client
}

// A repeat finds its state in the first round, unless its claims leave several choices possible.
func TestRepeatReportsWrongWindow(t *testing.T) { virtualtest.Run(t, testRepeatReportsWrongWindow) }

func testRepeatReportsWrongWindow(t *testing.T) {
	ctx, client := t.Context(), startLoadedCluster(t, Item{KindBerth, "site-02", "B", 0}, Item{KindBerth, "site-03", "B", 0})
	requireResult := func(result Result, err error) Result {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	const none = -1
	for number, c := range []struct {
		choiceCount, heldIndex, freedIndex int
		isKnown                            bool
	}{{1, 0, none, true}, {2, 0, none, true}, {2, 1, none, true}, {2, 1, 0, true}, {3, 2, none, true}, {3, 2, 1, true}, {3, 2, 0, false}} {
		var choices []BerthWindow
		for index := range c.choiceCount {
			choices = append(choices, BerthWindow{fmt.Sprintf("site-0%d", 2+index%2), "B", int64(10*number + index)})
		}
		// Each booking takes the next choice.
		booking, commit := Booking{Berths: []BerthRequest{{choices}}}, Result{}
		for index := range c.heldIndex + 1 {
			booking.ID = fmt.Sprint(number, "-", index)
			commit = requireResult(client.Book(ctx, booking))
		}
		if c.freedIndex != none {
			requireResult(client.Cancel(ctx, fmt.Sprint(number, "-", c.freedIndex)))
		}
		for _, expected := range []Result{{Status: StatusCommitted, Berths: choices[c.heldIndex:][:1]}, {Status: StatusCancelled}} {
			_, err := bookProcedure.Run(ctx, client.cluster, bookRequest{booking: booking})
			if _, isKnown := decodeRepeat(err); !errors.Is(err, ErrAlreadyCommitted) || isKnown != (c.isKnown || expected.Berths == nil) {
				t.Errorf("case %+v: the first round of a repeat with status %s gave %v", c, expected.Status, err)
			}
			repeat := requireResult(client.Book(ctx, booking))
			if repeat.Status != expected.Status || !slices.Equal(repeat.Berths, expected.Berths) || !repeat.IsRepeat || repeat.Timestamp < commit.Timestamp {
				t.Errorf("case %+v: the repeat of %+v is %+v; expected %+v", c, commit, repeat, expected)
			}
			commit = requireResult(client.Cancel(ctx, booking.ID))
		}
		quote, err := client.Quote(ctx, Query{Berths: choices})
		if err != nil || slices.Contains(quote.Berths, booking.ID) {
			t.Errorf("case %+v: the holders after the cancel are %q, with error %v", c, quote.Berths, err)
		}
	}
}

func TestFirstAttemptOnHeldStock(t *testing.T) { virtualtest.Run(t, testFirstAttemptOnHeldStock) }

func testFirstAttemptOnHeldStock(t *testing.T) {
	ctx, client := t.Context(), startLoadedCluster(t, Item{KindVoyage, "site-02", "V", 1}, Item{KindVoyage, "site-01", "empty", 0})
	held, empty := SlotRequest{"site-02", "V", 1}, SlotRequest{"site-01", "empty", 1}
	if _, err := client.Hold(ctx, Booking{ID: "held", Slots: []SlotRequest{held}}); err != nil {
		t.Fatal(err)
	}
	runAttempt := func(slots ...SlotRequest) error {
		request := bookRequest{booking: Booking{ID: "late", Slots: slots}}
		_, err := bookProcedure.Run(ctx, client.cluster, request, fencetx.WithMaxAttempts(1))
		return err
	}
	if err := runAttempt(held); !errors.Is(err, fencetx.ErrConflict) || !strings.Contains(err.Error(), `site "site-02": record "v/V"`) {
		t.Errorf("the attempt on held stock gave %v; expected a conflict that names the voyage", err)
	}
	if err := runAttempt(held, empty); !errors.Is(err, ErrRejected) || !strings.Contains(err.Error(), "empty") {
		t.Errorf("the attempt on held stock and a sold-out voyage gave %v; expected a rejection for the latter", err)
	}
}
