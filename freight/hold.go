package freight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/txerror"
)

// retryReleaseTimeout bounds the wait for the release of an attempt that may be retried. It exceeds a round trip.
const retryReleaseTimeout = 250 * time.Millisecond

// Hold runs a booking in an open transaction that the site of this Client's node coordinates. It returns
// StatusHeld with a HoldID, a final rejection, or the current status of an ID that has one. The hold keeps
// its locks until CommitHold or AbortHold, or until one deadline passes without KeepAlive.
func (c *Client) Hold(ctx context.Context, booking Booking) (Result, error) {
	return c.HoldInOrder(ctx, booking, HoldAttempt{})
}

// HoldInOrder is Hold for a service whose own client may repeat the request. Once it has returned a Result, no copy with
// the same order.RunID and a lower order.UnknownCount can hold or reject the booking. With a RunID and UnknownCount 0 it
// does not retry ErrUnavailable or ErrExpired, so that the caller can choose a new RunID.
func (c *Client) HoldInOrder(ctx context.Context, booking Booking, order HoldAttempt) (Result, error) {
	booking, err := c.prepareBooking(ctx, booking)
	if err == nil {
		err = c.startHoldAttempt(ctx, &booking, order)
	}
	if err != nil {
		return Result{}, err
	}
	var result Result
	var nodeLosses fencetx.NodeLossGuard
	attempt := func(request bookRequest) (bookingState, error) {
		for start := time.Now(); ; {
			state, err := c.attemptHold(ctx, request, &result)
			if final := nodeLosses.CheckAttempt(err); final != nil {
				return state, final
			}
			isConflictFinal := errors.Is(err, fencetx.ErrOversubscribed) || errors.Is(err, fencetx.ErrConflict) && time.Since(start) >= ConflictTimeout
			if fencetx.GetRetryClass(err) == fencetx.RetryNever || errors.Is(err, fencetx.ErrOutcomeUnknown) || isConflictFinal ||
				order.needsNewRunID(err) || !waitForRetryAfter(ctx, txerror.Convert(err).RetryAfter) {
				return state, err
			}
		}
	}
	err = repeatWhileUnknown(ctx, func() error {
		return c.resolveBooking(ctx, bookRequest{booking: booking, attempt: order}, &result, attempt)
	})
	if errors.Is(err, ErrRejected) {
		// A hold's ID is not prepared, so a transaction of its own records the rejection.
		return c.runBook(ctx, bookRequest{booking: booking, rejection: getRejectionReason(err), attempt: order}, result)
	}
	return finishResult(result, err)
}

func (c *Client) attemptHold(ctx context.Context, request bookRequest, result *Result) (bookingState, error) {
	result.AttemptCount++
	session, err := c.cluster.Begin(ctx, fencetx.WithManualRenewal())
	if err != nil {
		return bookingState{}, err
	}
	state, err := c.callBooking(ctx, session, request)
	if err == nil {
		// The call may have used most of the first deadline.
		err = session.Renew(ctx)
	}
	var handle fencetx.Handle
	if err == nil {
		// GetHandle ends the session if the coordinator does not accept the call.
		handle = session.GetHandle()
		err = context.Cause(session.GetContext())
	}
	if err != nil {
		return bookingState{}, c.abortAttempt(ctx, session, err)
	}
	state.status, result.HoldID = StatusHeld, string(handle)
	return state, nil
}

// skipRenewalInterval separates the renewals of a hold whose call is running.
const skipRenewalInterval = 250 * time.Millisecond

// callBooking renews session during the call, whose fallbacks and overlapping requests may take longer than one deadline.
func (c *Client) callBooking(ctx context.Context, session *fencetx.Session, request bookRequest) (bookingState, error) {
	renewalContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go repeatRenewal(renewalContext, session)
	return bookProcedure.Call(ctx, session.Tx, fencetx.Key{}, request)
}

func repeatRenewal(ctx context.Context, session *fencetx.Session) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(skipRenewalInterval):
			_ = session.Renew(ctx) // The call reports the end of the transaction.
		}
	}
}

// abortAttempt ends the session of an attempt that has failed with cause, and returns the attempt's error.
func (c *Client) abortAttempt(ctx context.Context, session *fencetx.Session, cause error) error {
	if err := session.Abort(ctx); err != nil {
		// Nobody renews the transaction. Until its deadline it is a hold, if only the call's result was lost.
		if errors.Is(cause, fencetx.ErrUnavailable) || errors.Is(cause, fencetx.ErrCanceled) {
			return newUnknownOutcomeError("the hold may be open for one deadline: %v; its abort failed with: %v", cause, err)
		}
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, retryReleaseTimeout)
	defer cancel()
	_ = c.cluster.WaitForRelease(ctx, session.GetHandle()) // The wait only spares the next request a conflict.
	return cause
}

// KeepAlive renews holds of any sites by one deadline, and returns those that it did not renew. After
// StatusAborted, no booking skips the hold's windows.
func (c *Client) KeepAlive(ctx context.Context, holdIDs []string) ([]EndedHold, error) {
	handles := make([]fencetx.Handle, len(holdIDs))
	for index, holdID := range holdIDs {
		handles[index] = fencetx.Handle(holdID)
	}
	start := time.Now()
	ended, err := c.cluster.Renew(ctx, handles)
	if err != nil {
		return nil, fmt.Errorf("holdIds: %w", err)
	}
	holds := make([]EndedHold, len(ended))
	for index, entry := range ended {
		holds[index] = EndedHold{HoldID: string(entry.Handle), Status: outcomeStatuses[entry.Outcome], Cause: entry.Cause}
	}
	// The renewal's duration accounts for a slow link to a coordinator.
	c.confirmReleases(ctx, holds, retryReleaseTimeout+time.Since(start))
	return holds, nil
}

var outcomeStatuses = map[fencetx.Outcome]Status{
	fencetx.OutcomeUnknown:   StatusAbsent,
	fencetx.OutcomeOpen:      StatusHeld,
	fencetx.OutcomeCommitted: StatusCommitted,
	fencetx.OutcomeAborted:   StatusAborted,
}

// CommitHold commits a hold through any node, and returns StatusCommitted, also for a repeat. A hold that
// has aborted, for any cause, gives fencetx.ErrAborted or fencetx.ErrExpired, after which no booking skips its windows.
func (c *Client) CommitHold(ctx context.Context, holdID string) (Result, error) {
	if err := fencetx.CheckOutsideTransaction(ctx); err != nil {
		return Result{}, err
	}
	session, err := c.resumeHold(holdID)
	if err != nil {
		return Result{}, err
	}
	timestamp, err := session.Commit(ctx)
	if cause := context.Cause(session.GetContext()); errors.Is(cause, fencetx.ErrAborted) {
		// err has the code of the abort's cause, which would ask the caller to repeat this request.
		err = cause
	}
	if fencetx.GetRetryClass(err) == fencetx.RetryTransaction {
		err = cmp.Or(c.confirmRelease(ctx, holdID), err)
	}
	if err != nil {
		return Result{}, err
	}
	return newCommittedResult(timestamp, false)
}

// newCommittedResult returns an error for the zero timestamp, which is that of a subtransaction's commit to its parent.
func newCommittedResult(timestamp fencetx.Timestamp, isRepeat bool) (Result, error) {
	if timestamp == 0 {
		return Result{}, newUnknownOutcomeError("holdId is the handle of a subtransaction, which takes effect only if its top-level transaction commits")
	}
	return Result{Status: StatusCommitted, Timestamp: timestamp, IsRepeat: isRepeat}, nil
}

// AbortHold ends a hold through any node. It returns StatusAborted, also for a repeat or an expired hold,
// or StatusCommitted if the hold committed first. After StatusAborted, no booking skips the hold's windows.
func (c *Client) AbortHold(ctx context.Context, holdID string) (Result, error) {
	session, err := c.resumeHold(holdID)
	if err != nil {
		return Result{}, err
	}
	switch err := c.abortSession(ctx, session); {
	case err == nil:
		return Result{Status: StatusAborted}, nil
	case errors.Is(err, fencetx.ErrAlreadyCommitted):
		_, timestamp, err := c.cluster.GetOutcome(ctx, session.GetHandle())
		if err != nil {
			return Result{}, err
		}
		return newCommittedResult(timestamp, true)
	default:
		return Result{}, err
	}
}

// abortSession returns once the locks of session are released (rule N2).
func (c *Client) abortSession(ctx context.Context, session *fencetx.Session) error {
	if err := session.Abort(ctx); err != nil {
		return err
	}
	return c.confirmRelease(ctx, string(session.GetHandle()))
}

func (c *Client) resumeHold(holdID string) (*fencetx.Session, error) {
	session, err := c.cluster.Resume(fencetx.Handle(holdID))
	if err != nil {
		return nil, newError(ErrInvalidField, "holdId %.64q is malformed", holdID)
	}
	return session, nil
}
