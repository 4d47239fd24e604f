package fencetx

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

// renewalsPerDeadline leaves time for a failover to another node between two renewals.
const renewalsPerDeadline = 6

// Outcome is the state of a top-level transaction.
type Outcome uint8

// The outcomes.
const (
	// OutcomeUnknown means that the coordinator no longer retains the outcome.
	OutcomeUnknown   = Outcome(protocol.OutcomeUnknown)
	OutcomeOpen      = Outcome(protocol.OutcomeOpen)
	OutcomeCommitted = Outcome(protocol.OutcomeCommitted)
	OutcomeAborted   = Outcome(protocol.OutcomeAborted)
)

// String returns "unknown", "open", "committed" or "aborted".
func (o Outcome) String() string {
	switch o {
	case OutcomeOpen:
		return "open"
	case OutcomeCommitted:
		return "committed"
	case OutcomeAborted:
		return "aborted"
	default:
		return "unknown"
	}
}

// Ended describes a handle that Client.Renew did not renew.
type Ended struct {
	Handle Handle
	// Outcome is OutcomeOpen if the coordinator was unreachable, so that a later renewal may succeed.
	Outcome Outcome
	// Cause is nil only for OutcomeCommitted.
	Cause error
}

// GetOutcome returns the state of the top-level transaction of handle, and its commit timestamp if it
// has committed. It retries until ctx ends.
func (c *Client) GetOutcome(ctx context.Context, handle Handle) (Outcome, Timestamp, error) {
	parsed, err := protocol.ParseHandle(string(handle))
	if err != nil {
		return OutcomeUnknown, 0, err
	}
	response, err := c.sendQuery(ctx, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: parsed})
	if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
		return OutcomeUnknown, 0, err
	}
	c.latestTimestamp.observeResponse(&response)
	return Outcome(response.Outcome), Timestamp(response.Timestamp), nil
}

// WaitForRelease returns once the locks of the aborted transaction of handle are gone at every shard. That takes
// one round trip, or at most the cleanup bound if a shard is unreachable. The variant lazy has no such bound.
// It retries until ctx ends, and fails with CodeInvalidArgument if the transaction has not aborted.
func (c *Client) WaitForRelease(ctx context.Context, handle Handle) error {
	parsed, err := protocol.ParseHandle(string(handle))
	if err != nil {
		return err
	}
	response, err := c.sendQuery(ctx, protocol.Request{Kind: protocol.RequestAwaitRelease, Handle: parsed})
	if err == nil && response.Outcome != protocol.OutcomeAborted {
		return txerror.New(CodeInvalidArgument, "WaitForRelease: transaction %s has not aborted", parsed.Transaction)
	}
	return err
}

// Renew extends the transactions of handles by one deadline and returns those that it did not renew.
// Only transactions that began with WithManualRenewal need it. A malformed handle has OutcomeUnknown.
func (c *Client) Renew(ctx context.Context, handles []Handle) ([]Ended, error) {
	failures, err := protocol.RenewHandles(handles, func(parsed []protocol.Handle) (reported []protocol.Ended, err error) {
		err = c.renewHandles(ctx, parsed, func(index int, outcome protocol.Outcome, cause *Error) {
			reported = append(reported, protocol.Ended{Index: index, Outcome: outcome, Cause: cause})
		})
		return reported, err
	})
	var ended []Ended
	for _, failure := range failures {
		ended = append(ended, Ended{Handle: handles[failure.Index], Outcome: Outcome(failure.Outcome), Cause: toError(failure.Cause)})
	}
	return ended, err
}

// Renew extends the transaction of s by one deadline, without sharing its handle. Only a transaction that began with
// WithManualRenewal needs it.
func (s *Session) Renew(ctx context.Context) error {
	var failure error
	ctx = auth.WithCaller(ctx, cmp.Or(s.principal, auth.GetCaller(ctx)))
	err := s.client.renewHandles(ctx, []protocol.Handle{s.handle}, func(_ int, _ protocol.Outcome, cause *Error) {
		failure = cmp.Or[error](toError(cause), ErrAlreadyCommitted)
	})
	return cmp.Or(failure, err)
}

// renewHandles calls report with the index of each handle that was not renewed.
func (c *Client) renewHandles(ctx context.Context, handles []protocol.Handle, report func(int, protocol.Outcome, *Error)) error {
	offset := 0
	for chunk := range slices.Chunk(handles, exchange.MaxRenewalHandles) {
		response, err := c.sendQuery(ctx, protocol.Request{Kind: protocol.RequestRenew, Handles: chunk})
		if err != nil {
			return err
		}
		for _, ended := range response.Ended {
			report(offset+ended.Index, ended.Outcome, ended.Cause)
		}
		offset += len(chunk)
	}
	return nil
}

// sendQuery repeats a request that changes no outcome, until it succeeds or cannot.
func (c *Client) sendQuery(ctx context.Context, request protocol.Request) (protocol.Response, error) {
	request.Principal = auth.GetCaller(ctx).GetPrincipal()
	retries := retrier{isInProcess: c.closeConnections == nil}
	for {
		response := c.dispatcher.Dispatch(ctx, request)
		if response.Err == nil {
			return response, nil
		}
		if err := retries.awaitRetry(ctx, response.Err); err != nil {
			return response, err
		}
	}
}

// renewer renews all open Sessions of a Client in one request per period.
type renewer struct {
	mutex sync.Mutex
	// sessions is in the order of Begin, which is also that of the transactions in their coordinator's memory.
	sessions container.List[*Session]
	// cancel ends the goroutine that the first addSession starts.
	cancel     context.CancelFunc
	isStopped  bool
	goroutines sync.WaitGroup
}

func (r *renewer) addSession(session *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	if r.cancel == nil {
		ctx, cancel := context.WithCancel(context.Background())
		r.cancel = cancel
		r.goroutines.Go(func() { r.runRenewals(ctx, session.client, session.deadline) })
	}
	r.sessions.PushBack(&session.renewalLink, session)
}

func (r *renewer) removeSession(session *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	session.renewalLink.Remove()
}

func (r *renewer) getSessions() []*Session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(r.sessions.Iterate())
}

// groupSessions separates the principals, because one request renews the handles of only one.
func (r *renewer) groupSessions() map[*auth.Caller][]*Session {
	groups := map[*auth.Caller][]*Session{}
	for _, session := range r.getSessions() {
		groups[session.principal] = append(groups[session.principal], session)
	}
	return groups
}

func (r *renewer) stopRenewals() {
	r.mutex.Lock()
	r.isStopped = true
	if r.cancel != nil {
		r.cancel()
	}
	r.mutex.Unlock()
	r.goroutines.Wait()
	for _, session := range r.getSessions() {
		session.recordFailure(txerror.New(CodeCanceled, "the client of transaction %s is closed", session.handle.Transaction))
	}
}

func (r *renewer) runRenewals(ctx context.Context, client *Client, deadline time.Duration) {
	ticker := time.NewTicker(deadline / renewalsPerDeadline)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			// Renewals overlap, so that one slow coordinator does not delay the others' next renewal.
			for principal, sessions := range r.groupSessions() {
				r.goroutines.Go(func() { r.renewSessions(auth.WithCaller(ctx, principal), client, sessions, deadline) })
			}
		}
	}
}

func (r *renewer) renewSessions(ctx context.Context, client *Client, sessions []*Session, deadline time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	handles := make([]protocol.Handle, len(sessions))
	for index, session := range sessions {
		handles[index] = session.handle
	}
	// The next period repeats a renewal that failed.
	_ = client.renewHandles(ctx, handles, func(index int, outcome protocol.Outcome, cause *Error) {
		if outcome == protocol.OutcomeOpen {
			return
		}
		r.removeSession(sessions[index])
		switch {
		case cause == nil:
			sessions[index].cancel(ErrAlreadyCommitted)
		case cause.Code == CodeNotFound:
			_ = sessions[index].failAfterLostHandle(cause) // Its next operation returns the error.
		default:
			sessions[index].cancel(cause)
		}
	})
}
