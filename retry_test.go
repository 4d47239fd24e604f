package fencetx

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// scriptedDispatcher returns its responses in order, then repeats the last.
type scriptedDispatcher struct {
	responses []protocol.Response
	requests  []protocol.Request
}

func (d *scriptedDispatcher) Dispatch(_ context.Context, request protocol.Request) protocol.Response {
	d.requests = append(d.requests, request)
	return d.responses[min(len(d.requests), len(d.responses))-1]
}

// newScriptedClient returns a client whose responses have the given codes. Code 0 is a success.
func newScriptedClient(codes ...Code) (*Client, *scriptedDispatcher) {
	d := &scriptedDispatcher{}
	for _, code := range codes {
		response := protocol.Response{Age: 7, Timestamp: 42}
		if code != 0 {
			response.Err = &Error{Code: code, Message: code.String()}
		}
		d.responses = append(d.responses, response)
	}
	return &Client{dispatcher: d, getLayout: func() *topology.Topology { return nil }}, d
}

var emptyProcedure = NewProcedure[struct{}, struct{}]("empty")

func getCode(err error) Code {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Code
	}
	return 0
}

func TestRunRetriesByClass(t *testing.T) {
	idempotent := []RunOption{WithIdempotent()}
	for _, test := range []struct {
		name          string
		codes         []Code
		options       []RunOption
		expectedCode  Code
		expectedCount int
	}{
		{"retryable errors", []Code{CodeConflict, CodeOverloaded, CodeExpired, CodeAborted, CodeUnavailable, 0}, nil, 0, 6},
		{"application error", []Code{CodeConflict, CodeApplication}, nil, CodeApplication, 2},
		{"attempt limit", []Code{CodeConflict}, []RunOption{WithMaxAttempts(3)}, CodeConflict, 3},
		{"unknown outcome", []Code{CodeOutcomeUnknown, 0}, nil, CodeOutcomeUnknown, 1},
		{"unknown then success", []Code{CodeOutcomeUnknown, 0}, idempotent, 0, 2},
		{"unknown then application error", []Code{CodeOutcomeUnknown, CodeApplication}, idempotent, CodeOutcomeUnknown, 2},
		{"unknown then refusals", []Code{CodeOutcomeUnknown, CodeOverloaded}, []RunOption{WithIdempotent(), WithMaxAttempts(3)}, CodeOutcomeUnknown, 3},
		{"negative attempt limit", []Code{0}, []RunOption{WithMaxAttempts(-1)}, CodeInvalidArgument, 0},
		{"snapshot with a key", []Code{0}, []RunOption{WithSnapshot(), WithIdempotencyKey("k")}, CodeInvalidArgument, 0},
		{"empty key", []Code{0}, []RunOption{WithIdempotencyKey("")}, CodeInvalidArgument, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, d := newScriptedClient(test.codes...)
				var info RunInfo
				_, err := emptyProcedure.Run(t.Context(), client, struct{}{}, append(test.options, WithInfo(&info))...)
				if getCode(err) != test.expectedCode || (err == nil) != (test.expectedCode == 0) || info.AttemptCount != test.expectedCount {
					t.Fatalf("err = %v after %d attempts; expected code %s after %d", err, info.AttemptCount, test.expectedCode, test.expectedCount)
				}
				if (info.Timestamp == 42) != (err == nil) {
					t.Errorf("timestamp = %d with err = %v", info.Timestamp, err)
				}
				for index, request := range d.requests {
					if (request.Age == 7) != (index > 0) {
						t.Errorf("attempt %d has age %d", index+1, request.Age)
					}
				}
			})
		})
	}
}

func TestRunReportsLastErrorAndContextError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := newScriptedClient(CodeConflict)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := emptyProcedure.Run(ctx, client, struct{}{})
		if !errors.Is(err, ErrConflict) || !errors.Is(err, context.DeadlineExceeded) || GetRetryClass(err) != RetryTransaction {
			t.Errorf("err = %v; expected a conflict that also matches the context's error", err)
		}
	})
}

func TestRunHonorsRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, d := newScriptedClient(CodeOverloaded, 0)
		d.responses[0].Err.RetryAfter = time.Minute
		start := time.Now()
		if _, err := emptyProcedure.Run(t.Context(), client, struct{}{}); err != nil || time.Since(start) < time.Minute {
			t.Errorf("err = %v after %s; expected success after at least a minute", err, time.Since(start))
		}
	})
}

func TestMaxRetryAfterPassesOnALongerHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, d := newScriptedClient(CodeOverloaded, CodeOverloaded, 0)
		d.responses[0].Err.RetryAfter, d.responses[1].Err.RetryAfter = time.Second, time.Minute
		var info RunInfo
		if _, err := emptyProcedure.Run(t.Context(), client, struct{}{}, WithMaxRetryAfter(time.Second), WithInfo(&info)); !errors.Is(err, ErrOverloaded) || info.AttemptCount != 2 {
			t.Errorf("err = %v after %d attempts; expected the second refusal", err, info.AttemptCount)
		}
	})
}

func TestConflictTimeoutEndsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := newScriptedClient(CodeConflict)
		start := time.Now()
		_, err := emptyProcedure.Run(t.Context(), client, struct{}{}, WithConflictTimeout(time.Second))
		if elapsed := time.Since(start); !errors.Is(err, ErrConflict) || elapsed < time.Second || elapsed > time.Second+maxBackoff {
			t.Errorf("err = %v after %s; expected a conflict after one second", err, elapsed)
		}
	})
}

func TestSnapshotCarriesLatestTimestamp(t *testing.T) {
	client, d := newScriptedClient(0)
	for _, option := range []RunOption{WithIdempotent(), WithSnapshot(), WithMinTimestamp(50), WithMaxStaleness(time.Second)} {
		if _, err := emptyProcedure.Run(t.Context(), client, struct{}{}, option); err != nil {
			t.Fatal(err)
		}
	}
	for index, expected := range []Timestamp{0, 42, 50, 0} {
		if actual := Timestamp(d.requests[index].MinTimestamp); actual != expected {
			t.Errorf("request %d has MinTimestamp %d, expected %d", index, actual, expected)
		}
	}
}

func TestCommitKeepsUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, d := newScriptedClient(CodeOutcomeUnknown, CodeUnavailable)
		session := client.newSession(protocol.Handle{}, nil)
		for range 2 {
			if _, err := session.Commit(t.Context()); getCode(err) != CodeOutcomeUnknown {
				t.Fatalf("Commit with an unreachable coordinator: %v; expected an unknown outcome", err)
			}
		}
		d.responses[1].Outcome = protocol.OutcomeAborted
		if _, err := session.Commit(t.Context()); getCode(err) != CodeUnavailable {
			t.Errorf("Commit of an aborted transaction: %v; expected the cause of the abort", err)
		}
	})
}

// undecidedDispatcher answers as a coordinator that no commit or abort of the first transaction reaches.
type undecidedDispatcher struct {
	beginCount, openAnswerCount int
	isDecided                   bool
	beganBeforeDecision         bool
}

func (d *undecidedDispatcher) Dispatch(_ context.Context, request protocol.Request) protocol.Response {
	switch {
	case request.Kind == protocol.RequestBegin:
		d.beginCount++
		d.beganBeforeDecision = d.beganBeforeDecision || d.beginCount > 1 && !d.isDecided
		return protocol.Response{Deadline: time.Hour}
	case request.Kind == protocol.RequestGetOutcome && d.openAnswerCount < 3:
		d.openAnswerCount++
		return protocol.Response{Outcome: protocol.OutcomeOpen}
	case request.Kind == protocol.RequestGetOutcome:
		d.isDecided = true
		return protocol.Response{Outcome: protocol.OutcomeAborted}
	case d.beginCount == 1:
		return protocol.Response{Err: &Error{Code: CodeOutcomeUnknown}}
	default:
		return protocol.Response{Outcome: protocol.OutcomeCommitted}
	}
}

func TestRepeatOfTransactionWaitsForDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := newScriptedClient(0)
		d := &undecidedDispatcher{}
		client.dispatcher = d
		defer client.renewer.stopRenewals()
		err := client.RunTransaction(t.Context(), func(context.Context, *Tx) error { return nil }, WithIdempotent())
		if err != nil || d.beginCount != 2 || d.beganBeforeDecision {
			t.Errorf("error is %v after %+v, expected a second attempt that begins after the decision of the first", err, *d)
		}
	})
}

func TestLostChildCommitPreventsParentCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, d := newScriptedClient(CodeOutcomeUnknown)
		parent := client.newSession(protocol.Handle{}, nil)
		if _, err := client.newSession(protocol.Handle{}, parent).Commit(t.Context()); getCode(err) != CodeUnavailable {
			t.Fatalf("child Commit: %v; expected CodeUnavailable", err)
		}
		d.responses, d.requests = []protocol.Response{{Outcome: protocol.OutcomeAborted}}, nil
		if _, err := parent.Commit(t.Context()); getCode(err) != CodeUnavailable || len(d.requests) != 1 || d.requests[0].Kind != protocol.RequestAbort {
			t.Errorf("parent Commit: %v with requests %v; expected CodeUnavailable and one abort", err, d.requests)
		}
	})
}

// unavailableDispatcher counts and fails each request.
type unavailableDispatcher struct{ requestCount atomic.Int64 }

func (d *unavailableDispatcher) Dispatch(context.Context, protocol.Request) protocol.Response {
	d.requestCount.Add(1)
	return protocol.Response{Err: &Error{Code: CodeUnavailable}}
}

func TestRetriesInAnOutageStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, duration = 2000, 10 * time.Second
		client, _ := newScriptedClient()
		d := &unavailableDispatcher{}
		client.dispatcher = d
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if _, err := emptyProcedure.Run(ctx, client, struct{}{}); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("a request ended with %v before its context", err)
				}
			})
		}
		requests.Wait()
		budget := int64(duration / budgetInterval)
		if count := d.requestCount.Load() - (1+freeRetryCount)*requestCount; count < budget/2 || count > budget*5/4 {
			t.Errorf("%d retries in %s, expected about %d", count, duration, budget)
		}
	})
}

func TestHandlerReturnsRefusalBeforeItsCallerTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for timeout, maxDuration := range map[time.Duration]time.Duration{5 * time.Second: 4 * time.Second, time.Second: 750 * time.Millisecond} {
			client, dispatcher := newScriptedClient(CodeOverloaded)
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), nodeapi.RemoteCallerKey{}, true), timeout)
			startTime := time.Now()
			_, err := emptyProcedure.Run(ctx, client, struct{}{})
			cancel()
			if duration := time.Since(startTime); getCode(err) != CodeOverloaded || duration > maxDuration || len(dispatcher.requests) < 5 {
				t.Errorf("%d attempts took %s of the timeout %s, and returned %v", len(dispatcher.requests), duration, timeout, err)
			}
		}
	})
}

func TestSnapshotFollowsRecordedError(t *testing.T) {
	client, d := newScriptedClient(CodeApplication, 0)
	d.responses[0].Outcome = protocol.OutcomeRecorded
	_, recordedErr := emptyProcedure.Run(t.Context(), client, struct{}{})
	_, err := emptyProcedure.Run(t.Context(), client, struct{}{}, WithSnapshot())
	if actual := d.requests[1].MinTimestamp; recordedErr == nil || err != nil || actual != d.responses[0].Timestamp {
		t.Errorf("the errors are %v and %v, and MinTimestamp is %d; expected %d", recordedErr, err, actual, d.responses[0].Timestamp)
	}
}

func TestDistantDeadlineGivesPositiveTimeout(t *testing.T) {
	client, d := newScriptedClient(0)
	ctx, cancel := context.WithDeadline(t.Context(), time.Now().AddDate(1000, 0, 0))
	defer cancel()
	if _, err := emptyProcedure.Run(ctx, client, struct{}{}); err != nil || d.requests[0].Timeout <= 0 {
		t.Errorf("the error is %v and the request's timeout %s, expected a positive timeout", err, d.requests[0].Timeout)
	}
}
