package fencetx

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

// timeoutMargin keeps the coordinator's timeout after the context's deadline, so that the context
// ends a transaction and the coordinator's timeout matters only if the client is lost.
const timeoutMargin = 100 * time.Millisecond

// Run runs the procedure as a top-level transaction at a coordinator, commits it, and returns its
// output. It repeats attempts that fail with RetryRequest or RetryTransaction until ctx ends, with
// a random backoff. A retry keeps the transaction's age, so it eventually wins its conflicts.
//
// An error that matches ErrOutcomeUnknown means that the transaction may have committed, or may yet
// commit. Any other error means that it did not.
// If ctx ends, Run cancels the transaction and waits up to 250 ms for its outcome.
func (p *Procedure[In, Out]) Run(ctx context.Context, client *Client, input In, options ...RunOption) (Out, error) {
	frame := p.runFrames.Get().(*runFrame[In])
	defer p.runFrames.Put(frame)
	settings := applyOptions(options)
	settings.resetInfo()
	var zero Out
	arguments, err := frame.encodeInput(p.input, input, client)
	if err = p.checkPayload("input", len(arguments), err); err != nil {
		return zero, err
	}
	request, err := client.newRunRequest(p.name, arguments, &settings)
	if err != nil {
		return zero, err
	}
	result, err := client.runRequest(ctx, request, &settings)
	if err != nil {
		return zero, err
	}
	var output Out
	switch err := p.decodeOutput(result, &output); {
	case err == nil:
		return output, nil
	case settings.isSnapshot:
		return zero, err
	default:
		// Every other code would tell the caller that nothing has committed.
		return zero, &Error{Code: CodeOutcomeUnknown, Reason: "output_undecodable", Message: "the transaction has committed: " + err.Error()}
	}
}

// runFrame is the reusable memory of Procedure.Run.
type runFrame[In any] struct {
	input  In
	buffer [1 << 10]byte
}

// encodeInput returns arguments that are valid until f is reused.
func (f *runFrame[In]) encodeInput(inputCodec codec[In], input In, client *Client) ([]byte, error) {
	var buffer []byte
	if client.copiesArguments {
		buffer = f.buffer[:0]
	}
	var zero In
	f.input = input
	arguments, err := inputCodec.encode(buffer, &f.input)
	f.input = zero
	return arguments, err
}

func (c *Client) newRunRequest(procedure string, arguments []byte, settings *runSettings) (protocol.Request, error) {
	request := protocol.Request{Kind: protocol.RequestRun, Procedure: procedure, Arguments: arguments, Timeout: settings.timeout}
	if settings.isManualRenewal {
		return request, txerror.New(CodeInvalidArgument, "WithManualRenewal applies only to Client.Begin")
	}
	if settings.isSnapshot {
		request.Kind, request.MinTimestamp, request.MaxStaleness = protocol.RequestRunSnapshot, clock.Timestamp(settings.minTimestamp), settings.maxStaleness
	}
	if settings.hasIdempotencyKey {
		if err := idempotency.WrapRequest(&request, settings.idempotencyKey); err != nil {
			return request, err
		}
	}
	return request, settings.checkRanges()
}

func (c *Client) runRequest(ctx context.Context, request protocol.Request, settings *runSettings) ([]byte, error) {
	request.TraceParent = protocol.GetTraceParent(ctx)
	if request.Kind == protocol.RequestRun {
		if err := CheckOutsideTransaction(ctx); err != nil {
			return nil, err
		}
	}
	retries := c.newRetrier(settings)
	for {
		if deadline, ok := ctx.Deadline(); ok && settings.timeout == 0 {
			request.Timeout = min(max(time.Until(deadline), 0), math.MaxInt64-timeoutMargin) + timeoutMargin
		}
		request.IsRepeatable = settings.isRepeatable(retries.failureCount + 1)
		if settings.needsAttemptOrder() && request.Attempt.UnknownCount == 0 {
			// Until an attempt may have committed, a new ID avoids an unavailable shard.
			request.Attempt.RunID = drawRunID(nodeapi.GetRetryClock(ctx))
		}
		response := c.dispatchRun(ctx, &request)
		hasTimestamp := response.Err == nil || response.Outcome == protocol.OutcomeRecorded
		settings.recordAttempt(retries.failureCount+1, Timestamp(response.Timestamp), hasTimestamp)
		if hasTimestamp {
			c.latestTimestamp.observeResponse(&response)
		}
		if response.Err == nil {
			return response.Result, nil
		}
		if response.Outcome == protocol.OutcomeRecorded {
			// No earlier attempt can commit after it, so it also resolves an unknown outcome.
			return nil, response.Err
		}
		if request.Age == 0 {
			request.Age = response.Age
		}
		if request.Attempt.IsSet() && response.Err.GetRetryClass() == RetryAfterOutcomeQuery {
			request.Attempt.UnknownCount++
		}
		if settings.getRepeatArguments != nil {
			request.Arguments = settings.getRepeatArguments(request.Arguments)
		}
		var err error
		if strings.HasPrefix(request.Procedure, protocol.OperatorPrefix) {
			err = retries.awaitRetry(ctx, response.Err)
		} else {
			err = retries.awaitGuardedRetry(ctx, response.Err)
		}
		if err != nil {
			return nil, err
		}
	}
}

// drawRunID returns 126 random bits from retryClock, so that a simulation replays exactly.
func drawRunID(retryClock nodeapi.RetryClock) (runID [16]byte) {
	binary.LittleEndian.PutUint64(runID[:], uint64(retryClock.DrawJitter(math.MaxInt64)))
	binary.LittleEndian.PutUint64(runID[8:], uint64(retryClock.DrawJitter(math.MaxInt64)))
	return runID
}

// dispatchRun makes a snapshot without a maximum staleness include c.latestTimestamp. It sends the snapshot again if a node
// has refused such a timestamp of an earlier generation.
func (c *Client) dispatchRun(ctx context.Context, request *protocol.Request) protocol.Response {
	if request.Kind != protocol.RequestRunSnapshot || request.MaxStaleness != 0 {
		return c.dispatcher.Dispatch(ctx, *request)
	}
	for {
		latest, generation := c.latestTimestamp.getTimestamp()
		bounded := *request
		bounded.MinTimestamp = max(request.MinTimestamp, latest)
		response := c.dispatcher.Dispatch(ctx, bounded)
		if response.Err == nil || response.Generation <= generation || latest <= request.MinTimestamp {
			return response
		}
		c.latestTimestamp.observeGeneration(response.Generation)
	}
}

// RunTransaction runs body in an interactive transaction and commits it if body returns nil. It
// retries as Procedure.Run does, so body may run more than once. Otherwise it aborts the transaction
// and returns body's error. If body panics, the transaction aborts and the panic continues.
//
// Each operation of body is a round trip through the coordinator. The Client renews the transaction
// while body runs, and cancels body's context if the transaction ends.
func (c *Client) RunTransaction(ctx context.Context, body func(ctx context.Context, tx *Tx) error, options ...RunOption) error {
	settings := applyOptions(options)
	settings.resetInfo()
	if settings.isManualRenewal {
		return txerror.New(CodeInvalidArgument, "WithManualRenewal applies only to Client.Begin")
	}
	if err := settings.checkInteractive(); err != nil {
		return err
	}
	retries := c.newRetrier(&settings)
	var age clock.Timestamp
	for {
		var timestamp Timestamp
		session, err := c.beginSession(ctx, &settings, &age)
		if err == nil {
			session.bodyDeadline, _ = ctx.Deadline()
			timestamp, err = session.runBody(ctx, body)
		}
		settings.recordAttempt(retries.failureCount+1, timestamp, err == nil)
		if err == nil {
			return nil
		}
		if err = retries.awaitGuardedRetry(ctx, err); err != nil {
			return err
		}
		if session != nil && session.getState().phase == sessionCommitUnknown {
			if err := session.waitForDecision(ctx); err != nil {
				return retries.getFinalError(ctx, err)
			}
		}
	}
}

// waitForDecision returns nil once a late copy of the commit request of s can no longer take effect.
func (s *Session) waitForDecision(ctx context.Context) error {
	for {
		response, err := s.client.sendQuery(ctx, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: s.handle})
		if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
			return err
		}
		if response.Outcome != protocol.OutcomeOpen || s.Abort(ctx) == nil {
			return nil
		}
		if !nodeapi.GetRetryClock(ctx).Sleep(ctx, maxBackoff) {
			return txerror.ConvertContext(ctx)
		}
	}
}

// runBody runs body in s, then commits or aborts s.
func (s *Session) runBody(ctx context.Context, body func(context.Context, *Tx) error) (Timestamp, error) {
	bodyContext, cancel := nodeapi.MergeContexts(markInsideTransaction(ctx), s.ctx)
	defer cancel()
	// An abort that fails has stopped the renewal, or has prevented the parent's commit.
	defer func() { _ = s.Abort(ctx) }()
	err := txerror.ReplaceNilPointer(body(bodyContext, s.Tx))
	if err == nil {
		return s.Commit(ctx)
	}
	if cause := context.Cause(s.ctx); cause != nil && ctx.Err() == nil && (errors.Is(err, context.Canceled) || errors.Is(err, ErrCanceled)) {
		return 0, cause
	}
	return 0, err
}

func (s *runSettings) resetInfo() { s.recordAttempt(0, 0, false) }

func (s *runSettings) recordAttempt(attemptCount int, timestamp Timestamp, hasTimestamp bool) {
	if s.info == nil {
		return
	}
	*s.info = RunInfo{AttemptCount: attemptCount}
	if hasTimestamp {
		s.info.Timestamp = timestamp
	}
}
