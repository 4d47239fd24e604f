package freight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/galloway-freight/fencetx"
)

// refundRetryInterval separates the attempts of a deferred refund that does not fit.
const refundRetryInterval = 10 * time.Second

// deferredRefund is the input of refundProcedure: a part of an expired reservation that would have overflowed its counter.
type deferredRefund struct {
	TimerName string `json:"timerName"`
	Site      string `json:"site"`
	Record    string `json:"record"`
	Quantity  int64  `json:"quantity"`
}

// deferOverflowingRefunds schedules each refund among operations that has overflowed, and returns the other outcomes.
// No caller could act on the error of an expiry, so the reservation would keep its slots and windows.
func deferOverflowingRefunds(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking, operations []operation, outcomes []outcome) (others []outcome, err error) {
	// Each timer may have another shard, so scheduling them in turn could exceed the deadline.
	var timers []*fencetx.Future[struct{}]
	for _, result := range outcomes {
		op := &operations[result.index]
		if op.kind != operationAdd || result.status != outcomeRefused {
			others = append(others, result)
			continue
		}
		refund := deferredRefund{TimerName: fmt.Sprintf("freight.refund/%s/%d", stored.Booking.ID, result.index),
			Site: op.key.Site, Record: op.key.Name, Quantity: op.number}
		timers = append(timers, tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			return refund.scheduleTimer(ctx, tx, stored.ExpiresAt)
		}))
	}
	for _, timer := range timers {
		_, timerErr := timer.Wait(ctx)
		err = cmp.Or(err, timerErr)
	}
	return others, err
}

func (r deferredRefund) scheduleTimer(ctx context.Context, tx *fencetx.Tx, dueAt time.Time) error {
	return refundProcedure.Schedule(ctx, tx, fencetx.Timer{Name: r.TimerName, DueAt: dueAt}, r)
}

func applyDeferredRefund(ctx context.Context, tx *fencetx.Tx, refund deferredRefund) (none struct{}, _ error) {
	err := tx.Add(ctx, fencetx.Key{Site: refund.Site, Name: refund.Record}, refund.Quantity, 0, math.MaxInt64)
	if !errors.Is(err, fencetx.ErrOutOfBounds) {
		return none, err
	}
	now, err := tx.GetClusterTime(ctx)
	if err != nil {
		return none, err
	}
	return none, refund.scheduleTimer(ctx, tx, now.Earliest.Add(refundRetryInterval))
}
