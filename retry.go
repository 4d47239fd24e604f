package fencetx

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// The upper bound of the random delay before a retry doubles from minBackoff to maxBackoff.
const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 320 * time.Millisecond
)

// A Client's retries after outages and refusals are budgetInterval apart on average, unless that delays one by over
// maxBudgetBackoff. Requests that pile up in a fault then add a bounded load, during it and after it.
const (
	budgetInterval   = 500 * time.Microsecond
	maxBudgetBackoff = 4 * time.Second
	// freeRetryCount retries of each request are exempt. They cover a failover.
	freeRetryCount = 3
)

// A handler starts no retry in the last maxResponseMargin before its caller's deadline, or in the last
// 1/responseMarginDivisor of the time that its first backoff found, if that is shorter. The caller then receives the
// refusal. Its own timeout would be an unknown outcome.
const maxResponseMargin, responseMarginDivisor = time.Second, 4

// retryBudget counts the retries that wait after an outage or a refusal.
type retryBudget struct{ waiterCount atomic.Int64 }

// addWaiter returns the upper bound of the random delay that keeps the waiters within the budget.
func (b *retryBudget) addWaiter() time.Duration {
	return min(2*budgetInterval*time.Duration(b.waiterCount.Add(1)), maxBudgetBackoff)
}

func (b *retryBudget) removeWaiter() { b.waiterCount.Add(-1) }

// retrier decides whether a failed attempt is repeated, and which error ends the attempts.
type retrier struct {
	// maxAttempts, conflictTimeout and maxRetryAfter are 0 for no limit.
	maxAttempts                    int
	conflictTimeout, maxRetryAfter time.Duration
	isIdempotent                   bool
	// isInProcess means that every attempt goes to the same node, so its removal ends the attempts.
	isInProcess bool
	// budget is nil for a request of an open transaction.
	budget *retryBudget

	nodeLosses        NodeLossGuard
	failureCount      int
	firstConflictTime time.Time
	responseMargin    time.Duration
	// lastErr is the latest retryable error, and unknownErr the first with an unknown outcome.
	lastErr, unknownErr error
}

func (c *Client) newRetrier(settings *runSettings) retrier {
	return retrier{maxAttempts: settings.maxAttempts, conflictTimeout: settings.conflictTimeout,
		maxRetryAfter: settings.maxRetryAfter, budget: &c.retryBudget, isIdempotent: settings.isIdempotent, isInProcess: c.closeConnections == nil}
}

// awaitRetry returns nil, after a backoff, if the attempt that failed with err should be repeated.
// Otherwise it returns the error for the caller.
func (r *retrier) awaitRetry(ctx context.Context, err error) error {
	r.failureCount++
	class := GetRetryClass(err)
	if class == RetryAfterOutcomeQuery && r.unknownErr == nil {
		r.unknownErr = err
	}
	if class == RetryNever || class == RetryAfterOutcomeQuery && !r.isIdempotent {
		if r.lastErr != nil && ctx.Err() != nil && errors.Is(err, ErrCanceled) {
			// The retryable error is why ctx ended, and its class tells the caller what to do next.
			err = r.lastErr
		}
		return r.getFinalError(ctx, err)
	}
	if r.isInProcess && ctx.Value(nodeapi.RemoteCallerKey{}) != nil && protocol.IsRemovedNodeError(txerror.Convert(err)) {
		return r.getFinalError(ctx, err)
	}
	r.lastErr = err
	retryAfter := txerror.Convert(err).RetryAfter
	if r.failureCount == r.maxAttempts || r.isConflictFinal(ctx, err) || (r.maxRetryAfter > 0 && retryAfter > r.maxRetryAfter) || !r.waitForBackoff(ctx, err) {
		return r.getFinalError(ctx, err)
	}
	return nil
}

// awaitGuardedRetry is awaitRetry for a request that runs an application's procedures.
func (r *retrier) awaitGuardedRetry(ctx context.Context, err error) error {
	final := r.nodeLosses.CheckAttempt(err)
	if final == nil {
		return r.awaitRetry(ctx, err)
	}
	if failure := *txerror.Convert(final); r.unknownErr != nil {
		failure.Code = CodeOutcomeUnknown
		return &failure
	}
	return final
}

// isConflictFinal reports whether err is ErrOversubscribed, or a conflict and conflictTimeout has passed since the first one.
func (r *retrier) isConflictFinal(ctx context.Context, err error) bool {
	if errors.Is(err, ErrOversubscribed) {
		return true
	}
	if r.conflictTimeout <= 0 || !errors.Is(err, ErrConflict) {
		return false
	}
	now := nodeapi.GetRetryClock(ctx).GetTime()
	if r.firstConflictTime.IsZero() {
		r.firstConflictTime = now
	}
	return now.Sub(r.firstConflictTime) >= r.conflictTimeout
}

// waitForBackoff reports whether the delay after err passed before ctx ended and before its response margin.
func (r *retrier) waitForBackoff(ctx context.Context, err error) bool {
	limit := min(minBackoff<<min(r.failureCount-1, 16), maxBackoff)
	if r.budget != nil && r.failureCount > freeRetryCount && !errors.Is(err, ErrConflict) {
		limit = max(limit, r.budget.addWaiter())
		defer r.budget.removeWaiter()
	}
	retryClock := nodeapi.GetRetryClock(ctx)
	delay := txerror.Convert(err).RetryAfter + retryClock.DrawJitter(limit)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && ctx.Value(nodeapi.RemoteCallerKey{}) != nil {
		remainingTime := time.Until(deadline)
		r.responseMargin = max(r.responseMargin, min(remainingTime/responseMarginDivisor, maxResponseMargin))
		if r.unknownErr == nil && delay > remainingTime-r.responseMargin {
			return false
		}
	}
	return retryClock.Sleep(ctx, delay)
}

func (r *retrier) getFinalError(ctx context.Context, err error) error {
	if r.unknownErr != nil && GetRetryClass(err) != RetryAfterOutcomeQuery {
		// The unknown attempt can still commit, for example when a paused node resumes, so no later
		// error proves an abort. err is not wrapped, because errors.Is must not match it.
		err = txerror.New(CodeOutcomeUnknown, "%v; attempt %d failed with: %v", r.unknownErr, r.failureCount, err)
	}
	if _, ok := errors.AsType[*Error](err); !ok {
		return err
	}
	return addContextError(ctx, err)
}

// addContextError makes errors.Is match ctx.Err() as well as err, if ctx has ended.
func addContextError(ctx context.Context, err error) error {
	if ctxErr := ctx.Err(); ctxErr != nil && !errors.Is(err, ctxErr) {
		return fmt.Errorf("%w (%w)", err, ctxErr)
	}
	return err
}
