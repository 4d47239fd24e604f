package dispatch

import (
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
	// A node that answers only with outage errors for outageThreshold is probably cut off from its
	// peers. The pool prefers other nodes for suspensionPeriod.
	outageThreshold  = 500 * time.Millisecond
	suspensionPeriod = 5 * time.Second
)

var errJoining = errors.New("the node has a new data directory, and has not joined the cluster yet")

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
	s, err := openStream(e)
	if err == nil {
		if err = e.pool.updateView(s.cluster); err == nil && isJoining(s.cluster) {
			err = errJoining
		}
		if err != nil {
			s.cancel(err)
		}
	}
	e.mutex.Lock()
	if err == nil {
		e.stream.Store(s)
	} else {
		e.lastErr, e.nextAttempt = fmt.Errorf("%s: %w", e.url, err), e.pool.getElapsed()+reconnectInterval
	}
	close(e.attemptDone)
	e.attemptDone = nil
	e.mutex.Unlock()
	if err == nil {
		s.runUntilClosed()
	}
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
