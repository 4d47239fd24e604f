package freight_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// newReservationFixture returns a cluster of its own with a reservation of an hour.
func newReservationFixture(t *testing.T, options fencetxtest.Options) (*fixture, freight.Booking) {
	options.LogLevel = slog.LevelError
	f := newFixture(t, startCluster(t, options))
	booking := f.newBooking("bk", withSlots(f.createVoyage(siteB, "V", 3), 1))
	f.expectStatus(freight.StatusReserved)(f.repeatWhileRetryable(func() (freight.Result, error) { return f.client.Reserve(f.ctx, booking, time.Hour) }))
	return f, booking
}

func (f *fixture) passDeadline() {
	for index := range f.cluster.GetNodeCount() {
		f.cluster.StepClock(index, 2*time.Hour, 0)
	}
}

// Either of the two running sites may have the correct time.
func TestConfirmationAtUncertainTime(t *testing.T) {
	virtualtest.Run(t, testConfirmationAtUncertainTime)
}

func testConfirmationAtUncertainTime(t *testing.T) {
	f, booking := newReservationFixture(t, fencetxtest.Options{FixedPlacement: true})
	f.cluster.StopNode(2)
	f.cluster.StepClock(0, 2*time.Hour, 0)
	other := freight.Reservation{Booking: booking, TimeoutMs: 1000}
	other.Booking.ID += "-other"
	for _, run := range []func() (freight.Outcome, error){
		func() (freight.Outcome, error) {
			return freight.ConfirmProcedure.Run(f.ctx, f.cluster.GetClient(1), booking.ID, fencetx.WithMaxAttempts(1))
		},
		func() (freight.Outcome, error) {
			return freight.ReserveProcedure.Run(f.ctx, f.cluster.GetClient(1), other, fencetx.WithMaxAttempts(1))
		},
	} {
		// The failover causes other errors first.
		for outcome, err := run(); !errors.Is(err, freight.ErrTimeUncertain); outcome, err = run() {
			if err == nil || f.ctx.Err() != nil {
				t.Fatalf("the outcome is %+v with the error %v, expected %v", outcome, err, freight.ErrTimeUncertain)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func TestOpenTransactionPostponesConfirmation(t *testing.T) {
	for name, quote := range map[string]string{"freight.v1.confirm": `"`, "freight.confirm": ""} {
		virtualtest.RunSubtest(t, name, func(t *testing.T) {
			f, booking := newReservationFixture(t, fencetxtest.Options{StableLeaders: true})
			err := f.cluster.GetClient(0).RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				_, err := fencetx.NewProcedure[[]byte, []byte](name).Call(ctx, tx, fencetx.Key{}, []byte(quote+booking.ID+quote))
				f.passDeadline()
				return err
			}, fencetx.WithMaxAttempts(1))
			f.expectError(fencetx.ErrExpired, "commit deadline")(nil, err)
			f.waitForStatus(booking.ID, freight.StatusExpired)
		})
	}
}

// The confirmation waits for the lock of a one-shot reader while the deadline passes.
func TestTimelyConfirmationExpiresInLockWait(t *testing.T) {
	virtualtest.Run(t, testTimelyConfirmationExpiresInLockWait)
}

func testTimelyConfirmationExpiresInLockWait(t *testing.T) {
	registry, locked := fencetx.NewRegistry(), make(chan struct{}, 1)
	unlockContext, unlock := context.WithCancel(t.Context())
	defer unlock()
	freight.Register(registry)
	readBooking := fencetx.NewProcedure[bool, struct{}]("read_booking")
	readBooking.Register(registry, func(ctx context.Context, tx *fencetx.Tx, keepsLock bool) (struct{}, error) {
		_, err := tx.Get(ctx, freight.GetBookingKey("bk"), fencetx.NoWait())
		if err == nil && keepsLock && unlockContext.Err() == nil {
			locked <- struct{}{}
			<-unlockContext.Done()
		}
		return struct{}{}, err
	})
	f := newFixture(t, fencetxtest.Start(t, fencetx.Application{Registry: registry},
		fencetxtest.Options{StableLeaders: true, Deadline: testTimeout, LogLevel: slog.LevelError}))
	booking := f.newBooking("", withSlots(f.createVoyage(siteB, "V", 3), 1))
	booking.ID = "bk"
	f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, booking, time.Hour))
	var requests errgroup.Group
	var result freight.Result
	requests.Go(func() error {
		_, err := readBooking.Run(f.ctx, f.cluster.GetClient(0), true)
		return err
	})
	<-locked
	requests.Go(func() (err error) {
		result, err = f.client.Confirm(f.ctx, booking.ID)
		return err
	})
	// Another reader has a conflict only behind the waiting confirmation.
	for err := error(nil); !errors.Is(err, fencetx.ErrConflict) && f.ctx.Err() == nil; {
		_, err = readBooking.Run(f.ctx, f.cluster.GetClient(0), false, fencetx.WithMaxAttempts(1))
	}
	f.passDeadline()
	unlock()
	err := requests.Wait()
	f.expectStatus(freight.StatusCommitted)(result, err)
}
