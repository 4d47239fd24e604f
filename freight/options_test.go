package freight_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/procedurebinding"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

type hookFunction = func(ctx context.Context, tx *fencetx.Tx, notice freight.ChangeNotice) error

// hookFixture has a hook that appends each notice to a record of its booking, and then calls the current hookFunction.
type hookFixture struct {
	*fixture
	voyage freight.Record
	hook   atomic.Pointer[hookFunction]
}

func runWithHook(t *testing.T, runCase func(f *hookFixture)) {
	virtualtest.Run(t, func(t *testing.T) {
		f, registry := &hookFixture{}, fencetx.NewRegistry()
		onChange := fencetx.NewProcedure[freight.ChangeNotice, struct{}]("on_change")
		freight.Register(registry, freight.Options{OnChange: onChange})
		onChange.Register(registry, func(ctx context.Context, tx *fencetx.Tx, notice freight.ChangeNotice) (none struct{}, _ error) {
			key := fencetx.Key{Site: siteC, Name: "history/" + notice.Booking.ID}
			history, err := tx.Get(ctx, key, fencetx.ForUpdate())
			if err == nil || errors.Is(err, fencetx.ErrNotFound) {
				err = tx.Put(ctx, key, fmt.Appendf(history, "%s:%s:%d ", notice.Kind, notice.Status, notice.Booking.Slots[0].Count))
			}
			if hook := f.hook.Load(); err == nil && hook != nil {
				err = (*hook)(ctx, tx, notice)
			}
			return none, err
		})
		f.fixture = newFixture(t, fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true}))
		f.voyage = f.createVoyage(siteB, "V", 10)
		runCase(f)
	})
}

func (f *hookFixture) setHook(hook hookFunction) { f.hook.Store(&hook) }

func (f *hookFixture) expectHistory(booking freight.Booking, expected string) {
	f.Helper()
	page, err := f.cluster.GetClient(0).ReadRange(f.ctx, fencetx.Range{Site: siteC, Prefix: "history/" + booking.ID})
	actual := ""
	for _, record := range page.Records {
		actual += string(record.Value)
	}
	if err != nil || strings.TrimSpace(actual) != expected {
		f.Errorf("booking %s has the history %q with error %v, expected %q", booking.ID, actual, err, expected)
	}
}

func TestOnChangeFollowsEachChangeOnce(t *testing.T) {
	runWithHook(t, func(f *hookFixture) {
		window := f.createWindows(siteA)[0]
		first, amended := f.newBooking("a", withSlots(f.voyage, 1)), f.newBooking("a", withSlots(f.voyage, 2), withBerth(window))
		// The repeat of an amendment runs the hook too, and is then undone.
		f.setHook(func(_ context.Context, _ *fencetx.Tx, notice freight.ChangeNotice) error {
			if notice.Kind == freight.ChangeAmend && (notice.Previous.Slots[0].Count != notice.Revision || !slices.Equal(notice.Berths, []freight.BerthWindow{window})) {
				f.Errorf("the amendment's notice is %+v", notice)
			}
			return nil
		})
		for range 2 {
			f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, first, time.Hour))
		}
		for range 2 {
			f.expectStatus(freight.StatusCommitted)(f.client.Confirm(f.ctx, first.ID))
		}
		for range 2 {
			f.expectStatus(freight.StatusCommitted, window)(f.client.Amend(f.ctx, "amendment", amended))
		}
		for range 2 {
			f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, first.ID))
		}
		f.expectHistory(first, "reserve:reserved:1 confirm:committed:1 amend:committed:2 cancel:cancelled:2")

		held, composed, rejected := f.newBooking("b", withSlots(f.voyage, 3)), f.newBooking("c", withSlots(f.voyage, 4)), f.newBooking("d", withSlots(f.voyage, 11))
		f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, f.expectStatus(freight.StatusHeld)(f.client.Hold(f.ctx, held)).HoldID))
		f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, f.expectStatus(freight.StatusHeld)(f.client.Hold(f.ctx, held)).HoldID))
		if _, err := callInTransaction(f.ctx, f.fixture, freight.BookProcedure, composed); err != nil {
			f.Fatal(err)
		}
		f.expectRejection(rejected)
		f.expectHistory(held, "book:committed:3")
		f.expectHistory(composed, "book:committed:4")
		f.expectHistory(rejected, "")
	})
}

func TestOnChangeRefusesAChange(t *testing.T) {
	runWithHook(t, func(f *hookFixture) {
		booking, second := f.newBooking("a", withSlots(f.voyage, 1)), f.newBooking("b", withSlots(f.voyage, 1))
		f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, booking, time.Hour))
		errPrice := fencetx.NewError("wrong_price", "wrong price")
		for returned, expected := range map[error]error{errPrice: errPrice, freight.ErrRejected: freight.ErrChangeRefused, freight.ErrAlreadyCommitted: freight.ErrChangeRefused,
			freight.ErrInvalidField: freight.ErrChangeRefused, freight.ErrUnknownRecord: freight.ErrChangeRefused, freight.ErrWindowClosed: freight.ErrChangeRefused} {
			f.setHook(func(context.Context, *fencetx.Tx, freight.ChangeNotice) error { return returned })
			expectRefusal := f.expectError(expected)
			expectRefusal(f.client.Book(f.ctx, second))
			expectRefusal(f.client.Hold(f.ctx, second))
			expectRefusal(f.client.Amend(f.ctx, "amendment", f.newBooking("a", withSlots(f.voyage, 5))))
			expectRefusal(f.client.Confirm(f.ctx, booking.ID))
			expectRefusal(f.client.Cancel(f.ctx, booking.ID))
			expectRefusal(callInTransaction(f.ctx, f.fixture, freight.BookProcedure, second))
		}
		f.expectSlots(f.voyage, 9)
		f.expectHistory(booking, "reserve:reserved:1")
		f.hook.Store(nil)
		f.commitBooking(second)
	})
}

func TestOnChangeCannotPreventAnExpiry(t *testing.T) {
	runWithHook(t, func(f *hookFixture) {
		var conflictCount atomic.Int64
		promoted := f.newBooking("promoted", withSlots(f.voyage, 1))
		hooks := map[string]hookFunction{
			"error": func(context.Context, *fencetx.Tx, freight.ChangeNotice) error { return errors.New("defect") },
			"hang": func(ctx context.Context, _ *fencetx.Tx, _ freight.ChangeNotice) error {
				<-ctx.Done()
				return ctx.Err()
			},
			"conflict": func(ctx context.Context, tx *fencetx.Tx, _ freight.ChangeNotice) error {
				if conflictCount.Add(1) == 1 {
					return fencetx.ErrConflict
				}
				_, err := freight.BookProcedure.Call(ctx, tx, fencetx.Key{}, promoted)
				return err
			},
		}
		f.setHook(func(ctx context.Context, tx *fencetx.Tx, notice freight.ChangeNotice) error {
			if notice.Kind != freight.ChangeExpire {
				return nil
			}
			return hooks[notice.Booking.Metadata["hook"]](ctx, tx, notice)
		})
		for name, expectedHistory := range map[string]string{"error": "", "hang": "", "conflict": " expire:expired:1"} {
			booking := f.newBooking(name, withSlots(f.voyage, 1))
			booking.Metadata = map[string]string{"hook": name}
			f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, booking, time.Second))
			time.Sleep(map[bool]time.Duration{false: 4 * time.Second, true: 25 * time.Second}[name == "hang"])
			f.expectStatus(freight.StatusExpired)(f.client.GetBooking(f.ctx, booking.ID))
			f.expectHistory(booking, "reserve:reserved:1"+expectedHistory)
		}
		f.expectHistory(promoted, "book:committed:1")
		f.expectSlots(f.voyage, 9)
	})
}

func TestRequiredFailureCannotPreventAnExpiry(t *testing.T) {
	runWithHook(t, func(f *hookFixture) {
		f.setHook(func(ctx context.Context, tx *fencetx.Tx, notice freight.ChangeNotice) error {
			if notice.Kind != freight.ChangeExpire {
				return nil
			}
			err := tx.Add(ctx, fencetx.Key{Site: siteA, Name: "deposit"}, -10, 0, 100, fencetx.Required())
			if notice.Booking.Metadata["error"] == "ignored" {
				return nil
			}
			return err
		})
		for _, handling := range []string{"returned", "ignored"} {
			booking := f.newBooking(handling, withSlots(f.voyage, 1))
			booking.Metadata = map[string]string{"error": handling}
			f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, booking, time.Second))
			time.Sleep(25 * time.Second)
			f.expectStatus(freight.StatusExpired)(f.client.GetBooking(f.ctx, booking.ID))
			f.expectStatus(freight.StatusExpired)(f.client.Confirm(f.ctx, booking.ID))
			f.expectHistory(booking, "reserve:reserved:1")
		}
		f.expectSlots(f.voyage, 10)
	})
}

func TestLateExpiryRetriesOnChange(t *testing.T) {
	runWithHook(t, func(f *hookFixture) {
		var callCount atomic.Int64
		f.setHook(func(_ context.Context, _ *fencetx.Tx, notice freight.ChangeNotice) error {
			if notice.Kind == freight.ChangeExpire && callCount.Add(1) == 1 {
				return fencetx.ErrConflict
			}
			return nil
		})
		booking := f.newBooking("late", withSlots(f.voyage, 1))
		// The timer is invisible until the commit, 15 s after its due time.
		f.runTransaction(func(ctx context.Context, tx *fencetx.Tx) error {
			_, err := freight.ReserveProcedure.Call(ctx, tx, fencetx.Key{}, freight.Reservation{Booking: booking, TimeoutMs: 1})
			time.Sleep(15 * time.Second)
			return err
		})
		f.waitForStatus(booking.ID, freight.StatusExpired)
		f.expectHistory(booking, "reserve:reserved:1 expire:expired:1")
	})
}

func TestInternalFreightRefusesClients(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		registry := fencetx.NewRegistry()
		freight.Register(registry, freight.Options{IsInternal: true})
		for name, isPublic := range procedurebinding.CopyPolicy(registry).IsPublic {
			if isPublic {
				t.Errorf("procedure %s is public", name)
			}
		}
		f := newFixture(t, fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true}))
		booking := f.newBooking("a", withSlots(f.createVoyage(siteA, "V", 1), 1))
		f.expectError(fencetx.ErrPermissionDenied)(freight.NewClient(f.cluster.Dial()).Book(f.ctx, booking))
		f.commitBooking(booking)
	})
}
