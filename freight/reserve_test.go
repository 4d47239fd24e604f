package freight_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestReservations(t *testing.T) {
	t.Parallel()
	runCases(t, map[string]func(*fixture){
		"confirm":  checkConfirmation,
		"expiry":   checkExpiry,
		"cancel":   checkCancelledReservation,
		"overflow": checkExpiryDefersOverflowingRefund,
		"race":     checkConfirmationsNearTheDeadline,
	})
}

func checkConfirmation(f *fixture) {
	voyage, windows := f.createVoyage(siteB, "V", 3), f.createWindows(siteC)
	booking := f.newBooking("bk", withSlots(voyage, 2), withBerth(windows...))
	f.expectError(freight.ErrInvalidField, "timeoutMs 0")(f.client.Reserve(f.ctx, booking, 0))
	f.expectError(freight.ErrBookingNotFound)(f.client.Confirm(f.ctx, booking.ID))
	expectReserved := f.expectStatus(freight.StatusReserved, windows...)
	expiresAt := expectReserved(f.client.Reserve(f.ctx, booking, time.Hour)).ExpiresAt
	amended := f.newBooking("bk", withSlots(voyage, 3), withBerth(windows...))
	for _, result := range []freight.Result{
		expectReserved(f.clients[1].Reserve(f.ctx, booking, 2*time.Hour)),
		expectReserved(f.clients[1].Book(f.ctx, booking)),
		expectReserved(f.clients[1].Amend(f.ctx, f.qualifyName("1"), amended)),
		expectReserved(f.clients[1].GetBooking(f.ctx, booking.ID)),
	} {
		if !result.ExpiresAt.Equal(expiresAt) || time.Until(expiresAt).Round(10*time.Minute) != time.Hour {
			f.Errorf("result is %+v, expected the deadline %s, in an hour", result, expiresAt)
		}
	}
	f.expectStatus(freight.StatusRejected)(f.client.Reserve(f.ctx, f.newBooking("other", withSlots(voyage, 1)), time.Hour))
	for index, client := range f.clients[:2] {
		if result := f.expectStatus(freight.StatusCommitted)(client.Confirm(f.ctx, booking.ID)); result.IsRepeat != (index > 0) {
			f.Errorf("confirmation %d has the result %+v", index, result)
		}
	}
	f.expectStatus(freight.StatusCommitted, windows...)(f.client.Reserve(f.ctx, booking, time.Millisecond))
	f.expectSlots(voyage, 0)
}

func (f *fixture) waitForStatus(bookingID string, expected freight.Status) {
	f.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		stored, err := f.client.ReadBookings(f.ctx, []string{bookingID})
		if err != nil {
			f.Fatal(err)
		} else if stored[0].Status == expected {
			return
		}
	}
}

func checkExpiry(f *fixture) {
	voyage, account, windows := f.createVoyage(siteB, "V", 3), f.createAccount(siteA, "C", 9), f.createWindows(siteC, siteA)
	f.commitBooking(f.newBooking("other", withBerth(windows[0])), windows[0])
	booking := f.newBooking("bk", withSlots(voyage, 2), withBerth(windows...), withPayment(account, 5))
	f.expectStatus(freight.StatusReserved, windows[1])(f.client.Reserve(f.ctx, booking, 50*time.Millisecond))
	f.waitForStatus(booking.ID, freight.StatusExpired)
	expectExpired := f.expectStatus(freight.StatusExpired)
	expectExpired(f.client.Confirm(f.ctx, booking.ID))
	expectExpired(f.client.Cancel(f.ctx, booking.ID))
	expectExpired(f.client.Reserve(f.ctx, booking, time.Hour))
	f.expectStatus(freight.StatusRejected)(f.client.Amend(f.ctx, f.qualifyName("1"), booking))
	f.expectSlots(voyage, 3)
	f.expectBalance(account, 9)
	f.expectHolders(windows, f.qualifyName("other"), "")
}

func checkExpiryDefersOverflowingRefund(f *fixture) {
	voyage, account := f.createVoyage(siteB, "V", 3), f.createAccount(siteA, "C", math.MaxInt64)
	booking := f.newBooking("bk", withSlots(voyage, 3), withPayment(account, 100))
	f.runTransaction(func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := freight.ReserveProcedure.Call(ctx, tx, fencetx.Key{}, freight.Reservation{Booking: booking, TimeoutMs: 1})
		if err == nil {
			// A deposit of 1, which must precede the expiry.
			err = tx.PutCounter(ctx, freight.GetAccountKey(account.Site, account.ID), math.MaxInt64-99)
		}
		return err
	})
	f.waitForStatus(booking.ID, freight.StatusExpired)
	f.expectSlots(voyage, 3)
	f.expectBalance(account, math.MaxInt64-99)
	withdrawal := []freight.Item{{Kind: freight.KindAccount, Site: account.Site, ID: account.ID, Quantity: -1}}
	f.expectStatus(freight.StatusCommitted)(f.client.AdjustInventory(f.ctx, booking.ID, withdrawal))
	for f.getQuote(freight.Query{Accounts: []freight.Record{account}}).Accounts[0] != math.MaxInt64 {
		time.Sleep(50 * time.Millisecond)
	}
}

func checkCancelledReservation(f *fixture) {
	voyage := f.createVoyage(siteB, "V", 3)
	booking := f.newBooking("bk", withSlots(voyage, 2))
	f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, booking, time.Hour))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectStatus(freight.StatusCancelled)(f.client.Confirm(f.ctx, booking.ID))
	f.expectSlots(voyage, 3)
}

func checkConfirmationsNearTheDeadline(f *fixture) {
	const reservationCount, timeout = 20, 200 * time.Millisecond
	voyage := f.createVoyage(siteB, "V", reservationCount)
	answers := make([]freight.Result, reservationCount)
	var requests sync.WaitGroup
	for index := range answers {
		requests.Go(func() {
			booking := f.newBooking(fmt.Sprint(index), withSlots(voyage, 1))
			_, err := f.repeatWhileRetryable(func() (freight.Result, error) { return f.client.Reserve(f.ctx, booking, timeout) })
			if err == nil {
				time.Sleep(2 * timeout * time.Duration(index) / reservationCount)
				answers[index], err = f.repeatWhileRetryable(func() (freight.Result, error) { return f.client.Confirm(f.ctx, booking.ID) })
			}
			if err != nil {
				f.Error(err)
			}
		})
	}
	requests.Wait()
	var expiredCount int64
	for index, answer := range answers {
		f.expectStatus(answer.Status)(f.client.GetBooking(f.ctx, f.qualifyName(fmt.Sprint(index))))
		if answer.Status == freight.StatusExpired {
			expiredCount++
		}
	}
	f.expectSlots(voyage, expiredCount)
}

// The timer is not visible before the commit, so only the confirmation can find the deadline.
func TestConfirmationIgnoresDeadline(t *testing.T) {
	virtualtest.Run(t, testConfirmationIgnoresDeadline)
}

func testConfirmationIgnoresDeadline(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	voyage := f.createVoyage(siteB, "V", 3)
	booking := f.newBooking("bk", withSlots(voyage, 2))
	f.runTransaction(func(ctx context.Context, tx *fencetx.Tx) error {
		if _, err := freight.ReserveProcedure.Call(ctx, tx, fencetx.Key{}, freight.Reservation{Booking: booking, TimeoutMs: 1}); err != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
		_, err := freight.ConfirmProcedure.Call(ctx, tx, fencetx.Key{}, booking.ID)
		return err
	})
	f.expectStatus(freight.StatusExpired)(f.client.GetBooking(f.ctx, booking.ID))
	f.expectSlots(voyage, 3)
}

func TestExpiryIgnoresConfirmation(t *testing.T) { virtualtest.Run(t, testExpiryIgnoresConfirmation) }

func testExpiryIgnoresConfirmation(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	voyage := f.createVoyage(siteB, "V", 3)
	booking := f.newBooking("bk", withSlots(voyage, 2))
	f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, booking, time.Hour))
	f.expectStatus(freight.StatusCommitted)(f.client.Confirm(f.ctx, booking.ID))
	expire := fencetx.NewProcedure[[]byte, []byte]("freight.expire")
	f.expectError(fencetx.ErrPermissionDenied)(expire.Run(f.ctx, f.cluster.Dial(), []byte(booking.ID)))
	if _, err := expire.Run(f.ctx, f.cluster.GetClient(0), []byte(booking.ID)); err != nil {
		t.Fatal(err)
	}
	f.expectStatus(freight.StatusCommitted)(f.client.GetBooking(f.ctx, booking.ID))
	f.expectSlots(voyage, 1)
}

// readInOverlappingSessions keeps a shared lock on window until ctx ends, unless a reader has to wait.
func (f *fixture) readInOverlappingSessions(ctx context.Context, window freight.BerthWindow, readers *sync.WaitGroup) {
	const sessionDuration = 600 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(sessionDuration / 6) {
		readers.Go(func() {
			// The expiry may make the read fail.
			_ = f.cluster.GetClient(1).RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				_, err := tx.Get(ctx, freight.GetWindowKey(window))
				time.Sleep(sessionDuration)
				return err
			}, fencetx.WithMaxAttempts(1))
		})
	}
}

func TestExpiryPrecedesLaterReaders(t *testing.T) { virtualtest.Run(t, testExpiryPrecedesLaterReaders) }

func testExpiryPrecedesLaterReaders(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true, LogLevel: slog.LevelError}))
	windows := f.createWindows(siteB, siteB, siteC)
	booking := f.newBooking("bk", withBerth(windows[0]), withBerth(windows[1]), withBerth(windows[2]))
	f.expectStatus(freight.StatusReserved, windows...)(f.client.Reserve(f.ctx, booking, 500*time.Millisecond))
	var readers sync.WaitGroup
	ctx, cancel := context.WithCancel(f.ctx)
	defer readers.Wait()
	defer cancel()
	for _, window := range windows {
		readers.Go(func() { f.readInOverlappingSessions(ctx, window, &readers) })
	}
	f.waitForStatus(booking.ID, freight.StatusExpired)
}
