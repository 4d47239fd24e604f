package transaction_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestCallerWithAnotherVersionOfProcedure(t *testing.T) {
	virtualtest.Run(t, testCallerWithAnotherVersionOfProcedure)
}

func testCallerWithAnotherVersionOfProcedure(t *testing.T) {
	type payment struct{ Amount int64 }
	type extendedPayment struct{ Amount, Fee int64 }
	type renamedPayment struct{ Total int64 }
	registry, balance := fencetx.NewRegistry(), fencetx.Key{Name: "balance"}
	pay := fencetx.NewProcedure[payment, payment]("pay")
	pay.Register(registry, func(ctx context.Context, tx *fencetx.Tx, input payment) (payment, error) {
		return input, tx.Add(ctx, balance, input.Amount, 0, 100)
	})
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
	ctx, client, withKey := t.Context(), cluster.GetClient(0), fencetx.WithIdempotencyKey("payment-1")
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, balance, 0) }))

	_, err := pay.Run(ctx, client, payment{1}, withKey)
	fixture.RequireNoError(t, err)
	_, err = client.PruneIdempotencyKeys(ctx, time.Now().Add(time.Hour))
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	payExtended := fencetx.NewProcedure[extendedPayment, extendedPayment]("pay")
	_, err = payExtended.Run(ctx, client, extendedPayment{Amount: 1}, withKey)
	fixture.RequireNoError(t, err)
	_, err = payExtended.Run(ctx, client, extendedPayment{Amount: 2})
	fixture.RequireNoError(t, err)
	_, err = payExtended.Run(ctx, client, extendedPayment{Amount: 4, Fee: 1})
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	_, err = fencetx.NewProcedure[payment, renamedPayment]("pay").Run(ctx, client, payment{8})
	fixture.CheckError(t, err, fencetx.ErrOutcomeUnknown)
	for _, option := range []fencetx.RunOption{withKey, fencetx.WithIdempotent()} {
		_, err = fencetx.NewProcedure[payment, payment]("absent").Run(ctx, client, payment{1}, option)
		if !errors.Is(err, fencetx.ErrUnknownProcedure) || errors.Is(err, fencetx.ErrNotFound) {
			t.Errorf("error is %v, expected ErrUnknownProcedure and not ErrNotFound", err)
		}
	}
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		total, err := tx.GetCounter(ctx, balance)
		if err == nil && total != 1+2+8 {
			t.Errorf("balance is %d, expected 11", total)
		}
		return err
	}))
}
