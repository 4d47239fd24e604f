package dispatch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

var errClosed = errors.New("the client is closed")

// Config is the validated form of fencetx.ClientConfig, which describes the fields.
type Config struct {
	URLs             []string
	HomeSite         string
	DisableDiscovery bool
	Credentials      auth.Credentials
	FailureTimeout   time.Duration
	// HasDefaultTimeout reports that the caller has not chosen FailureTimeout.
	HasDefaultTimeout bool
}

// Pool sends each request to the most preferred node that works. It connects to other nodes only
// when all more preferred ones have failed or are slow, and returns to those when they recover.
type Pool struct {
	config    Config
	transport *auth.Transport
	startTime time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	view      atomic.Pointer[clusterView]
	// instance is the first that a node has reported.
	instance atomic.Pointer[rpc.Instance]

	// mutex orders the start of goroutines before Close, and the updates of view.
	mutex      sync.Mutex
	goroutines sync.WaitGroup
}

// Dial connects to the first of config.URLs that answers, and learns the other nodes from it.
func Dial(ctx context.Context, config Config) (*Pool, error) {
	p := &Pool{config: config, transport: config.Credentials.NewTransport(), startTime: time.Now()}
	endpoints, err := p.newEndpoints(config.URLs, nil)
	if err != nil {
		return nil, err
	}
	p.view.Store(&clusterView{homeSite: config.HomeSite, endpoints: endpoints})
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	if failure := p.waitForDescription(ctx); failure != nil {
		p.Close()
		return nil, failure
	}
	return p, nil
}

// waitForDescription waits for overdue connection attempts only if the caller has chosen a deadline, and no timeout.
func (p *Pool) waitForDescription(ctx context.Context) *txerror.Error {
	_, hasDeadline := ctx.Deadline()
	for {
		_, failure := p.selectStream(ctx, &protocol.Request{}, p.getElapsed())
		isConnecting := slices.ContainsFunc(p.view.Load().endpoints, (*endpoint).hasOverdueAttempt)
		// A node that is still joining gives a description, but no stream.
		if failure == nil || p.GetTopology() != nil {
			return nil
		}
		if !hasDeadline || !p.config.HasDefaultTimeout || !isConnecting || failure.Code != txerror.Unavailable {
			return failure
		}
		select {
		case <-ctx.Done():
			return txerror.NewTimeout(txerror.Unavailable, "the wait for a connection has ended: %s", failure.Message)
		case <-time.After(reconnectInterval):
		}
	}
}

// Dispatch sends request to one node and returns the response.
func (p *Pool) Dispatch(ctx context.Context, request protocol.Request) protocol.Response {
	for ctx.Err() == nil {
		now := p.getElapsed()
		s, failure := p.selectStream(ctx, &request, now)
		if failure != nil {
			return protocol.Response{Err: failure}
		}
		if response, isSent := s.dispatchRequest(ctx, &request, now); isSent {
			return response
		}
	}
	return newCanceledResponse(ctx)
}

// selectStream returns the stream of the most preferred endpoint that works. It waits for the first
// connection attempt to an endpoint. Later attempts run in the background, so that a node that hangs
// delays requests only once. In place of a slow endpoint it returns any of the next substituteCount. So it does
// in place of a failed home site, if request is a whole transaction.
func (p *Pool) selectStream(ctx context.Context, request *protocol.Request, now time.Duration) (*stream, *txerror.Error) {
	var fallback, suspect *stream
	var skipCount int
	var firstErr error
	view := p.view.Load()
	for index, e := range view.endpoints {
		if index > 0 && index == view.firstRemoteIndex && (request.Kind == protocol.RequestRun || request.Kind == protocol.RequestRunSnapshot) {
			skipCount = drawSkipCount(request, len(view.endpoints)-index)
		}
		s := e.stream.Load()
		if s == nil {
			attemptDone, lastErr := e.startConnecting(now)
			if attemptDone != nil && lastErr == nil {
				select {
				case <-attemptDone:
					_, lastErr = e.startConnecting(now)
				case <-ctx.Done():
					return nil, txerror.New(txerror.Unavailable, "connecting to %s: %v", e.url, context.Cause(ctx))
				}
			}
			if firstErr == nil || isCredentialsError(lastErr) && !isCredentialsError(firstErr) {
				firstErr = lastErr
			}
			if s = e.stream.Load(); s == nil {
				continue
			}
		}
		switch {
		case s.isSuspected.Load():
			suspect = cmp.Or(suspect, s)
		case s.isSlow.Load():
			s.refreshSlowness(now)
			fallback, skipCount = cmp.Or(fallback, s), drawSkipCount(request, len(view.endpoints)-index-1)
		case int64(now) < e.suspensionEnd.Load():
			fallback = cmp.Or(fallback, s)
		case skipCount > 0:
			fallback, skipCount = s, skipCount-1
		default:
			return s, nil
		}
	}
	switch {
	case p.ctx.Err() != nil:
		return nil, txerror.New(txerror.Canceled, "%v", errClosed)
	case fallback != nil || suspect != nil:
		return cmp.Or(fallback, suspect), nil
	case isCredentialsError(firstErr):
		return nil, txerror.Convert(firstErr)
	default:
		return nil, txerror.New(txerror.Unavailable, "none of %d nodes is reachable: %v", len(view.endpoints), firstErr)
	}
}

// isCredentialsError reports whether a connection failed in a way that a retry cannot repair.
func isCredentialsError(err error) bool {
	_, isTyped := errors.AsType[*txerror.Error](err)
	return isTyped
}

// Close ends every connection and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel(errClosed)
	p.mutex.Unlock()
	p.goroutines.Wait()
}

// startGoroutine returns false if the pool is closed.
func (p *Pool) startGoroutine(run func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return false
	}
	p.goroutines.Go(run)
	return true
}

func (p *Pool) getElapsed() time.Duration { return time.Since(p.startTime) }
