package freight

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx"
)

const (
	// expiryHookTimeout leaves an expiry the rest of its call's deadline.
	expiryHookTimeout = 1500 * time.Millisecond
	// Until expiryRetryPeriod after its first failure, a conflict or an outage in the hook makes the expiry run again.
	expiryRetryPeriod = 10 * time.Second
	// expiryFailureLifetime is the least time for which a node keeps the first failure of a hook.
	expiryFailureLifetime = time.Hour
)

// expiryAlternative is the input of expiryHookProcedure. Without Notice, the procedure only waits for expiryHookTimeout.
type expiryAlternative struct {
	Notice *ChangeNotice `json:"notice,omitempty"`
}

// hookFailure is the output of expiryHookProcedure. It is empty if the hook has succeeded.
type hookFailure struct {
	Message     string `json:"message,omitempty"`
	IsRetryable bool   `json:"isRetryable,omitempty"`
}

// reportExpiry lets no failure of the hook keep the reservation for longer than expiryRetryPeriod. The hook runs as an
// alternative, because the failure of a required operation in any other child prevents the commit of the transaction.
func (h changeHook) reportExpiry(ctx context.Context, tx *fencetx.Tx, notice ChangeNotice) error {
	_, failure, err := expiryHookProcedure.CallFirst(ctx, tx, []fencetx.Call[expiryAlternative]{{Input: expiryAlternative{Notice: &notice}}, {}})
	if err != nil || failure.Message == "" {
		return err
	}
	if failure.IsRetryable && h.expiryFailures.recordFailure(notice.Booking.ID) < expiryRetryPeriod {
		return &fencetx.Error{Code: fencetx.CodeConflict, Message: "OnChange of an expiry has failed: " + failure.Message}
	}
	slog.Warn("a reservation expires although OnChange has failed", "booking_id", notice.Booking.ID, "error", failure.Message)
	return nil
}

// runExpiryAlternative succeeds after an error of the hook, so that it wins at once unless a required operation has failed.
func (h changeHook) runExpiryAlternative(ctx context.Context, tx *fencetx.Tx, alternative expiryAlternative) (hookFailure, error) {
	if alternative.Notice == nil {
		select {
		case <-ctx.Done():
			return hookFailure{}, ctx.Err()
		case <-time.After(expiryHookTimeout):
			return hookFailure{Message: "it has timed out, or a required operation has failed", IsRetryable: true}, nil
		}
	}
	if err := h.callProcedure(ctx, tx, *alternative.Notice); err != nil {
		return hookFailure{Message: "it has returned: " + err.Error(), IsRetryable: fencetx.GetRetryClass(err) != fencetx.RetryNever}, nil
	}
	return hookFailure{}, nil
}

// expiryFailures has the local time of the first failure of each expiry's hook, by booking ID. An attempt that runs
// again stores nothing, so a new leader of the booking's shard starts the period anew.
type expiryFailures struct {
	mutex      sync.Mutex
	firstTimes map[string]time.Time
	sweepTime  time.Time
}

// recordFailure returns the time since the first failure for bookingID.
func (f *expiryFailures) recordFailure(bookingID string) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if f.firstTimes == nil {
		f.firstTimes = map[string]time.Time{}
	}
	if _, exists := f.firstTimes[bookingID]; !exists {
		f.firstTimes[bookingID] = now
	}
	elapsedTime := now.Sub(f.firstTimes[bookingID])
	if now.Sub(f.sweepTime) > expiryFailureLifetime {
		f.sweepTime = now
		maps.DeleteFunc(f.firstTimes, func(_ string, firstTime time.Time) bool { return now.Sub(firstTime) > expiryFailureLifetime })
	}
	return elapsedTime
}
