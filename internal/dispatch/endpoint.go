package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// reconnectInterval is the minimum time between connection attempts to one node.
	reconnectInterval = 250 * time.Millisecond
	// MaxConnectTime bounds an overdue connection attempt. Linux gives up a SYN after about as long.
	MaxConnectTime = 2 * time.Minute
	// A node that answers only with outage errors for outageThreshold is probably cut off from its
	// peers. The pool prefers other nodes for suspensionPeriod.
	outageThreshold  = 500 * time.Millisecond
	suspensionPeriod = 5 * time.Second
)

var (
	errJoining   = errors.New("the node has a new data directory, and has not joined the cluster yet")
	errRedundant = errors.New("another connection has opened first")
)

// endpoint is one node's URL and connection state. Times are results of Pool.getElapsed.
type endpoint struct {
	pool *Pool
	url  *url.URL
	// stream is nil without a connection that takes requests.
	stream atomic.Pointer[stream]
	// outageStart is the time of the first outage error since the last other response, or 0.
	outageStart, suspensionEnd atomic.Int64

	mutex sync.Mutex
	// attemptDone is non-nil during a connection attempt, and is closed at its end.
	attemptDone chan struct{}
	// overdueStream is nil unless an attempt continues after Config.FailureTimeout.
	overdueStream *stream
	// lastErr is why the last connection or attempt ended. It is nil before the first.
	lastErr     error
	nextAttempt time.Duration
}

// parseURL validates the base URL of a node.
func parseURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(strings.TrimRight(text, "/"))
	if err == nil && parsed.User != nil {
		return nil, txerror.New(txerror.InvalidArgument, "URL of host %q has a user name or password; set ClientConfig.Token instead", parsed.Host)
	}
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return nil, txerror.New(txerror.InvalidArgument, "URL %q must have the form http://HOST:PORT or https://HOST:PORT", text)
	}
	return parsed, nil
}

// startConnecting starts a connection attempt if one is due. It returns a channel that is closed at
// the end of the running attempt, if there is one, and the previous failure.
func (e *endpoint) startConnecting(now time.Duration) (attemptDone <-chan struct{}, lastErr error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.attemptDone == nil && e.stream.Load() == nil && now >= e.nextAttempt && e.pool.startGoroutine(e.runConnection) {
		e.attemptDone = make(chan struct{})
	}
	return e.attemptDone, e.lastErr
}

func (e *endpoint) runConnection() {
	s := newStream(e)
	overdue := make(chan struct{})
	timer := time.AfterFunc(e.pool.config.FailureTimeout, func() {
		defer close(overdue)
		e.endOverdueAttempt(s)
	})
	err := s.openConnection()
	isOverdue := !timer.Stop()
	if isOverdue {
		<-overdue
	}
	if err == nil {
		if err = e.pool.updateView(s.cluster); err == nil && isJoining(s.cluster) {
			err = errJoining
		}
	}
	e.mutex.Lock()
	if err == nil && (s.ctx.Err() != nil || !e.stream.CompareAndSwap(nil, s)) {
		err = cmp.Or(context.Cause(s.ctx), errRedundant)
	}
	if err != nil {
		s.cancel(err)
	}
	if !isOverdue {
		e.endAttempt(err)
	} else if e.overdueStream == s {
		e.overdueStream = nil
		e.recordError(err)
	}
	e.mutex.Unlock()
	if err == nil {
		s.runUntilClosed()
	}
}

// endOverdueAttempt lets requests fail over, and a new attempt start. One overdue attempt continues, because a slow
// resolver or handshake would otherwise fail each of them.
func (e *endpoint) endOverdueAttempt(s *stream) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	err := newSilenceError(e.pool.config.FailureTimeout)
	e.endAttempt(err)
	if e.overdueStream == nil {
		e.overdueStream = s
	} else {
		s.cancel(err)
	}
}

// endAttempt needs e.mutex.
func (e *endpoint) endAttempt(err error) {
	e.recordError(err)
	close(e.attemptDone)
	e.attemptDone = nil
}

// recordError needs e.mutex, and ignores nil.
func (e *endpoint) recordError(err error) {
	if err != nil {
		e.lastErr, e.nextAttempt = fmt.Errorf("%s: %w", e.url, err), e.pool.getElapsed()+reconnectInterval
	}
}

func (e *endpoint) hasOverdueAttempt() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.overdueStream != nil
}

// detachStream stops the selection of s for new requests.
func (e *endpoint) detachStream(s *stream) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.stream.CompareAndSwap(s, nil) {
		e.lastErr = fmt.Errorf("%s: connection closed", e.url)
	}
}

// recordResponse suspends the endpoint if its responses have been outage errors for too long.
func (e *endpoint) recordResponse(kind protocol.RequestKind, err *txerror.Error, now time.Duration) {
	switch {
	case err != nil && (err.Code == txerror.Unavailable || err.Code == txerror.Expired || err.Code == txerror.OutcomeUnknown):
		if !e.outageStart.CompareAndSwap(0, int64(now)) && now-time.Duration(e.outageStart.Load()) >= outageThreshold {
			e.suspensionEnd.Store(int64(now + suspensionPeriod))
		}
	case kind == protocol.RequestRenew || err != nil && err.Code == txerror.Canceled:
		// A node that is cut off gives these responses too.
	default:
		e.outageStart.Store(0)
	}
}
